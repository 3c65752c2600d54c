package dev.weir.server.resp;

/**
 * The latest outcomes among the operations of one connection or one command, as input for {@link
 * DeadlinePolicy}. Thread ownership: the event loop only.
 */
final class Progress {
  long latestSuccessStartNanos;
  long lastSuccessNanos;
  long lastLatencyNanos;
  private boolean hasFailed;
  private long lastFailureNanos;

  Progress(long startNanos) {
    latestSuccessStartNanos = startNanos;
    lastSuccessNanos = startNanos;
  }

  void recordSuccess(long startedNanos, long nowNanos) {
    lastSuccessNanos = nowNanos;
    lastLatencyNanos = nowNanos - startedNanos;
    latestSuccessStartNanos = DeadlinePolicy.getLaterNanos(latestSuccessStartNanos, startedNanos);
  }

  void recordFailure(long nowNanos) {
    hasFailed = true;
    lastFailureNanos = nowNanos;
  }

  boolean hasFailedSince(long sinceNanos) {
    return hasFailed && lastFailureNanos - sinceNanos >= 0;
  }
}
