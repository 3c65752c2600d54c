package dev.weir.sim.check;

/** When one client request ran, in real time, and which faults it may have met. */
public final class RequestInterval {
  final long startNanos;

  /** Since when all members had been healthy at the start, or a later time if they were not. */
  final long clusterHealthySinceNanos;

  /** Since when no disk had lost data and no partition had moved, or a later time. */
  final long replicasUnchangedSinceNanos;

  final ClockBounds initialClocks;

  /** The bounds that hold throughout the request. */
  ClockBounds clocks;

  long endNanos = Long.MAX_VALUE;

  public RequestInterval(
      long startNanos,
      long clusterHealthySinceNanos,
      long replicasUnchangedSinceNanos,
      ClockBounds clocks) {
    this.startNanos = startNanos;
    this.clusterHealthySinceNanos = clusterHealthySinceNanos;
    this.replicasUnchangedSinceNanos = replicasUnchangedSinceNanos;
    this.initialClocks = clocks;
    this.clocks = clocks;
  }

  /** Records that the request was answered, or that its coordinator is dead. */
  public void recordEnd(long nowNanos) {
    endNanos = nowNanos;
  }

  public void recordClocks(ClockBounds currentClocks) {
    clocks = clocks.widen(currentClocks);
  }

  @Override
  public String toString() {
    return "sentMs=" + startNanos / 1_000_000 + clocks;
  }
}
