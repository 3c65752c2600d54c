package dev.weir.protocol.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.protocol.WritePriority;

/**
 * The bytes that one flow may have running. The limit follows the standing queue in front of its
 * requests, which is the lowest latency of an interval above the lowest ever. A pause or a batching
 * delay raises only some latencies, and so does not count.
 */
final class FlowWindow {
  static final long NO_SAMPLE = Long.MAX_VALUE;

  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final double MIN_FACTOR = 0.5;
  private static final double MAX_FACTOR = 2;

  /** A delay that outlasts about 25 s at the least window counts as the cluster's own. */
  private static final int BASE_SMOOTHING_INTERVAL_COUNT = 512;

  /**
   * @param targetDelayNanos the standing queue that the flow may cause
   * @param minBytes the limit behind any queue
   * @param initialBytes the first limit, below which a limit does not fall for lack of use
   */
  private record Policy(long targetDelayNanos, long minBytes, long initialBytes) {
    /** The delay stays below the 15 ms at which peers cool a node down, and send hints instead. */
    static final Policy NORMAL = new Policy(MILLISECONDS.toNanos(10), 128 << 10, 256 << 10);

    /** It yields to a flood too, and gets a trickle with which to measure the queue. */
    static final Policy LOW = new Policy(MILLISECONDS.toNanos(6), 4 << 10, 16 << 10);
  }

  private final Policy policy;
  private long limitBytes;
  private long runningBytes;
  private long baseNanos;
  private long intervalStartNanos;
  private long peakBytes;
  private long minRequestNanos = NO_SAMPLE;
  private long minOwnerNanos = NO_SAMPLE;

  FlowWindow(WritePriority priority, long baseNanos, long nowNanos) {
    policy = priority == WritePriority.LOW ? Policy.LOW : Policy.NORMAL;
    limitBytes = policy.initialBytes();
    this.baseNanos = baseNanos;
    intervalStartNanos = nowNanos;
  }

  boolean hasRoom() {
    return runningBytes < limitBytes;
  }

  boolean isEmpty() {
    return runningBytes == 0;
  }

  void addRunningBytes(long byteCount) {
    runningBytes += byteCount;
    peakBytes = Math.max(peakBytes, runningBytes);
  }

  /** See {@link FlowAdmission#recordOwnerLatency}. */
  void recordOwnerLatency(long latencyNanos) {
    minOwnerNanos = Math.min(minOwnerNanos, latencyNanos);
  }

  void recordRequestLatency(long latencyNanos, long nowNanos) {
    minRequestNanos = Math.min(minRequestNanos, latencyNanos);
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      adaptLimit(minOwnerNanos == NO_SAMPLE ? minRequestNanos : minOwnerNanos);
      intervalStartNanos = nowNanos;
      peakBytes = runningBytes;
      minRequestNanos = NO_SAMPLE;
      minOwnerNanos = NO_SAMPLE;
    }
  }

  /** The added request lets flows that compete for one node converge to equal shares. */
  private void adaptLimit(long latencyNanos) {
    baseNanos = Math.min(baseNanos, Math.min(latencyNanos, minRequestNanos));
    double allowedNanos = (double) (baseNanos + Math.max(policy.targetDelayNanos(), baseNanos / 2));
    double factor =
        Math.max(MIN_FACTOR, Math.min(MAX_FACTOR, allowedNanos / (double) latencyNanos));
    long usedBytes = Math.min(limitBytes, peakBytes);
    limitBytes =
        Math.max(
            factor < 1 ? policy.minBytes() : Math.min(limitBytes, policy.initialBytes()),
            (long) (factor * (double) usedBytes) + FlowRequest.MIN_WEIGHT_BYTES);
    if (limitBytes <= policy.minBytes()) {
      baseNanos += (minRequestNanos - baseNanos) / BASE_SMOOTHING_INTERVAL_COUNT;
    }
  }
}
