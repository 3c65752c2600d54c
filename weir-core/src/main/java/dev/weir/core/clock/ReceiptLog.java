package dev.weir.core.clock;

import dev.weir.core.clock.WriteSeries.Issuer;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deletes, writes with a TTL and heartbeats that this node has received since its stamp clock
 * last started or jumped. One is <i>on time</i> if its stamp was within the tolerance of that
 * clock.
 *
 * <p>The log has the ranges of all writes that may lag. It has single entries for the last seconds,
 * and around the time at which each peer became silent, since either node may have paused then.
 *
 * <p>Thread ownership: the event loop.
 */
final class ReceiptLog {
  /** The writes between two of this node's heartbeats. */
  static final class Segment {
    final Map<Issuer, WriteSeries> seriesByIssuer = new LinkedHashMap<>();

    /** The heartbeat that followed the writes, or null if none has. */
    @Nullable StampNonce endNonce;

    private long startMs;
    private long endMs = Long.MAX_VALUE;
    private boolean hasEntries = true;

    long computeEntryBytes() {
      return seriesByIssuer.values().stream().mapToLong(WriteSeries::getEntryBytes).sum();
    }

    void dropEntries() {
      hasEntries = false;
      seriesByIssuer.values().forEach(WriteSeries::dropEntries);
    }
  }

  /** A peer sent no heartbeat on time between {@code lastNonce} and {@code endMs}. */
  private record Silence(StampNonce lastNonce, long endMs) {}

  /** Beyond this, the oldest writes keep only their ranges. */
  static final long MAX_ENTRY_BYTES = 16 << 20;

  /** The time that a peer has to fetch its receipts after its return. */
  private static final long SILENCE_RETENTION_MS = 60_000;

  private final Map<NodeId, StampNonce> lastNoncesByPeer = new HashMap<>();
  private final List<Silence> silences = new ArrayList<>();
  private List<Segment> closedSegments = new ArrayList<>();
  private Segment openSegment = new Segment();

  void recordWrite(Issuer issuer, Version version, long fingerprint, long boundMs, long nowMs) {
    openSegment
        .seriesByIssuer
        .computeIfAbsent(issuer, unused -> new WriteSeries())
        .addWrite(version, fingerprint, boundMs, isOnTime(version.timestampMs(), nowMs));
  }

  void recordPeerNonce(NodeId peer, StampNonce nonce, long nowMs) {
    if (isOnTime(nonce.stampMs(), nowMs)) {
      StampNonce previous = lastNoncesByPeer.put(peer, nonce);
      if (previous != null && !isOnTime(previous.stampMs(), nonce.stampMs())) {
        silences.add(new Silence(previous, nowMs));
      }
    }
  }

  private static boolean isOnTime(long stampMs, long nowMs) {
    return Math.abs(nowMs - stampMs) <= LagTracker.TOLERANCE_MS;
  }

  /**
   * @param peers the nodes that send heartbeats to this one
   * @param checkedUntilMs no write that arrived before this stamp lags
   */
  void closeSegment(StampNonce nonce, Set<NodeId> peers, long checkedUntilMs) {
    long nowMs = nonce.stampMs();
    openSegment.endNonce = nonce;
    openSegment.endMs = nowMs;
    closedSegments.add(openSegment);
    openSegment = new Segment();
    openSegment.startMs = nowMs;
    lastNoncesByPeer.keySet().retainAll(peers);
    silences.removeIf(silence -> nowMs - silence.endMs > SILENCE_RETENTION_MS);
    dropUnneededEntries(nowMs);
    compactSegments(checkedUntilMs);
  }

  private void dropUnneededEntries(long nowMs) {
    NavigableSet<Long> contactsMs = new TreeSet<>(List.of(nowMs));
    streamPeerNonces().forEach(nonce -> contactsMs.add(nonce.stampMs()));
    long entryBytes = 0;
    for (int i = closedSegments.size() - 1; i >= 0; i--) {
      Segment segment = closedSegments.get(i);
      Long contactMs = contactsMs.ceiling(segment.startMs - ClusterMonotonicClock.FLOOR_LAG_MS);
      boolean isNeeded =
          contactMs != null && contactMs <= segment.endMs + ClusterMonotonicClock.FLOOR_LAG_MS;
      entryBytes += isNeeded ? segment.computeEntryBytes() : 0;
      if (!isNeeded || entryBytes > MAX_ENTRY_BYTES) {
        segment.dropEntries();
      }
    }
  }

  /** Merges adjacent segments without entries, and removes those that cannot lag. */
  private void compactSegments(long checkedUntilMs) {
    List<Segment> compacted = new ArrayList<>();
    Segment last = null;
    for (Segment segment : closedSegments) {
      if (last != null && !last.hasEntries && !segment.hasEntries) {
        Map<Issuer, WriteSeries> merged = last.seriesByIssuer;
        segment.seriesByIssuer.forEach(
            (issuer, series) -> merged.merge(issuer, series, WriteSeries::mergeRanges));
        last.endNonce = segment.endNonce;
        last.endMs = segment.endMs;
      } else if (segment.hasEntries || segment.endMs >= checkedUntilMs) {
        compacted.add(segment);
        last = segment;
      }
    }
    closedSegments = compacted;
  }

  /** Empties the log, and returns the segments that did not end before {@code checkedUntilMs}. */
  List<Segment> takeSegments(long checkedUntilMs, long nowMs) {
    List<Segment> segments = streamSegments().filter(it -> it.endMs >= checkedUntilMs).toList();
    closedSegments.clear();
    openSegment = new Segment();
    openSegment.startMs = nowMs;
    lastNoncesByPeer.clear();
    silences.clear();
    return segments;
  }

  Stream<Segment> streamSegments() {
    return Stream.concat(closedSegments.stream(), Stream.of(openSegment));
  }

  /** Returns each peer's last heartbeat, and its last one before each recent silence. */
  Stream<StampNonce> streamPeerNonces() {
    return Stream.concat(
        lastNoncesByPeer.values().stream(), silences.stream().map(Silence::lastNonce));
  }
}
