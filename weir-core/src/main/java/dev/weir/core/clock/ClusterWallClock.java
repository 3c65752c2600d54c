package dev.weir.core.clock;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.version.Version;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Wall time for display and expiry: the host's clock, or the median of this host and its peers'
 * hosts when the host's clock is far from that median.
 *
 * <p>Samples are relative to the monotonic clock, which stops while the host is suspended. A
 * suspension looks like a forward step of the wall clock, so either discards all samples. One peer
 * cannot tell them apart, because its own clock may be wrong.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClusterWallClock {
  /** The longest round trip that yields a sample. */
  public static final long MAX_ROUND_TRIP_MS = 1_000;

  static final long MIN_STEP_MS = 500;

  private final EventLoop loop;

  /** Peer wall time minus local monotonic time, oldest sample first. */
  private final Map<NodeId, Long> peerOffsetsMs = new LinkedHashMap<>();

  /** The peers that did not answer their latest request. Their clocks may have been set since. */
  private final Set<NodeId> stalePeers = new HashSet<>();

  private Map<NodeId, String> hostsByPeer = Map.of();

  /** The newest sample of each host. */
  private long[] sortedOffsetsMs = new long[0];

  private Runnable stepListener = () -> {};
  private long localOffsetMs;
  private long firstSampleMonotonicMs;

  public ClusterWallClock(EventLoop loop) {
    this.loop = loop;
    this.localOffsetMs = loop.getWallClockMillis() - getMonotonicMillis();
  }

  public long getMillis() {
    return readHostClock() + computeCorrectionMs();
  }

  /**
   * Returns the time from which a write's TTL counts. An unconfirmed clock takes the latest of the
   * known times, so that the write does not expire early.
   */
  long getWriteMillis() {
    long localMs = readHostClock();
    if (hasConfirmingSamples()) {
      return localMs + computeCorrectionMs();
    }
    long peerLeadMs = sortedOffsetsMs.length == 0 ? 0 : sortedOffsetsMs[0] - localOffsetMs;
    return localMs + Math.max(0, peerLeadMs);
  }

  /** Returns the time up to which a read hides expired values, or 0 with an unconfirmed clock. */
  public long getExpiryCutoffMillis() {
    long nowMs = getMillis();
    return hasConfirmingSamples() ? nowMs : 0;
  }

  /** Returns whether the host's clock is being overruled. */
  public boolean isSkewed() {
    readHostClock();
    return computeCorrectionMs() != 0;
  }

  /** Returns whether enough hosts have reported their time to overrule a wrong host clock. */
  public boolean isVerified() {
    readHostClock();
    return sortedOffsetsMs.length >= 2;
  }

  /** Returns whether {@link #getMillis} is right unless two hosts' clocks are wrong. */
  public boolean isConfirmed() {
    readHostClock();
    return hasConfirmingSamples();
  }

  /** Returns whether the clock is unconfirmed, and its first samples may still be in flight. */
  public boolean isAwaitingSamples() {
    return !isConfirmed()
        && (sortedOffsetsMs.length == 0
            || getMonotonicMillis() - firstSampleMonotonicMs < MAX_ROUND_TRIP_MS);
  }

  public void recordPeerTime(NodeId peer, long peerWallClockMs) {
    if (!hostsByPeer.containsKey(peer)) {
      return;
    }
    readHostClock();
    long offsetMs = peerWallClockMs - getMonotonicMillis();
    peerOffsetsMs.remove(peer);
    if (sortedOffsetsMs.length == 0) {
      firstSampleMonotonicMs = getMonotonicMillis();
    }
    peerOffsetsMs.put(peer, offsetMs);
    stalePeers.remove(peer);
    sortOffsets();
  }

  public void recordMissedSample(NodeId peer) {
    if (peerOffsetsMs.containsKey(peer) && stalePeers.add(peer)) {
      sortOffsets();
    }
  }

  /** Selects the peers whose samples count. Those with the same host count as one. */
  public void setPeerHosts(Map<NodeId, String> newHostsByPeer) {
    hostsByPeer = newHostsByPeer;
    peerOffsetsMs.keySet().retainAll(hostsByPeer.keySet());
    stalePeers.retainAll(hostsByPeer.keySet());
    sortOffsets();
  }

  /** {@code listener} runs at a forward step of the host's clock, which may be a suspension. */
  void setStepListener(Runnable listener) {
    stepListener = listener;
  }

  void detectStep() {
    readHostClock();
  }

  void suspectSuspension() {
    peerOffsetsMs.clear();
    stalePeers.clear();
    sortOffsets();
  }

  private long readHostClock() {
    EventLoop.ClockReading reading = loop.readClocks();
    long localMs = reading.wallMs();
    long previousOffsetMs = localOffsetMs;
    localOffsetMs = localMs - Math.floorDiv(reading.nanos(), 1_000_000);
    if (localOffsetMs - previousOffsetMs >= MIN_STEP_MS) {
      suspectSuspension();
      stepListener.run();
    } else if (previousOffsetMs - localOffsetMs >= MIN_STEP_MS) {
      sortOffsets();
    }
    return localMs;
  }

  private boolean hasConfirmingSamples() {
    return sortedOffsetsMs.length >= 2
        || (sortedOffsetsMs.length == 1 && isNear(sortedOffsetsMs[0], localOffsetMs));
  }

  /** A stale sample can support this host or its only answering peer, and overrules neither. */
  private void sortOffsets() {
    long[] freshMs = selectOffsets((peer, offsetMs) -> !stalePeers.contains(peer));
    sortedOffsetsMs =
        freshMs.length >= 2
            ? freshMs
            : selectOffsets(
                (peer, offsetMs) ->
                    isNear(offsetMs, localOffsetMs)
                        || (freshMs.length == 1 && isNear(offsetMs, freshMs[0])));
  }

  private long[] selectOffsets(BiPredicate<NodeId, Long> filter) {
    Map<String, Long> offsetsByHost = new HashMap<>();
    peerOffsetsMs.forEach(
        (peer, offsetMs) -> {
          if (filter.test(peer, offsetMs)) {
            offsetsByHost.put(hostsByPeer.get(peer), offsetMs);
          }
        });
    return offsetsByHost.values().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private static boolean isNear(long leftMs, long rightMs) {
    return Math.abs(leftMs - rightMs) <= Version.MAX_CLOCK_SKEW_MS;
  }

  private long computeCorrectionMs() {
    if (sortedOffsetsMs.length < 2) {
      return 0;
    }
    // The median of the peers and this node is the local offset, clamped to the middle samples.
    long lowerMs = sortedOffsetsMs[sortedOffsetsMs.length / 2 - 1];
    long upperMs = sortedOffsetsMs[(sortedOffsetsMs.length + 1) / 2];
    long correctionMs = Math.max(lowerMs, Math.min(upperMs, localOffsetMs)) - localOffsetMs;
    return Math.abs(correctionMs) > Version.MAX_CLOCK_SKEW_MS ? correctionMs : 0;
  }

  private long getMonotonicMillis() {
    return Math.floorDiv(loop.getNanos(), 1_000_000);
  }
}
