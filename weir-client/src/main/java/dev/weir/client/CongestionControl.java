package dev.weir.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Lengthens one event loop's flush interval while its own host or link delays its requests, since
 * both can be limited by packets (journal/flush-policy.md). The delay is the sum of:
 *
 * <ul>
 *   <li>The lateness of the loop's timer, which shows a lack of CPU time.
 *   <li>The delay of probes of all nodes.
 * </ul>
 *
 * <p>The interval is continuous, so it settles where the host and the link keep up. Event loop
 * only.
 */
final class CongestionControl {
  /** Less traffic than this is not the cause of a delay, and has nothing to save. */
  static final int MIN_REQUEST_COUNT_PER_TICK = 8;

  /** With this limit, one pause of any length has little effect on the flush interval. */
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(25);

  private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(250);

  // The flush interval rises between these delays.
  private static final long IDLE_DELAY_NANOS = MICROSECONDS.toNanos(500);
  private static final long BATCHING_DELAY_NANOS = MILLISECONDS.toNanos(4);

  /** The longest flush interval leaves 6,000 socket writes/s. */
  private static final long MAX_INTERVAL_NANOS_PER_CONNECTION = MICROSECONDS.toNanos(167);

  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  static final int REQUESTS_PER_EARLY_FLUSH = 128;
  private static final int MAX_EARLY_FLUSH_TOKEN_COUNT = 16 * REQUESTS_PER_EARLY_FLUSH;

  /** The least of this many consecutive probes is the delay of all nodes, and not of one. */
  private static final int PROBE_SAMPLE_COUNT = 4;

  private final long maxBatchDelayNanos;
  private final SlidingMinimum probeDelayNanos = new SlidingMinimum(PROBE_SAMPLE_COUNT);
  private int requestCount;
  private int earlyFlushTokenCount;
  private long lastTickNanos;
  private long smoothedDelayNanos;
  private long congestedIntervalNanos;

  CongestionControl(long maxBatchDelayNanos, long nowNanos) {
    this.maxBatchDelayNanos = maxBatchDelayNanos;
    lastTickNanos = nowNanos;
  }

  void recordRequest() {
    requestCount++;
    earlyFlushTokenCount = Math.min(MAX_EARLY_FLUSH_TOKEN_COUNT, earlyFlushTokenCount + 1);
  }

  /** Returns whether a {@link Urgency#PREFERRED} request may end its connection's interval. */
  boolean tryReserveEarlyFlush() {
    boolean isReserved = earlyFlushTokenCount >= REQUESTS_PER_EARLY_FLUSH;
    earlyFlushTokenCount -= isReserved ? REQUESTS_PER_EARLY_FLUSH : 0;
    return isReserved;
  }

  /** {@code delayNanos} is the round trip less the node's lowest. */
  void recordProbe(long delayNanos) {
    probeDelayNanos.addSample(delayNanos);
  }

  /**
   * Updates the flush interval, and returns whether the caller should probe the next node.
   *
   * @param connectionCount the connections that have had recent requests
   */
  boolean recordTick(int connectionCount, long nowNanos) {
    long elapsedNanos = Math.min(MAX_SAMPLE_NANOS, nowNanos - lastTickNanos);
    boolean isLoaded = requestCount >= MIN_REQUEST_COUNT_PER_TICK;
    lastTickNanos = nowNanos;
    requestCount = 0;
    long latenessNanos = Math.max(0, elapsedNanos - NodeHealth.TICK_NANOS);
    long delayNanos = isLoaded ? latenessNanos + Math.max(0, probeDelayNanos.getMinimum()) : 0;
    smoothedDelayNanos +=
        (Math.min(MAX_SAMPLE_NANOS, delayNanos) - smoothedDelayNanos)
            * elapsedNanos
            / SMOOTHING_NANOS;
    long maxIntervalNanos =
        Math.min(MAX_INTERVAL_NANOS, connectionCount * MAX_INTERVAL_NANOS_PER_CONNECTION);
    double share =
        (double) (smoothedDelayNanos - IDLE_DELAY_NANOS)
            / (BATCHING_DELAY_NANOS - IDLE_DELAY_NANOS);
    congestedIntervalNanos = (long) (maxIntervalNanos * Math.max(0, Math.min(1, share)));
    return isLoaded;
  }

  /** Returns the flush interval without the configured delay. */
  long getCongestedIntervalNanos() {
    return congestedIntervalNanos;
  }

  long getFlushIntervalNanos() {
    return Math.max(maxBatchDelayNanos, congestedIntervalNanos);
  }

  /** Returns whether a request should wait for a flush also if its connection is idle. */
  boolean delaysIdleConnections() {
    return congestedIntervalNanos > maxBatchDelayNanos;
  }
}
