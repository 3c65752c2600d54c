package dev.weir.server.loop;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the minimum interval between event loop passes.
 *
 * <p>Under steady load, one pass per interval replaces one wake-up and one packet per message. The
 * interval is 0 when batching would gain nothing (few requests, or one at a time) and when a trial
 * lowers the request rate, which means that the clients wait for replies before they send more.
 * Trials follow the wall clock, so that all nodes run them at once and see their combined effect.
 * See journal/network-batching.md.
 *
 * <p>Clients that write to many nodes collect each frame's records for several milliseconds. The
 * interval then grows to half of that span, which adds little to their wait and saves most of the
 * passes and commits (journal/pass-cost.md).
 *
 * <p>Thread ownership: the event loop only.
 */
public final class BatchingPolicy {
  private static final long WINDOW_MS = 100;
  private static final int TRIAL_PERIOD_WINDOWS = 16;

  /** Batching pauses for the window before such a trial, in case the clients have changed. */
  private static final int RETRIAL_PERIOD_WINDOWS = 8 * TRIAL_PERIOD_WINDOWS;

  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MIN_BATCH_SIZE = 3;

  /** More requests per pass save little more, so the interval shrinks at high rates. */
  private static final int MAX_BATCH_SIZE = 32;

  /** Two standard deviations of the ratio of two windows' counts at 3,333 Poisson arrivals/s. */
  private static final double MIN_RATE_RATIO = 0.85;

  /** The longest interval, as a multiple of the configured one. */
  private static final int MAX_GROWTH_FACTOR = 3;

  private static final int SPAN_PER_INTERVAL = 2;

  private final long baseIntervalNanos;
  private long intervalNanos;
  private long windowIndex;
  private long windowStartNanos;
  private long lastRequestNanos;
  private int requestCount;

  /** Counts each record of a frame, which is one request. */
  private int operationCount;

  private long spanSumNanos;
  private int frameCount;
  private boolean hasConcurrentRequests;

  /** The operations per nanosecond of the last window if it was unbatched; otherwise 0. */
  private double unbatchedRate;

  BatchingPolicy(long baseIntervalNanos, long nowNanos) {
    this.baseIntervalNanos = baseIntervalNanos;
    windowStartNanos = nowNanos;
  }

  /** Counts a client request. {@code isConcurrent}: another one is in flight on this node. */
  public void recordRequest(long nowNanos, boolean isConcurrent) {
    requestCount++;
    operationCount++;
    lastRequestNanos = nowNanos;
    hasConcurrentRequests |= isConcurrent;
  }

  /**
   * Counts a request that is a frame.
   *
   * @param spanMs the client's time of the last record minus that of the first. It can be negative,
   *     since records of different partitions have the times of different nodes.
   */
  public void recordFrame(int recordCount, long spanMs) {
    operationCount += recordCount - 1;
    frameCount++;
    // One paused client must not delay the others.
    long maxSpanNanos = SPAN_PER_INTERVAL * MAX_GROWTH_FACTOR * baseIntervalNanos;
    spanSumNanos +=
        Math.max(-maxSpanNanos, Math.min(maxSpanNanos, TimeUnit.MILLISECONDS.toNanos(spanMs)));
  }

  /** Returns the longest interval for a node whose background work waits for its peers' replies. */
  long getBaseIntervalNanos() {
    return baseIntervalNanos;
  }

  long getIntervalNanos(long nowNanos, long wallClockMillis) {
    if (wallClockMillis / WINDOW_MS != windowIndex) {
      windowIndex = wallClockMillis / WINDOW_MS;
      double windowNanos = (double) Math.max(1, nowNanos - windowStartNanos);
      startWindow(operationCount / windowNanos, requestCount / windowNanos);
      windowStartNanos = nowNanos;
      requestCount = 0;
      operationCount = 0;
      frameCount = 0;
      spanSumNanos = 0;
      hasConcurrentRequests = false;
    }
    return nowNanos - lastRequestNanos > IDLE_NANOS ? 0 : intervalNanos;
  }

  /** The rates are the operations and requests per nanosecond of the window that has ended. */
  private void startWindow(double rate, double requestRate) {
    boolean shouldBatch = hasConcurrentRequests && rate * baseIntervalNanos >= MIN_BATCH_SIZE;
    if (intervalNanos == 0) {
      shouldBatch &= windowIndex % TRIAL_PERIOD_WINDOWS == 0;
      unbatchedRate = rate;
    } else {
      shouldBatch &=
          rate >= MIN_RATE_RATIO * unbatchedRate && (windowIndex + 1) % RETRIAL_PERIOD_WINDOWS != 0;
      unbatchedRate = 0;
    }
    long maxIntervalNanos =
        Math.max(baseIntervalNanos, spanSumNanos / Math.max(1, frameCount) / SPAN_PER_INTERVAL);
    intervalNanos =
        shouldBatch ? Math.min(maxIntervalNanos, (long) (MAX_BATCH_SIZE / requestRate)) : 0;
  }
}
