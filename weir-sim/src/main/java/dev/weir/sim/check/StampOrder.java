package dev.weir.sim.check;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Set;

/** Bounds the cluster clock's advance between two requests by their real times and the faults. */
final class StampOrder {
  /** The error of a client's or a peer's estimate of the cluster clock, without any fault. */
  static final long TOLERANCE_NANOS = SECONDS.toNanos(1);

  private final boolean allowsLag;
  private final boolean allowsJump;

  StampOrder(Set<Relaxation> relaxations) {
    allowsLag = relaxations.contains(Relaxation.CLOCK_LAG);
    allowsJump = relaxations.contains(Relaxation.CLOCK_JUMP);
  }

  /**
   * Returns the most by which the stamp of {@code to} exceeds that of {@code from}, if it was
   * assigned by {@code limitNanos}. The result is negative if it is certainly lower.
   */
  long computeMaxAdvanceNanos(WriteAttempt from, WriteAttempt to, long limitNanos) {
    ClockBounds clocks = from.interval.clocks;
    return computeMaxAdvanceNanos(
        from.interval,
        from.isAcknowledged() ? clocks.pairLagNanos() : clocks.lagNanos(),
        to.interval,
        Math.min(to.interval.endNanos, limitNanos));
  }

  /** Returns the least by which the stamp of {@code to} exceeds that of {@code from}. */
  long computeMinAdvanceNanos(WriteAttempt from, WriteAttempt to) {
    return from.interval.endNanos == Long.MAX_VALUE
        ? Long.MIN_VALUE
        : -computeMaxAdvanceNanos(to, from, Long.MAX_VALUE);
  }

  /** As above, for the clock that {@code read} uses. {@code from} must have ended. */
  long computeMinAdvanceNanos(WriteAttempt from, RequestInterval read) {
    return -computeMaxAdvanceNanos(
        read, read.clocks.lagNanos(), from.interval, from.interval.endNanos);
  }

  private long computeMaxAdvanceNanos(
      RequestInterval from, long fromLagNanos, RequestInterval to, long toNanos) {
    long missedNanos = Math.max(0, from.clocks.missedNanos() - to.initialClocks.missedNanos());
    return toNanos
        - from.startNanos
        + TOLERANCE_NANOS
        + (allowsLag ? fromLagNanos + missedNanos : 0)
        + (allowsJump ? computeMaxJumpNanos(from, to) : 0);
  }

  /** Returns the jumps that the clock of {@code to} may have, and that of {@code from} may lack. */
  static long computeMaxJumpNanos(RequestInterval from, RequestInterval to) {
    return Math.max(0, to.clocks.jumpNanos() - from.clocks.sharedJumpNanos());
  }
}
