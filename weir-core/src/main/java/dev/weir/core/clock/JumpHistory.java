package dev.weir.core.clock;

import dev.weir.core.clock.HiddenPauseTracker.Report;
import dev.weir.core.clock.JumpCheck.WriteSet;
import dev.weir.core.clock.ReceiptLog.Segment;
import dev.weir.core.clock.WriteSeries.Issuer;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.WriteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The unexplained jumps of one {@link Report}, each with the writes before it that may lag.
 *
 * <p>Invariant: such a write lags by the sum of the jumps until the clock was next shown correct.
 *
 * <p>Thread ownership: the event loop.
 */
final class JumpHistory {
  record LaggingRange(WriteRange writes, List<Long> exclusions, long lagMs) {}

  private static final class Jump {
    final long jumpMs;
    final List<Segment> segments;
    final WriteRange writes;

    /** The stamp at the request of each peer's last sample since the previous jump. */
    final Map<NodeId, Long> requestStampsMs;

    final JumpEvidence evidence;

    /** Whether another node's report has stamps in common with {@link #writes}. */
    boolean hasSecondReport;

    Map<Issuer, List<WriteSet>> laggingWrites = Map.of();
    long lagMs;

    Jump(
        long jumpMs,
        List<Segment> segments,
        Map<NodeId, Long> requestStampsMs,
        JumpEvidence evidence) {
      this.jumpMs = jumpMs;
      this.segments = segments;
      this.requestStampsMs = requestStampsMs;
      this.evidence = evidence;
      writes =
          segments.stream()
              .flatMap(segment -> segment.seriesByIssuer.values().stream())
              .map(WriteSeries::getRange)
              .reduce(WriteRange.EMPTY, WriteRange::merge);
    }
  }

  private final NodeId selfId;
  private final List<Jump> jumps = new ArrayList<>();
  private JumpEvidence latestEvidence = new JumpEvidence();
  private WriteRange allWrites = WriteRange.EMPTY;
  private long totalJumpMs;
  private boolean hasSecondReport;
  private boolean isSelectionOutdated;

  JumpHistory(NodeId selfId) {
    this.selfId = selfId;
  }

  void addJump(long jumpMs, List<Segment> segments, Map<NodeId, Long> requestStampsMs) {
    latestEvidence = new JumpEvidence();
    var jump = new Jump(jumpMs, segments, requestStampsMs, latestEvidence);
    allWrites = allWrites.merge(jump.writes);
    if (hasWrites()) {
      jumps.add(jump);
      totalJumpMs += jumpMs;
      isSelectionOutdated = true;
      limitEntryBytes();
    }
  }

  private void limitEntryBytes() {
    long entryBytes = 0;
    for (int i = jumps.size() - 1; i >= 0; i--) {
      Jump jump = jumps.get(i);
      if (entryBytes > ReceiptLog.MAX_ENTRY_BYTES) {
        jump.segments.forEach(Segment::dropEntries);
        jump.evidence.dropReceipts();
      }
      entryBytes += jump.evidence.getReceiptBytes();
      for (Segment segment : jump.segments) {
        entryBytes += segment.computeEntryBytes();
      }
    }
  }

  boolean hasWrites() {
    return !allWrites.equals(WriteRange.EMPTY);
  }

  /** Returns a range and a length that hold without any evidence. */
  LaggingRange getUpperBound() {
    return new LaggingRange(allWrites, List.of(), totalJumpMs);
  }

  boolean hasSecondReport() {
    return hasSecondReport;
  }

  /** Returns whether {@code report} is the first from another node for any jump. */
  boolean compareReport(Report report) {
    boolean isFirst = false;
    for (Jump jump : jumps) {
      if (!jump.hasSecondReport
          && report.minStampMs() <= jump.writes.maxStampMs()
          && report.maxStampMs() >= jump.writes.minStampMs()) {
        jump.hasSecondReport = true;
        isFirst = true;
      }
    }
    hasSecondReport |= isFirst;
    return isFirst;
  }

  /** Returns the evidence since the last jump. Only this class may change it. */
  JumpEvidence getEvidence() {
    return latestEvidence;
  }

  void recordAnswer(NodeId peer, long continuousSinceMs) {
    latestEvidence.recordAnswer(peer, continuousSinceMs);
    isSelectionOutdated = true;
  }

