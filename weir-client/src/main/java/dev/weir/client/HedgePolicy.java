package dev.weir.client;

import java.util.concurrent.TimeUnit;

/** One event loop's hedge delay, and the token bucket that its hedges and retries share. */
final class HedgePolicy {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int LATENCY_MULTIPLE = 4;
  private static final int SMOOTHING_SAMPLE_COUNT = 64;

  /** An extra attempt costs the deposits of 20 operations, which caps the added load at 5%. */
  private static final int TOKENS_PER_ATTEMPT = 20;

  /** Covers the failures of one node between its first error and its cool-down. */
  static final int MAX_BURST_ATTEMPT_COUNT = 1000;

  private int tokenCount = MAX_BURST_ATTEMPT_COUNT * TOKENS_PER_ATTEMPT;
  private long smoothedLatencyNanos = MAX_DELAY_NANOS / LATENCY_MULTIPLE;

  void addToken() {
    tokenCount = Math.min(tokenCount + 1, MAX_BURST_ATTEMPT_COUNT * TOKENS_PER_ATTEMPT);
  }

  boolean tryReserveAttempt() {
    if (tokenCount < TOKENS_PER_ATTEMPT) {
      return false;
    }
    tokenCount -= TOKENS_PER_ATTEMPT;
    return true;
  }

  /** Returns the cost of a hedge that succeeded promptly, and so met no overload. */
  void refundAttempt() {
    tokenCount =
        Math.min(tokenCount + TOKENS_PER_ATTEMPT, MAX_BURST_ATTEMPT_COUNT * TOKENS_PER_ATTEMPT);
  }

  void recordLatency(long latencyNanos) {
    smoothedLatencyNanos +=
        (Math.min(latencyNanos, MAX_DELAY_NANOS) - smoothedLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
  }

  long getDelayNanos() {
    return Math.max(
        MIN_DELAY_NANOS, Math.min(MAX_DELAY_NANOS, LATENCY_MULTIPLE * smoothedLatencyNanos));
  }
}
