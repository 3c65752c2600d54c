package dev.weir.core.cluster.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.net.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The measurements and the {@link PeerState} machine for one node, which may be this node.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Peer {
  /** One pause spoils at most two consecutive intervals, so three indicate a slow disk. */
  static final int SLOW_INTERVAL_LIMIT = 3;

  private static final int REQUIRED_FAST_PROBE_COUNT = 3;
  private static final long MIN_COOLING_NANOS = MILLISECONDS.toNanos(250);
  private static final long MAX_COOLING_NANOS = MILLISECONDS.toNanos(4_000);
  private static final long RAMP_NANOS = MILLISECONDS.toNanos(1_000);

  /** A peer that fails again within this time is cooled for twice as long as before. */
  private static final long RECURRENCE_WINDOW_NANOS = MILLISECONDS.toNanos(10_000);

  /** Several hedge delays, so that serial requests spend little of their time on silent peers. */
  private static final long SKIP_NANOS = MILLISECONDS.toNanos(100);

  private static final long NO_SAMPLE = Long.MAX_VALUE;

  private final NodeId id;
  private final RequestWindow window;
  private final RequestWindow readWindow;
  private PeerState state = PeerState.HEALTHY;
  private @Nullable CoolDownReason reason;
  private long stateChangeNanos;
  private long coolingNanos;
  private int fastProbeCount;
  private int slowIntervalCount;

  /** The minimum, because a pause delays some writes of an interval and a slow disk delays all. */
  private long intervalMinLatencyNanos = NO_SAMPLE;

  private long intervalSumNanos;
  private int intervalSampleCount;
  private long latencyNanos;
  private long meanLatencyNanos;
  private long lastReadProgressNanos;
  private long skipEndNanos;
  long lastSampleNanos;
  long lastHeardNanos;
  long lastUsedNanos;
  @Nullable Heartbeat lastHeartbeat;

  /** Whether the last evaluation found a {@link CoolDownReason}. */
  boolean isFailing;

  boolean isProbePending;
  long probeStartNanos;

  Peer(NodeId id, RequestWindow window, RequestWindow readWindow, long nowNanos) {
    this.id = id;
    this.window = window;
    this.readWindow = readWindow;
    lastReadProgressNanos = nowNanos;
    skipEndNanos = nowNanos;
    stateChangeNanos = nowNanos;
    lastSampleNanos = nowNanos;
    lastHeardNanos = nowNanos;
    lastUsedNanos = nowNanos;
  }

  public NodeId getId() {
    return id;
  }

  /** Returns the window of the writes. */
  public RequestWindow getWindow() {
    return window;
  }

  /** Reads have their own window, so that they can neither displace writes nor cool a peer down. */
  public RequestWindow getReadWindow() {
    return readWindow;
  }

  /**
   * Returns for how long reads have been pending without progress. For a cooled peer, only a reply
   * to its oldest read is progress, because a node with a stalled disk still answers from its
   * cache.
   */
  public long getReadStallNanos(long nowNanos) {
    return Math.min(readWindow.getOldestAgeNanos(nowNanos), nowNanos - lastReadProgressNanos);
  }

  /** Returns whether this peer is unreachable, and has sent nothing for a second. */
  public boolean isSilent(long nowNanos) {
    return !isReachable() && nowNanos - lastHeardNanos > PeerHealth.SILENCE_NANOS;
  }

  /**
   * Records that a request has found no quorum after waiting at least a hedge delay for this peer.
   */
  public void recordUnansweredRequest(long nowNanos) {
    if (isSilent(nowNanos)) {
      skipEndNanos = nowNanos + SKIP_NANOS;
    }
  }

  /** Returns whether a request that needs a quorum leaves this peer out. Any reply ends that. */
  public boolean isSkipped(long nowNanos) {
    return isSilent(nowNanos) && skipEndNanos - nowNanos > 0;
  }

  /** Call after the read, which was sent at {@code sentNanos}, has left the window. */
  public void recordReadReply(long sentNanos, long nowNanos) {
    recordReply(nowNanos);
    if (isUsable() || nowNanos - sentNanos >= readWindow.getOldestAgeNanos(nowNanos)) {
      lastReadProgressNanos = nowNanos;
    }
  }

  void abandonRequests(long minAgeNanos, long nowNanos) {
    window.abandonRequests(minAgeNanos, nowNanos);
    readWindow.abandonRequests(minAgeNanos, nowNanos);
  }

  int getPendingCount() {
    return window.getPendingCount() + readWindow.getPendingCount();
  }

  public PeerState getState() {
    return state;
  }

  public boolean isUsable() {
    return state != PeerState.COOLING;
  }

  /** Returns false if a request would almost certainly go unanswered. */
  public boolean isReachable() {
    return isUsable() || reason != CoolDownReason.UNREACHABLE;
  }

  /** Returns the share of the optional writes that this peer gets, from 0 to 1. */
  public double getWriteShare(long nowNanos) {
    return switch (state) {
      case HEALTHY -> 1;
      case COOLING -> 0;
      case PROBING -> Math.min(1, (double) (nowNanos - stateChangeNanos) / RAMP_NANOS);
    };
  }

  /** Records a reply that is not a sample of the durable-write latency. */
  public void recordReply(long nowNanos) {
    lastHeardNanos = nowNanos;
    lastUsedNanos = nowNanos;
  }

  public void recordDurableWrite(long sampleNanos, long nowNanos) {
    recordReply(nowNanos);
    recordSample(sampleNanos, nowNanos);
  }

  void recordProbe(long sampleNanos, long fastLimitNanos, long nowNanos) {
    lastHeardNanos = nowNanos;
    recordSample(sampleNanos, nowNanos);
    fastProbeCount = sampleNanos <= fastLimitNanos ? fastProbeCount + 1 : 0;
  }

  void recordFailedProbe() {
    fastProbeCount = 0;
  }

  private void recordSample(long sampleNanos, long nowNanos) {
    intervalMinLatencyNanos = Math.min(intervalMinLatencyNanos, sampleNanos);
    intervalSumNanos += sampleNanos;
    intervalSampleCount++;
    lastSampleNanos = nowNanos;
  }

  /**
   * Ends a measurement interval, and returns whether it has samples. Without any, {@code
   * probeAgeNanos} is a lower bound of its latency.
   */
  boolean closeInterval(long slowLimitNanos, long probeAgeNanos) {
    boolean hasSamples = intervalSampleCount > 0;
    if (hasSamples) {
      meanLatencyNanos = intervalSumNanos / intervalSampleCount;
      intervalSumNanos = 0;
      intervalSampleCount = 0;
      latencyNanos = intervalMinLatencyNanos;
      intervalMinLatencyNanos = NO_SAMPLE;
      slowIntervalCount = latencyNanos > slowLimitNanos ? slowIntervalCount + 1 : 0;
    } else if (probeAgeNanos > slowLimitNanos) {
      slowIntervalCount++;
    }
    return hasSamples;
  }

  /** Returns the age of the pending probe, or 0. */
  long getProbeAgeNanos(long nowNanos) {
    return isProbePending ? nowNanos - probeStartNanos : 0;
  }

  /** Returns the lowest durable-write latency of the last interval with samples, or 0. */
  long getLatencyNanos() {
    return latencyNanos;
  }

  long getMeanLatencyNanos() {
    return meanLatencyNanos;
  }

  boolean hasSample() {
    return latencyNanos > 0;
  }

  /** Returns whether a write or a probe was reported durable at or after {@code nanos}. */
  public boolean hasSampleSince(long nanos) {
    return (hasSample() || intervalSampleCount > 0) && lastSampleNanos - nanos >= 0;
  }

  boolean isSuspect() {
    return slowIntervalCount > 0;
  }

  boolean isSlow() {
    return slowIntervalCount >= SLOW_INTERVAL_LIMIT;
  }

  @Nullable CoolDownReason getReason() {
    return reason;
  }

  void coolDown(CoolDownReason newReason, long nowNanos) {
    if (state != PeerState.COOLING) {
      boolean isRecurrence =
          coolingNanos > 0 && nowNanos - stateChangeNanos < RECURRENCE_WINDOW_NANOS;
      coolingNanos =
          isRecurrence ? Math.min(2 * coolingNanos, MAX_COOLING_NANOS) : MIN_COOLING_NANOS;
      changeState(PeerState.COOLING, nowNanos);
    }
    reason = newReason;
    fastProbeCount = 0;
  }

  /** Takes the next step towards {@code HEALTHY}, if it is due. */
  void advanceRecovery(long nowNanos) {
    long elapsedNanos = nowNanos - stateChangeNanos;
    if (state == PeerState.COOLING
        && fastProbeCount >= REQUIRED_FAST_PROBE_COUNT
        && elapsedNanos >= coolingNanos) {
      changeState(PeerState.PROBING, nowNanos);
    } else if (state == PeerState.PROBING && elapsedNanos >= RAMP_NANOS) {
      changeState(PeerState.HEALTHY, nowNanos);
      reason = null;
    }
  }

  void endCoolDownEarly(long nowNanos) {
    changeState(PeerState.PROBING, nowNanos);
  }

  private void changeState(PeerState newState, long nowNanos) {
    state = newState;
    stateChangeNanos = nowNanos;
  }
}
