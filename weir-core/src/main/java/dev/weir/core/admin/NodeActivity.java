package dev.weir.core.admin;

/**
 * One node's recent load. Request rates and percentiles cover the successful requests that it
 * coordinated in the last second. A failed request is one answered {@code UNAVAILABLE} or {@code
 * OVERLOADED}.
 *
 * @param failedRequestCount since the process started
 * @param localWriteLatencyMs the time until a write or a probe is durable on this node
 * @param recentRequests the counts of the last {@value ActivityMonitor#WINDOW_SECONDS} seconds
 */
public record NodeActivity(
    double writesPerSecond,
    double writeP99Ms,
    double readsPerSecond,
    long failedRequestCount,
    long backgroundLimitBytesPerSecond,
    long backgroundUsedBytesPerSecond,
    double localWriteLatencyMs,
    RequestCounts recentRequests,
    RequestLoad load) {
  /** {@code shedCount} commands were refused before they were known to be writes or reads. */
  public record RequestCounts(
      long writeCount,
      long failedWriteCount,
      long readCount,
      long failedReadCount,
      long shedCount) {
    static final RequestCounts NONE = new RequestCounts(0, 0, 0, 0, 0);

    RequestCounts subtractCounts(RequestCounts earlier) {
      return new RequestCounts(
          writeCount - earlier.writeCount,
          failedWriteCount - earlier.failedWriteCount,
          readCount - earlier.readCount,
          failedReadCount - earlier.failedReadCount,
          shedCount - earlier.shedCount);
    }
  }
}
