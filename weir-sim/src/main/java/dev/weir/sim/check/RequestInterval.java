package dev.weir.sim.check;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** When one client request ran, in true simulated time, and which clock faults it may have met. */
public final class RequestInterval {
  public enum ClockFault {
    /** The wall time that the coordinator uses may be wrong now. */
    WRONG_WALL_TIME,
    /** It may have been wrong on some node, now or earlier. */
    EARLIER_WRONG_WALL_TIME,
    /** One of two resumed clocks stopped again, so its second lag may count as the first. */
    REPEATED_INTERRUPTION
  }

  final long startNanos;

  /** Since when all members had been healthy at the start, or a later time if they were not. */
  final long clusterHealthySinceNanos;

  long endNanos = Long.MAX_VALUE;

  /** Until when the coordinator's clocks may have missed time for good. */
  long standstillEndNanos = -1;

  /** Until when the coordinator may have measured an outage of all nodes by wall time. */
  long downtimeEndNanos = -1;

  /** How far the clocks of two hosts that acknowledged a write may have lagged. */
  long maxLagNanos;

  /** Until when two such hosts may have used the stamps that other writes have. */
  long lagEndNanos = -1;

  /** How long the coordinator and a second host had both been down, if neither has rejoined. */
  long pairDowntimeNanos;

  private @Nullable HiddenPause hiddenPause;

  /** The range of errors that the coordinator's wall time may have. */
  private long minWallErrorNanos;

  private long maxWallErrorNanos;

  private final Set<ClockFault> clockFaults = EnumSet.noneOf(ClockFault.class);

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

  public void recordClockFault(ClockFault fault) {
    clockFaults.add(fault);
  }

  public void recordStandstill(long endNanos) {
    standstillEndNanos = endNanos;
  }

  public void recordDowntime(long endNanos) {
    downtimeEndNanos = endNanos;
  }

  public void recordLag(long lagNanos, long endNanos) {
    lagEndNanos = endNanos;
    maxLagNanos = lagNanos;
  }

  public void recordPairDowntime(long downtimeNanos) {
    pairDowntimeNanos = Math.max(pairDowntimeNanos, downtimeNanos);
  }

  public void recordHiddenPause(HiddenPause pause) {
    hiddenPause = pause;
  }

  public void recordWallError(long errorNanos) {
    minWallErrorNanos = Math.min(minWallErrorNanos, errorNanos);
    maxWallErrorNanos = Math.max(maxWallErrorNanos, errorNanos);
  }

  /** VE-15: returns the lag that this write's stamp may have, and that no node can know. */
  long getUnknownLagNanos() {
    return hiddenPause != null && hiddenPause.isAmbiguous ? hiddenPause.lengthNanos : 0;
  }

  /**
   * VE-11: returns how early {@code read} may hide this write's value. After an outage of all
   * hosts, that is the growth of the wall-clock error since the write.
   */
  long getDowntimeErrorNanos(RequestInterval read) {
    return startNanos <= read.downtimeEndNanos ? read.maxWallErrorNanos - minWallErrorNanos : 0;
  }

  boolean hasClockFault(ClockFault fault) {
    return clockFaults.contains(fault);
  }

  @Override
  public String toString() {
    return "sentMs=" + startNanos / 1_000_000;
  }
}
