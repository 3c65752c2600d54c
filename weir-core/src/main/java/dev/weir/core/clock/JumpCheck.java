package dev.weir.core.clock;

import dev.weir.core.clock.ReceiptLog.Segment;
import dev.weir.core.clock.WriteSeries.Issuer;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.Interval;
import dev.weir.core.version.WriteRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds those writes before one jump of the stamp clock that may lag.
 *
 * <p>Invariant: a write is excluded only if a peer's clock has reached this one without a jump
 * since the write. That peer stamped the write, or was sampled after it, or has a receipt for the
 * write, for a later one of the same coordinator, or for a later heartbeat of a node that stored
 * it.
 */
final class JumpCheck {
  /** The writes in {@code range}, except those with one of the sorted {@code exclusions}. */
  record WriteSet(WriteRange range, List<Long> exclusions) {
    WriteSet {
      exclusions = exclusions.stream().sorted().distinct().toList();
    }

    boolean contains(StampedWrite write) {
      return range.minStampMs() <= write.stampMs()
          && write.stampMs() <= range.maxStampMs()
          && Collections.binarySearch(exclusions, write.fingerprint()) < 0;
    }
  }

  private final NodeId selfId;
  private final List<JumpEvidence> evidence;
  private final List<Segment> segments;

  /** No write with a lower stamp lags; 0 if no sample has shown such a limit. */
  private final long minLaggingStampMs;

  /** The segments before this index preceded a heartbeat that has a receipt. */
  private final int firstSegmentIndex;

  /**
   * @param requestStampsMs the stamp at the request of each peer's last sample before the jump
   */
  JumpCheck(
      NodeId selfId,
      List<Segment> segments,
      Map<NodeId, Long> requestStampsMs,
      List<JumpEvidence> evidence) {
    this.selfId = selfId;
    this.segments = segments;
    this.evidence = evidence;
    minLaggingStampMs =
        requestStampsMs.entrySet().stream()
            .filter(entry -> getContinuousSinceMs(entry.getKey()) <= entry.getValue())
            .mapToLong(entry -> entry.getValue() - ClusterMonotonicClock.FLOOR_LAG_MS)
            .max()
            .orElse(0);
    int index = segments.size();
    while (index > 0 && !hasHeartbeatReceipt(segments.get(index - 1))) {
      index--;
    }
    firstSegmentIndex = index;
  }

  /** Returns whether the clock did not lag at some time between the previous jump and this one. */
  boolean wasClockCorrect() {
    return minLaggingStampMs != 0 || firstSegmentIndex != 0;
  }

  Map<Issuer, List<WriteSet>> selectLaggingWrites() {
    Map<Issuer, List<WriteSeries>> seriesByIssuer = new LinkedHashMap<>();
    for (int i = segments.size() - 1; i >= firstSegmentIndex; i--) {
      segments
          .get(i)
          .seriesByIssuer
          .forEach(
              (issuer, series) ->
                  seriesByIssuer.computeIfAbsent(issuer, unused -> new ArrayList<>()).add(series));
    }
    Map<Issuer, List<WriteSet>> rangesByIssuer = new LinkedHashMap<>();
    seriesByIssuer.forEach(
        (issuer, series) -> rangesByIssuer.put(issuer, selectRanges(issuer, series)));
    rangesByIssuer.values().removeIf(List::isEmpty);
    return rangesByIssuer;
  }

