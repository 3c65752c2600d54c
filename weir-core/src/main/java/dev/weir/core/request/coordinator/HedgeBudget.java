package dev.weir.core.request.coordinator;

/** A token bucket that bounds the load which the hedges of one kind of request add. */
final class HedgeBudget {
  /** Hedges add at most this share of requests, after a burst that covers one detection time. */
  private static final double HEDGES_PER_OPERATION = 0.2;

  private static final double MAX_TOKEN_COUNT = 2_000;

  private double tokenCount = MAX_TOKEN_COUNT;
  private long hedgeCount;

  void recordOperation() {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + HEDGES_PER_OPERATION);
  }

  boolean tryAcquireHedge() {
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    hedgeCount++;
    return true;
  }

  long getHedgeCount() {
    return hedgeCount;
  }
}
