package dev.weir.client;

import java.util.concurrent.TimeUnit;

/** One event loop's hedge delay, which follows the latency of coordinated requests. */
final class HedgePolicy {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int LATENCY_MULTIPLE = 4;
  private static final int SMOOTHING_SAMPLE_COUNT = 64;

  private long smoothedLatencyNanos = MAX_DELAY_NANOS / LATENCY_MULTIPLE;

  void recordLatency(long latencyNanos) {
    smoothedLatencyNanos +=
        (Math.min(latencyNanos, MAX_DELAY_NANOS) - smoothedLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
  }

  long getDelayNanos() {
    return Math.max(
        MIN_DELAY_NANOS, Math.min(MAX_DELAY_NANOS, LATENCY_MULTIPLE * smoothedLatencyNanos));
  }
}
