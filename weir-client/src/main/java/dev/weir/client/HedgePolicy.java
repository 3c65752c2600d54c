package dev.weir.client;

import java.util.concurrent.TimeUnit;

/** One event loop's hedge delay, and the token bucket that all its resends share. */
final class HedgePolicy {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int LATENCY_MULTIPLE = 4;
  private static final int SMOOTHING_SAMPLE_COUNT = 64;

  /** An extra attempt costs the deposits of 20 operations, which caps the added load at 5%. */
  private static final int TOKENS_PER_ATTEMPT = 20;

  /** A larger operation counts as several, so that the cap also holds for bytes. */
  private static final int BYTES_PER_TOKEN = 4096;

  /** Covers the failures of one node between its first error and its cool-down. */
  static final int MAX_BURST_ATTEMPT_COUNT = 1000;

  private static final int MAX_TOKEN_COUNT = MAX_BURST_ATTEMPT_COUNT * TOKENS_PER_ATTEMPT;

  private int tokenCount = MAX_TOKEN_COUNT;

  /** A second burst, which only failover may spend. The overflow of the first refills it. */
  private int reservedTokenCount = MAX_TOKEN_COUNT;

  private long smoothedLatencyNanos = MAX_DELAY_NANOS / LATENCY_MULTIPLE;

  void recordOperation(Operation<?> operation) {
    addTokens(getCost(operation) / TOKENS_PER_ATTEMPT);
  }

  boolean tryReserveAttempt(Operation<?> operation) {
    return tokenCount >= getCost(operation) && tryRemoveTokens(operation);
  }

  /** Like {@link #tryReserveAttempt}, but may spend the reserved tokens, and can be refunded. */
  boolean tryReserveFailover(Operation<?> operation) {
    operation.isRefundable = true;
    return tryRemoveTokens(operation);
  }

  private boolean tryRemoveTokens(Operation<?> operation) {
    int shortfall = Math.max(0, getCost(operation) - tokenCount);
    if (shortfall > reservedTokenCount) {
      return false;
    }
    tokenCount -= getCost(operation) - shortfall;
    reservedTokenCount -= shortfall;
    return true;
  }

  /** Returns the cost of an extra attempt that succeeded promptly, and so met no overload. */
  void refundAttempt(Operation<?> operation) {
    addTokens(getCost(operation));
  }

  private void addTokens(int addedCount) {
    int overflowCount = Math.max(0, tokenCount + addedCount - MAX_TOKEN_COUNT);
    tokenCount += addedCount - overflowCount;
    reservedTokenCount = Math.min(reservedTokenCount + overflowCount, MAX_TOKEN_COUNT);
  }

  private static int getCost(Operation<?> operation) {
    return TOKENS_PER_ATTEMPT * (1 + operation.weightBytes / BYTES_PER_TOKEN);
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
