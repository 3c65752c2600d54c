package dev.weir.server.loop;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the minimum interval between event loop passes.
 *
 * <p>Under steady load, one pass per interval replaces one wake-up and one packet per message. The
 * interval is 0 when batching would gain nothing (few requests, or one at a time) and when it
 * lowers the request rate, which means that the clients wait for replies before they send more. See
 * journal/network-batching.md.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class BatchingPolicy {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MIN_BATCH_SIZE = 2;

  /** Larger batches save little more, so the interval shrinks at high rates. */
  private static final int MAX_BATCH_SIZE = 64;

  /** 3.6 standard deviations below a window's expected count at 3,333 Poisson arrivals/s. */
  private static final double MIN_RATE_RATIO = 0.8;

  /** The unbatched rate is measured again this often, in case the clients have changed. */
  private static final int MAX_BATCHED_WINDOW_COUNT = 100;

  private static final int MIN_SUCCESSFUL_WINDOW_COUNT = 5;
  private static final int MAX_BACKOFF_WINDOW_COUNT = 64;

  private final long maxIntervalNanos;
  private long intervalNanos;
  private long windowStartNanos;
  private long lastRequestNanos;
  private int requestCount;
  private boolean hasConcurrentRequests;
  private double expectedRate;
  private int batchedWindowCount;
  private int backoffWindowCount = 1;
  private int remainingBackoffWindowCount;

  BatchingPolicy(long maxIntervalNanos, long nowNanos) {
    this.maxIntervalNanos = maxIntervalNanos;
    windowStartNanos = nowNanos;
  }

  /** Counts a client request. {@code isConcurrent}: another one is in flight on this node. */
  public void recordRequest(long nowNanos, boolean isConcurrent) {
    requestCount++;
    lastRequestNanos = nowNanos;
    hasConcurrentRequests |= isConcurrent;
  }

  long getIntervalNanos(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      finishWindow(requestCount / (double) (nowNanos - windowStartNanos));
      windowStartNanos = nowNanos;
      requestCount = 0;
      hasConcurrentRequests = false;
    }
    return nowNanos - lastRequestNanos > IDLE_NANOS ? 0 : intervalNanos;
  }

  private void finishWindow(double requestsPerNano) {
    boolean shouldBatch =
        hasConcurrentRequests && requestsPerNano * maxIntervalNanos >= MIN_BATCH_SIZE;
    if (intervalNanos == 0) {
      expectedRate = requestsPerNano;
      batchedWindowCount = 0;
      if (remainingBackoffWindowCount > 0) {
        remainingBackoffWindowCount--;
        shouldBatch = false;
      }
    } else if (requestsPerNano < MIN_RATE_RATIO * expectedRate) {
      remainingBackoffWindowCount = backoffWindowCount - 1;
      backoffWindowCount = Math.min(2 * backoffWindowCount, MAX_BACKOFF_WINDOW_COUNT);
      shouldBatch = false;
    } else {
      expectedRate += (requestsPerNano - expectedRate) / 8;
      if (++batchedWindowCount >= MIN_SUCCESSFUL_WINDOW_COUNT) {
        backoffWindowCount = 1;
      }
      shouldBatch &= batchedWindowCount < MAX_BATCHED_WINDOW_COUNT;
    }
    intervalNanos =
        shouldBatch ? Math.min(maxIntervalNanos, (long) (MAX_BATCH_SIZE / requestsPerNano)) : 0;
  }
}
