package dev.weir.bench.check;

/**
 * The reads of a sweep that have failed since its last confirmation. A sweep times out on these
 * alone, never on elapsed time, so a slow generator cannot end it before it has its evidence.
 */
final class FailureStreak {
  /** Past the timeout, a sweep continues while it confirms a key at least this often. */
  private static final double MAX_STREAK_SECONDS = 10;

  private final double timeoutSeconds;
  private double firstSeconds = Double.POSITIVE_INFINITY;
  private double lastSeconds;

  FailureStreak(double timeoutSeconds) {
    this.timeoutSeconds = timeoutSeconds;
  }

  void recordConfirmation() {
    firstSeconds = Double.POSITIVE_INFINITY;
  }

  /** {@code sendSeconds} is the start of a read that failed or found a discrepancy. */
  void recordFailure(double sendSeconds) {
    firstSeconds = Math.min(firstSeconds, sendSeconds);
    lastSeconds = Math.max(lastSeconds, sendSeconds);
  }

  boolean hasTimedOut() {
    return lastSeconds > timeoutSeconds
        && lastSeconds - firstSeconds > Math.min(MAX_STREAK_SECONDS, timeoutSeconds);
  }
}
