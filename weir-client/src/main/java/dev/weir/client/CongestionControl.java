package dev.weir.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Makes one event loop's requests cheaper while its own host or link delays them
 * (journal/client-congestion.md). It has two inputs:
 *
 * <ul>
 *   <li>The lateness of the loop's timer, which shows a lack of CPU time.
 *   <li>The delay of probes of all nodes.
 * </ul>
 *
 * <p>Their sum first lengthens the flush interval, because a path can be limited by packets, of
 * which coordinators save none. Only a longer delay lowers the share of direct requests.
 *
 * <p>Invariant: that share falls only for a queue that coordinators shorten. It must persist
 * through a whole window of samples, which a pause does not, and exceed what a coordinator would
 * add in the nodes' queues. The outputs are continuous, so they settle where the host and the link
 * keep up.
 *
 * <p>Event loop only.
 */
final class CongestionControl {
  /** Less traffic than this is not the cause of a delay, and has nothing to save. */
  static final int MIN_REQUEST_COUNT_PER_TICK = 8;

  /** With this limit, one pause of any length has little effect on the flush interval. */
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(25);

  private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(250);

  // The flush interval rises between the first two. The direct share falls between the last two.
  private static final long IDLE_DELAY_NANOS = MICROSECONDS.toNanos(500);
  private static final long BATCHING_DELAY_NANOS = MILLISECONDS.toNanos(4);
  private static final long COORDINATING_LATENESS_NANOS = MILLISECONDS.toNanos(7);
  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(13);

  /** The longest flush interval leaves 6,000 socket writes/s (journal/flush-policy.md). */
  private static final long MAX_INTERVAL_NANOS_PER_CONNECTION = MICROSECONDS.toNanos(167);

  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  static final int REQUESTS_PER_EARLY_FLUSH = 128;
  private static final int MAX_EARLY_FLUSH_TOKEN_COUNT = 16 * REQUESTS_PER_EARLY_FLUSH;

  /** The least of this many consecutive probes is the delay of all nodes, and not of one. */
  private static final int PROBE_SAMPLE_COUNT = 4;

  /** The least of this many consecutive samples is a standing queue. */
  static final int STANDING_SAMPLE_COUNT = 12;

  /** A coordinated request waits in a node's queue three times, and a direct one once. */
  private static final int ADDED_NODE_WAIT_COUNT = 2;

  // A link's queue integrates its excess load, so its control is proportional and integral.
  private static final long LINK_TARGET_NANOS = MILLISECONDS.toNanos(10);
  private static final long LINK_BAND_NANOS = MILLISECONDS.toNanos(100);
  private static final long LINK_INTEGRATION_NANOS = MILLISECONDS.toNanos(400);

  private final long maxBatchDelayNanos;
  private final SlidingMinimum probeDelayNanos = new SlidingMinimum(PROBE_SAMPLE_COUNT);
  private final SlidingMinimum nodeWaitNanos = new SlidingMinimum(PROBE_SAMPLE_COUNT);
  private final SlidingMinimum probeLinkExcessNanos = new SlidingMinimum(PROBE_SAMPLE_COUNT);
  private final SlidingMinimum linkExcessNanos = new SlidingMinimum(STANDING_SAMPLE_COUNT);
  private final SlidingMinimum standingLatenessNanos = new SlidingMinimum(STANDING_SAMPLE_COUNT);
  private int requestCount;
  private int earlyFlushTokenCount;
  private long lastTickNanos;
  private long smoothedDelayNanos;
  private long congestedIntervalNanos;
  private double linkIntegral;
  private double directShare = 1;
  private double directCredit;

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

  /**
   * @param delayNanos the round trip less the node's lowest
   * @param waitNanos the part of it that the node reports as its own
   */
  void recordProbe(long delayNanos, long waitNanos) {
    probeDelayNanos.addSample(delayNanos);
    nodeWaitNanos.addSample(waitNanos);
    probeLinkExcessNanos.addSample(delayNanos - waitNanos - ADDED_NODE_WAIT_COUNT * waitNanos);
  }

  /**
   * Updates the outputs, and returns whether the caller should probe the next node.
   *
   * @param connectionCount the connections that have had recent requests
   */
  boolean recordTick(int connectionCount, long nowNanos) {
    long elapsedNanos = Math.min(MAX_SAMPLE_NANOS, nowNanos - lastTickNanos);
    boolean isLoaded = requestCount >= MIN_REQUEST_COUNT_PER_TICK;
    lastTickNanos = nowNanos;
    requestCount = 0;

    long latenessNanos = isLoaded ? Math.max(0, elapsedNanos - NodeHealth.TICK_NANOS) : 0;
    long delayNanos = isLoaded ? latenessNanos + Math.max(0, probeDelayNanos.getMinimum()) : 0;
    smoothedDelayNanos +=
        (Math.min(MAX_SAMPLE_NANOS, delayNanos) - smoothedDelayNanos)
            * elapsedNanos
            / SMOOTHING_NANOS;
    long maxIntervalNanos =
        Math.min(MAX_INTERVAL_NANOS, connectionCount * MAX_INTERVAL_NANOS_PER_CONNECTION);
    congestedIntervalNanos =
        (long)
            (maxIntervalNanos
                * scaleToUnit(smoothedDelayNanos, IDLE_DELAY_NANOS, BATCHING_DELAY_NANOS));

    standingLatenessNanos.addSample(latenessNanos);
    // One sample per tick, because the probes of one pause return together.
    linkExcessNanos.addSample(isLoaded ? probeLinkExcessNanos.getMinimum() : 0);
    updateDirectShare(elapsedNanos);
    return isLoaded;
  }

  private void updateDirectShare(long elapsedNanos) {
    double linkError =
        (double) (linkExcessNanos.getMinimum() - LINK_TARGET_NANOS) / LINK_BAND_NANOS;
    linkIntegral = clampToUnit(linkIntegral + linkError * elapsedNanos / LINK_INTEGRATION_NANOS);
    long hostExcessNanos =
        standingLatenessNanos.getMinimum() - ADDED_NODE_WAIT_COUNT * nodeWaitNanos.getMinimum();
    double hostReduction =
        scaleToUnit(hostExcessNanos, COORDINATING_LATENESS_NANOS, MAX_LATENESS_NANOS);
    directShare = clampToUnit(1 - Math.max(hostReduction, linkIntegral + linkError));
  }

  private static double scaleToUnit(long nanos, long lowNanos, long highNanos) {
    return clampToUnit((double) (nanos - lowNanos) / (highNanos - lowNanos));
  }

  private static double clampToUnit(double value) {
    return Math.max(0, Math.min(1, value));
  }

  /**
   * Returns whether the next eligible request is direct, and spreads the others evenly. A direct
   * read repeats no value, so reads are the last to use coordinators.
   */
  boolean tryReserveDirectRequest(boolean isWrite) {
    if (!isWrite) {
      return directShare > 0;
    }
    directCredit += directShare;
    if (directCredit < 1) {
      return false;
    }
    directCredit--;
    return true;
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
