package dev.weir.core.scheduler;

import java.util.concurrent.TimeUnit;

/**
 * Sets the shared background rate by additive increase and multiplicative decrease, from foreground
 * write latency and event loop lag. The constants are explained in journal/background-scheduler.md.
 */
final class RateController {
  private static final double INITIAL_BYTES_PER_SECOND = 16 << 20;
  private static final double INCREASE_BYTES_PER_SECOND = 4 << 20;
  private static final double DECREASE_FACTOR = 0.5;

  final LatencySignal writeLatency;
  final LatencySignal loopLag;

  private final double floorBytesPerSecond;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long backoffCount;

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
    if (isWriteSlow || isLoopSlow || isDiskStalled) {
      // Halving a limit that the work did not reach would have no effect.
      double effectiveBytesPerSecond = Math.min(bytesPerSecond, usedBytesPerSecond);
      bytesPerSecond = Math.max(floorBytesPerSecond, effectiveBytesPerSecond * DECREASE_FACTOR);
      backoffCount += wasQuiet ? 0 : 1;
    } else if (wasThrottled) {
      bytesPerSecond += INCREASE_BYTES_PER_SECOND + (wasIdle ? bytesPerSecond : 0);
    }
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  long getBackoffCount() {
    return backoffCount;
  }
}
