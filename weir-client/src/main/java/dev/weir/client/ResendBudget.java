package dev.weir.client;

/** A token bucket that limits resends to a share of the operations. Event loop only. */
final class ResendBudget {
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

  void recordOperation(ClientOperation<?> operation) {
    addTokens(getCost(operation) / TOKENS_PER_ATTEMPT);
  }

  boolean tryReserveAttempt(ClientOperation<?> operation) {
    return tokenCount >= getCost(operation) && tryRemoveTokens(operation);
  }

  /** Like {@link #tryReserveAttempt}, but may spend the reserved tokens, and can be refunded. */
  boolean tryReserveFailover(ClientOperation<?> operation) {
    operation.isRefundable = true;
    return tryRemoveTokens(operation);
  }

  private boolean tryRemoveTokens(ClientOperation<?> operation) {
    int shortfall = Math.max(0, getCost(operation) - tokenCount);
    if (shortfall > reservedTokenCount) {
      return false;
    }
    tokenCount -= getCost(operation) - shortfall;
    reservedTokenCount -= shortfall;
    return true;
  }

  /** Returns the cost of an extra attempt that succeeded promptly, and so met no overload. */
  void refundAttempt(ClientOperation<?> operation) {
    addTokens(getCost(operation));
  }

  private void addTokens(int addedCount) {
    int overflowCount = Math.max(0, tokenCount + addedCount - MAX_TOKEN_COUNT);
    tokenCount += addedCount - overflowCount;
    reservedTokenCount = Math.min(reservedTokenCount + overflowCount, MAX_TOKEN_COUNT);
  }

  private static int getCost(ClientOperation<?> operation) {
    return TOKENS_PER_ATTEMPT * (1 + operation.weightBytes / BYTES_PER_TOKEN);
  }
}