  private List<WriteSet> selectRanges(Issuer issuer, List<WriteSeries> newestFirst) {
    NodeId coordinator = issuer.coordinator();
    long sinceMs =
        coordinator == null ? JumpEvidence.UNKNOWN_MS : getContinuousSinceMs(coordinator);
    // Direct writes have the clocks of many clients, and a moved peer may be two processes.
    boolean hasOneClock = selfId.equals(coordinator) || sinceMs != JumpEvidence.UNKNOWN_MS;
    long minStampMs = minLaggingStampMs;
    WriteRange allWrites = WriteRange.EMPTY;
    List<Interval> laggingStamps = new ArrayList<>();
    List<Interval> stampsWithoutEntries = new ArrayList<>();
    LongStream.Builder laggingFingerprints = LongStream.builder();
    for (WriteSeries series : newestFirst) {
      WriteRange range = series.getRange().raiseMinStamp(minStampMs).limitStamps(sinceMs - 1);
      if (range.minStampMs() > range.maxStampMs()) {
        continue;
      }
      allWrites = allWrites.merge(range);
      if (series.getEntryCount() == 0) {
        stampsWithoutEntries.add(new Interval(range.minStampMs(), range.maxStampMs()));
      }
      for (int i = series.getEntryCount() - 1; i >= 0; i--) {
        StampedWrite write = series.getEntry(i);
        long stampMs = write.stampMs();
        boolean hasReceipt = hasReceipt(write.fingerprint());
        if (hasReceipt && hasOneClock && stampMs < sinceMs) {
          minStampMs = Math.max(minStampMs, stampMs);
        }
        if (!hasReceipt && stampMs >= minStampMs && stampMs < sinceMs) {
          laggingStamps.add(new Interval(stampMs, stampMs));
          laggingFingerprints.add(write.fingerprint());
        }
      }
    }
    laggingStamps.addAll(stampsWithoutEntries);
    if (laggingStamps.isEmpty()) {
      return List.of();
    }
    long[] sortedLagging = laggingFingerprints.build().sorted().toArray();
    return splitRange(
        allWrites, laggingStamps, listExclusions(issuer, sortedLagging, stampsWithoutEntries));
  }

  /**
   * Returns the writes that are known not to lag, in the order of their stamps. A peer's receipts
   * include direct writes that never reached this node.
   */
  private List<StampedWrite> listExclusions(
      Issuer issuer, long[] sortedLagging, List<Interval> stampsWithoutEntries) {
    Stream<StampedWrite> ownWrites =
        segments.stream()
            .map(segment -> segment.seriesByIssuer.get(issuer))
            .filter(Objects::nonNull)
            .flatMap(WriteSeries::streamEntries)
            .filter(write -> Arrays.binarySearch(sortedLagging, write.fingerprint()) < 0);
    Stream<StampedWrite> peerWrites =
        evidence.stream().flatMap(it -> it.listWrites(issuer.timelineTag()).stream());
    return Stream.concat(
            ownWrites.filter(
                write ->
                    stampsWithoutEntries.stream()
                        .noneMatch(
                            it -> it.min() <= write.stampMs() && write.stampMs() <= it.max())),
            peerWrites)
        .sorted(Comparator.comparingLong(StampedWrite::stampMs))
        .toList();
  }

  /** Covers all lagging stamps, and starts a new range at each stamp that is only excluded. */
  private static List<WriteSet> splitRange(
      WriteRange writes, List<Interval> laggingStamps, List<StampedWrite> sortedExclusions) {
    laggingStamps.sort(Comparator.comparingLong(Interval::min));
    List<WriteSet> sets = new ArrayList<>();
    List<Long> exclusions = new ArrayList<>();
    long startMs = laggingStamps.get(0).min();
    long endMs = startMs - 1;
    int index = 0;
    for (Interval next : laggingStamps) {
      for (; index < sortedExclusions.size(); index++) {
        long stampMs = sortedExclusions.get(index).stampMs();
        if (stampMs > next.max()) {
          break;
        }
        if (stampMs >= next.min()) {
          exclusions.add(sortedExclusions.get(index).fingerprint());
        } else if (startMs <= endMs) {
          sets.add(new WriteSet(writes.raiseMinStamp(startMs).limitStamps(endMs), exclusions));
          exclusions = new ArrayList<>();
          startMs = next.min();
        }
      }
      endMs = Math.max(endMs, next.max());
    }
    sets.add(new WriteSet(writes.raiseMinStamp(startMs).limitStamps(endMs), exclusions));
    return sets;
  }

  private boolean hasHeartbeatReceipt(Segment segment) {
    StampNonce nonce = segment.endNonce;
    return nonce != null && hasReceipt(nonce.value());
  }

  private boolean hasReceipt(long hash) {
    for (JumpEvidence item : evidence) {
      if (item.hasReceipt(hash)) {
        return true;
      }
    }
    return false;
  }

  private long getContinuousSinceMs(NodeId peer) {
    return evidence.stream().mapToLong(it -> it.getContinuousSinceMs(peer)).min().orElseThrow();
  }
}
