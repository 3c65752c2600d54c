package dev.weir.cli.proxy;

/**
 * Limits the result bytes that the proxy has asked for. Without it, results that exceed the link
 * share it until all of them are late. Thread ownership: the event loop only.
 */
final class ResultWindow {
  /** A link of 100 Mbit/s carries this within the default timeout. */
  static final long MAX_EXPECTED_BYTES = 16 << 20;

  /** A few requests without a quorum must not stop all others. */
  private static final int MIN_REQUEST_COUNT = 8;

  private static final int SMOOTHING_SAMPLE_COUNT = 16;

  private long averageResultBytes;
  private int requestCount;

  boolean isOpen() {
    return requestCount < MIN_REQUEST_COUNT
        || requestCount * averageResultBytes < MAX_EXPECTED_BYTES;
  }

  void recordRequest() {
    requestCount++;
  }

  /** A failure has 0 bytes, so requests without a quorum widen the window. */
  void recordResult(long resultBytes) {
    requestCount--;
    averageResultBytes += (resultBytes - averageResultBytes) / SMOOTHING_SAMPLE_COUNT;
  }
}
