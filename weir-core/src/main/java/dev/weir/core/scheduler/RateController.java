package dev.weir.core.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Sets the shared background rate by additive increase and multiplicative decrease, from foreground
 * write latency and event loop lag. The constants are explained in journal/background-scheduler.md.
 */
final class RateController {
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;
  private static final double INCREASE_BYTES_PER_SECOND = 4 << 20;
  private static final double MAX_BYTES_PER_SECOND = 16.0 * (1 << 30);
  private static final double DECREASE_FACTOR = 0.5;

  /** One garbage collection pause or slow sync spoils at most two consecutive intervals. */
  private static final int OVER_LIMIT_INTERVAL_COUNT = 3;

  final LatencySignal writeLatency;
  final LatencySignal loopLag;

  private final double floorBytesPerSecond;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private double recoveryBytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long backoffCount;
  private int overLimitIntervalCount;

  RateController(long floorBytesPerSecond, long latencyLimitMs) {
    long limitNanos = TimeUnit.MILLISECONDS.toNanos(latencyLimitMs);
    this.floorBytesPerSecond = (double) floorBytesPerSecond;
    this.writeLatency = new LatencySignal(500_000, limitNanos);
    this.loopLag = new LatencySignal(1_000_000, limitNanos);
  }

  /**
   * Adjusts the rate at the end of an interval.
   *
   * @param usedBytesPerSecond the rate at which steps were admitted
   * @param wasThrottled whether a step waited for tokens
   * @param isDiskStalled whether a sync is overdue, which yields no latency sample
   */
  void closeInterval(double usedBytesPerSecond, boolean wasThrottled, boolean isDiskStalled) {
    boolean wasIdle = !writeLatency.hasSamples();
    boolean wasQuiet = usedBytesPerSecond <= floorBytesPerSecond * WorkClass.values().length;
    boolean isWriteSlow = writeLatency.closeInterval(wasQuiet);
    boolean isLoopSlow = loopLag.closeInterval(wasQuiet);
    boolean isCongested = isWriteSlow || isLoopSlow || isDiskStalled;
    boolean isOverLimit = writeLatency.wasOverLimit() || loopLag.wasOverLimit() || isDiskStalled;
    double increase = wasThrottled ? INCREASE_BYTES_PER_SECOND : 0;
    double growthFactor = wasThrottled && wasIdle ? 2 : 1;
    bytesPerSecond =
        isCongested
            ? decreaseRate(bytesPerSecond, usedBytesPerSecond)
            : Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * growthFactor + increase);
    overLimitIntervalCount =
        isOverLimit ? Math.min(OVER_LIMIT_INTERVAL_COUNT, overLimitIntervalCount + 1) : 0;
    double recoveryIncrease = isOverLimit ? 0 : increase;
    recoveryBytesPerSecond =
        overLimitIntervalCount == OVER_LIMIT_INTERVAL_COUNT
            ? decreaseRate(recoveryBytesPerSecond, usedBytesPerSecond)
            : Math.min(
                MAX_BYTES_PER_SECOND, recoveryBytesPerSecond * growthFactor + recoveryIncrease);
    backoffCount += isCongested && !wasQuiet ? 1 : 0;
  }

  /** Halving a limit that the work did not reach would have no effect. */
  private double decreaseRate(double limitBytesPerSecond, double usedBytesPerSecond) {
    return Math.max(
        floorBytesPerSecond, Math.min(limitBytesPerSecond, usedBytesPerSecond) * DECREASE_FACTOR);
  }

  /** Returns the rate for restoring lost copies, which backs off only at the absolute limit. */
  double getRecoveryBytesPerSecond() {
    return recoveryBytesPerSecond;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  long getBackoffCount() {
    return backoffCount;
  }
}