  void recordReceipts(NodeId peer, Receipts receipts) {
    latestEvidence.recordReceipts(peer, receipts);
    isSelectionOutdated = true;
  }

  /**
   * Keeps only a receipt that can date other writes: one in the range of a coordinator's entries.
   */
  void recordReceipt(Receipts.Write receipt) {
    long stampMs = receipt.write().stampMs();
    var filter = new Receipts.Filter(receipt.timelineTag(), stampMs, stampMs);
    if (jumps.stream()
        .flatMap(jump -> jump.segments.stream())
        .flatMap(segment -> segment.seriesByIssuer.entrySet().stream())
        .filter(
            it ->
                it.getKey().coordinator() != null
                    && it.getKey().timelineTag() == receipt.timelineTag())
        .anyMatch(
            it ->
                it.getValue().getEntryCount() > 0
                    && filter.overlapsStamps(it.getValue().getRange()))) {
      latestEvidence.addReceipt(receipt);
      isSelectionOutdated = true;
    }
  }

  private void updateSelection() {
    if (!isSelectionOutdated) {
      return;
    }
    isSelectionOutdated = false;
    List<JumpEvidence> evidence = List.of(latestEvidence);
    long lagMs = 0;
    for (int i = jumps.size() - 1; i >= 0; i--) {
      Jump jump = jumps.get(i);
      var check = new JumpCheck(selfId, jump.segments, jump.requestStampsMs, evidence);
      lagMs += jump.jumpMs;
      jump.lagMs = lagMs;
      jump.laggingWrites = check.selectLaggingWrites();
      if (i > 0 && check.wasClockCorrect()) {
        evidence = List.of(latestEvidence, jumps.get(i - 1).evidence);
        lagMs = 0;
      }
    }
  }

  /** Returns the writes that may lag, and that another reporter may have issued or checked. */
  List<LaggingRange> listSharedRanges() {
    updateSelection();
    return jumps.stream()
        .filter(jump -> jump.hasSecondReport)
        .flatMap(
            jump ->
                jump.laggingWrites.values().stream()
                    .flatMap(List::stream)
                    .map(
                        writes ->
                            new LaggingRange(writes.range(), writes.exclusions(), jump.lagMs)))
        .toList();
  }

  /** Returns one filter for each tag of the writes that may lag. */
  List<Receipts.Filter> listReceiptFilters() {
    updateSelection();
    Map<Integer, Receipts.Filter> filtersByTag = new TreeMap<>();
    for (Jump jump : jumps) {
      jump.laggingWrites.forEach(
          (issuer, ranges) -> {
            int tag = issuer.timelineTag();
            for (WriteSet writes : ranges) {
              WriteRange range = writes.range();
              var filter = new Receipts.Filter(tag, range.minStampMs(), range.maxStampMs());
              filtersByTag.merge(tag, filter, Receipts.Filter::merge);
            }
          });
    }
    return List.copyOf(filtersByTag.values());
  }

  /** Returns the selected writes before the jumps that do not lag. */
  Stream<Receipts.Write> streamReceipts(Map<Integer, Receipts.Filter> filtersByTag) {
    updateSelection();
    return jumps.stream()
        .flatMap(it -> streamWrites(it.segments.stream(), filtersByTag, it.laggingWrites));
  }

  static Stream<Receipts.Write> streamWrites(
      Stream<Segment> segments,
      Map<Integer, Receipts.Filter> filtersByTag,
      Map<Issuer, List<WriteSet>> laggingWrites) {
    return segments
        .flatMap(segment -> segment.seriesByIssuer.entrySet().stream())
        .flatMap(
            entry -> {
              int tag = entry.getKey().timelineTag();
              Receipts.Filter filter = filtersByTag.get(tag);
              List<WriteSet> ranges = laggingWrites.getOrDefault(entry.getKey(), List.of());
              return filter != null && filter.overlapsStamps(entry.getValue().getRange())
                  ? entry
                      .getValue()
                      .streamOnTimeEntries()
                      .filter(write -> ranges.stream().noneMatch(it -> it.contains(write)))
                      .map(write -> new Receipts.Write(tag, write))
                  : Stream.empty();
            });
  }
}
