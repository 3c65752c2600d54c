package dev.weir.server.http;

/**
 * Counts a pipelined request's wait behind failed writes towards its deadline. Without a quorum,
 * each would otherwise take a whole timeout in turn. Thread ownership: the HTTP thread.
 */
final class PipelineDeadline {
  private final long timeoutNanos;
  private long failedNanos;
  private long lastSlowFailureNanos;
  private long lastAttemptEndNanos;
  private long spentNanos;

  PipelineDeadline(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Returns the part of the request's timeout that is already spent.
   *
   * @param receivedNanos when its head arrived. Only failures after that count.
   */
  long startRequest(long receivedNanos, long nowNanos) {
    if (nowNanos - lastSlowFailureNanos > timeoutNanos / 2) {
      failedNanos = 0;
    }
    failedNanos = Math.min(failedNanos, nowNanos - receivedNanos);
    // After one whole timeout, this leaves time for the keys that have a quorum.
    spentNanos = Math.max(0, failedNanos - timeoutNanos / 15);
    // Only an attempt can show that the quorum has returned.
    if (nowNanos - lastAttemptEndNanos >= timeoutNanos / 15) {
      spentNanos = Math.min(spentNanos, timeoutNanos - timeoutNanos / 30);
    }
    return spentNanos;
  }

  void recordSuccess() {
    failedNanos = 0;
  }

  /** Call before the reply is sent. */
  void recordFailure(long startedNanos, long nowNanos) {
    failedNanos += nowNanos - startedNanos;
    if (spentNanos < timeoutNanos) {
      lastAttemptEndNanos = nowNanos;
    }
    if (nowNanos - startedNanos > timeoutNanos / 5) {
      lastSlowFailureNanos = nowNanos;
    }
  }
}
