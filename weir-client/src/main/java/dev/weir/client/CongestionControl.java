package dev.weir.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/**
 * Makes one event loop's requests cheaper while its own host or link delays them
 * (journal/client-congestion.md). It has two inputs:
 *
 * <ul>
 *   <li>The lateness of the loop's timer, which shows a lack of CPU time.
 *   <li>The time that probes of all nodes spend in the network.
 * </ul>
 *
 * <p>Their sum first lengthens the flush interval, because a path can be limited by packets, of
 * which coordinators save none. Only a longer delay lowers the share of direct requests.
 *
 * <p>A queue inside a node is no input, because a coordinated request costs the nodes more than a
 * direct one. The outputs are continuous, so they settle where the host and the link keep up.
 *
 * <p>Event loop only.
 */
final class CongestionControl {
  /** Less traffic than this is not the cause of a delay, and has nothing to save. */
  static final int MIN_REQUEST_COUNT_PER_TICK = 8;

  /** With this limit, one pause of any length does not affect the direct share. */
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(25);

  private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(250);

  // The flush interval rises between the first two. The direct share falls between the last two.
  private static final long IDLE_DELAY_NANOS = MICROSECONDS.toNanos(500);
  private static final long BATCHING_DELAY_NANOS = MILLISECONDS.toNanos(4);
  private static final long COORDINATING_LATENESS_NANOS = MILLISECONDS.toNanos(7);
  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(13);

  /** The longest flush interval leaves 8,000 socket writes/s. */
  private static final long MAX_INTERVAL_NANOS_PER_CONNECTION = MICROSECONDS.toNanos(125);

  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** The least of this many consecutive probes is the delay of the link, and not of one node. */
  private static final int PROBE_SAMPLE_COUNT = 4;

  // A link's queue integrates its excess load, so its control is proportional and integral.
  private static final long LINK_TARGET_NANOS = MILLISECONDS.toNanos(10);
  private static final long LINK_BAND_NANOS = MILLISECONDS.toNanos(100);
  private static final long LINK_INTEGRATION_NANOS = MILLISECONDS.toNanos(400);

  private final long maxBatchDelayNanos;
  private final long[] probeDelaysNanos = new long[PROBE_SAMPLE_COUNT];
  private int probeIndex;
  private int requestCount;
  private long lastTickNanos;
  private long smoothedLatenessNanos;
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
  }

  /** {@code delayNanos} excludes the node's lowest round trip and the wait inside the node. */
  void recordProbe(long delayNanos) {
    probeDelaysNanos[probeIndex] = delayNanos;
    probeIndex = (probeIndex + 1) % PROBE_SAMPLE_COUNT;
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
    smoothedLatenessNanos +=
        (latenessNanos - smoothedLatenessNanos) * elapsedNanos / SMOOTHING_NANOS;
    long linkDelayNanos = isLoaded ? Arrays.stream(probeDelaysNanos).min().orElseThrow() : 0;
    smoothedDelayNanos +=
        (Math.min(MAX_SAMPLE_NANOS, latenessNanos + Math.max(0, linkDelayNanos))
                - smoothedDelayNanos)
            * elapsedNanos
            / SMOOTHING_NANOS;
    long maxIntervalNanos =
        Math.min(MAX_INTERVAL_NANOS, connectionCount * MAX_INTERVAL_NANOS_PER_CONNECTION);
    congestedIntervalNanos =
        (long)
            (maxIntervalNanos
                * scaleToUnit(smoothedDelayNanos, IDLE_DELAY_NANOS, BATCHING_DELAY_NANOS));

    double linkError = (double) (linkDelayNanos - LINK_TARGET_NANOS) / LINK_BAND_NANOS;
    linkIntegral = clampToUnit(linkIntegral + linkError * elapsedNanos / LINK_INTEGRATION_NANOS);

    double hostReduction =
        scaleToUnit(smoothedLatenessNanos, COORDINATING_LATENESS_NANOS, MAX_LATENESS_NANOS);
    directShare = clampToUnit(1 - Math.max(hostReduction, linkIntegral + linkError));
    return isLoaded;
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

  long getFlushIntervalNanos() {
    return Math.max(maxBatchDelayNanos, congestedIntervalNanos);
  }

  /** Returns whether a request should wait for a flush also if its connection is idle. */
  boolean delaysIdleConnections() {
    return congestedIntervalNanos > maxBatchDelayNanos;
  }
}
