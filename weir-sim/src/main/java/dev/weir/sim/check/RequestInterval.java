package dev.weir.sim.check;

/** When one client request ran, in true simulated time, and which clock faults it may have met. */
public final class RequestInterval {
  final long startNanos;

  /** Since when all members had been healthy at the start, or a later time if they were not. */
  final long clusterHealthySinceNanos;

  long endNanos = Long.MAX_VALUE;
  long standstillEndNanos = -1;
  private boolean hasWallClockError;
  private boolean hasUnverifiedClock;

  public RequestInterval(long startNanos, long clusterHealthySinceNanos) {
    this.startNanos = startNanos;
    this.clusterHealthySinceNanos = clusterHealthySinceNanos;
  }

  /** Returns an observation that takes no time, under correct clocks. */
  public static RequestInterval ofInstant(long nowNanos) {
    var interval = new RequestInterval(nowNanos, 0);
    interval.recordEnd(nowNanos);
    return interval;
  }

  /** Records that the request was answered, or that its coordinator is dead. */
  public void recordEnd(long nowNanos) {
    endNanos = nowNanos;
  }

  public void recordWallClockError() {
    hasWallClockError = true;
  }

  /** Records that wall time has been wrong, and the coordinator has stopped or is cut off. */
  public void recordUnverifiedClock() {
    hasUnverifiedClock = true;
  }

  /** Records a suspension, until {@code endNanos}, whose length the coordinator may not know. */
  public void recordStandstill(long endNanos) {
    standstillEndNanos = endNanos;
  }

  boolean hasWallClockError() {
    return hasWallClockError;
  }

  boolean hasUnverifiedClock() {
    return hasUnverifiedClock;
  }

  @Override
  public String toString() {
    return "sentMs=" + startNanos / 1_000_000;
  }
}
