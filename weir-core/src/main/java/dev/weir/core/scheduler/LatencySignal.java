package dev.weir.core.scheduler;

/**
 * Decides whether background work is raising a latency. It compares each interval's mean, which one
 * slow sample in a hundred already moves, with the mean of intervals without background work.
 */
final class LatencySignal {
  /** Keeps the tail within 1.5 times its healthy value, given the overshoot of AIMD. */
  private static final double TOLERATED_RATIO = 1.25;

  /** Follows a change of the foreground load within about 10 quiet intervals. */
  private static final double BASELINE_WEIGHT = 0.1;

  private final long marginNanos;
  private final long limitNanos;
  private long sumNanos;
  private long sampleCount;
  private double meanNanos;
  private double baselineNanos;

  /**
   * Creates a signal with no baseline.
   *
   * @param marginNanos an increase that counts as noise at any baseline
   * @param limitNanos a mean that counts as congestion at any baseline
   */
  LatencySignal(long marginNanos, long limitNanos) {
    this.marginNanos = marginNanos;
    this.limitNanos = limitNanos;
  }

  void recordSample(long nanos) {
    sumNanos += nanos;
    sampleCount++;
  }

  boolean hasSamples() {
    return sampleCount > 0;
  }

  /**
   * Starts the next interval.
   *
   * @param wasNearFloor whether background work stayed near its floor
   * @return whether the interval that ended was congested
   */
  boolean closeInterval(boolean wasNearFloor) {
    meanNanos = hasSamples() ? (double) sumNanos / sampleCount : 0;
    boolean isCongested =
        meanNanos > Math.min((double) limitNanos, baselineNanos * TOLERATED_RATIO + marginNanos);
    // A mean far below the baseline shows that the baseline dates from a fault.
    if (hasSamples() && (wasNearFloor || meanNanos < baselineNanos / 2)) {
      baselineNanos += BASELINE_WEIGHT * (Math.min(meanNanos, (double) limitNanos) - baselineNanos);
    }
    sumNanos = 0;
    sampleCount = 0;
    return isCongested;
  }

  /** Returns whether the last interval exceeded the absolute limit. */
  boolean wasOverLimit() {
    return meanNanos > (double) limitNanos;
  }

  double getMeanNanos() {
    return meanNanos;
  }

  double getBaselineNanos() {
    return baselineNanos;
  }
}
