package dev.weir.core.context;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.version.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Wall time for timestamps and expiry: the host's clock, or the median of this node and its peers
 * when the host's clock is far from that median.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClusterClock {
  private final EventLoop loop;

  /** Peer wall time minus local monotonic time, so a step of the local clock changes no sample. */
  private final Map<NodeId, Long> peerOffsetsMs = new HashMap<>();

  private long[] sortedOffsetsMs = new long[0];

  public ClusterClock(EventLoop loop) {
    this.loop = loop;
  }

  public long getMillis() {
    long localMs = loop.getWallClockMillis();
    return localMs + computeCorrectionMs(localMs);
  }

  /**
   * Returns the time up to which a read hides expired values, or 0 with an unconfirmed clock. The
   * read's context covers a hidden value, so hiding a live one would let a write replace it unseen.
   */
  public long getExpiryCutoffMillis() {
    return isConfirmed() ? getMillis() : 0;
  }

  /** Returns whether the host's clock is being overruled. A skewed node frees no expired data. */
  public boolean isSkewed() {
    return computeCorrectionMs(loop.getWallClockMillis()) != 0;
  }

  /** Returns whether enough peers have reported their time to overrule a wrong host clock. */
  public boolean isVerified() {
    return sortedOffsetsMs.length >= 2;
  }

  /** Returns whether {@link #getMillis} is right unless two hosts' clocks are wrong. */
  public boolean isConfirmed() {
    return isVerified()
        || (sortedOffsetsMs.length == 1
            && Math.abs(sortedOffsetsMs[0] + getMonotonicMillis() - loop.getWallClockMillis())
                <= Version.MAX_CLOCK_SKEW_MS);
  }

  public void recordPeerTime(NodeId peer, long peerWallClockMs) {
    peerOffsetsMs.put(peer, peerWallClockMs - getMonotonicMillis());
    sortOffsets();
  }

  /** Drops the samples of nodes outside {@code peers}. */
  public void retainPeers(Set<NodeId> peers) {
    peerOffsetsMs.keySet().retainAll(peers);
    sortOffsets();
  }

  private void sortOffsets() {
    sortedOffsetsMs = peerOffsetsMs.values().stream().mapToLong(Long::longValue).toArray();
    Arrays.sort(sortedOffsetsMs);
  }

  private long computeCorrectionMs(long localMs) {
    if (!isVerified()) {
      return 0;
    }
    // The median of the peers and this node is the local offset, clamped to the middle samples.
    long localOffsetMs = localMs - getMonotonicMillis();
    long lowerMs = sortedOffsetsMs[sortedOffsetsMs.length / 2 - 1];
    long upperMs = sortedOffsetsMs[(sortedOffsetsMs.length + 1) / 2];
    long correctionMs = Math.max(lowerMs, Math.min(upperMs, localOffsetMs)) - localOffsetMs;
    return Math.abs(correctionMs) > Version.MAX_CLOCK_SKEW_MS ? correctionMs : 0;
  }

  private long getMonotonicMillis() {
    return Math.floorDiv(loop.getNanos(), 1_000_000);
  }
}
