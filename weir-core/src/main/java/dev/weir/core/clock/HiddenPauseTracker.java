package dev.weir.core.clock;

import dev.weir.core.clock.JumpHistory.LaggingRange;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.Key;
import dev.weir.core.version.LagSource;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteFingerprint;
import dev.weir.core.version.WriteRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pause of both host clocks from counting as the age of a write. Only an unexplained jump
 * of the stamp clock shows such a pause, and it does not show which recent writes followed the
 * pause.
 *
 * <p>Invariant: a node stores a lagging stamp only if a second node, which issued or checked that
 * stamp, lags too, and both report a jump. One report delays freeing until it has been compared
 * with that of every member. A second one that covers the stamp makes the jump a {@link StampLag},
 * so one paused host prolongs no value.
 *
 * <p>The node first asks its peers which writes do not lag ({@link JumpCheck}). While that check is
 * pending, it only saves the lag and applies it to its own reads, and no peer uses its versions. A
 * later answer replaces the published ranges.
 *
 * <p>Thread ownership: the event loop.
 */
public final class HiddenPauseTracker {
  /** The stamps that the process {@code reporterId} may have used or accepted while it lagged. */
  record Report(long reporterId, long minStampMs, long maxStampMs) {
    static final Report NONE = new Report(0, Long.MAX_VALUE, 0);

    static final Codec<Report> CODEC =
        Codec.of(
            (report, output) ->
                output
                    .writeLong(report.reporterId)
                    .writeLong(report.minStampMs)
                    .writeLong(report.maxStampMs),
            input -> new Report(input.readLong(), input.readLong(), input.readLong()));

    private Report merge(Report other) {
      return new Report(
          reporterId,
          Math.min(minStampMs, other.minStampMs),
          Math.max(maxStampMs, other.maxStampMs));
    }
  }

  private record SourceIds(long timelineId, long jumpId) {}

  /** How far the horizon must pass the clock before the jump. It exceeds two sampling intervals. */
  private static final long REPORT_LIFETIME_MS = 5_000;

  /** A request from before the jump may have to time out before the next one is sent. */
  private static final long CHECK_TIMEOUT_MS = 2 * ClusterWallClock.MAX_ROUND_TRIP_MS;

  private final NodeId selfId;
  private final long reporterId;
  private final ReceiptLog log = new ReceiptLog();
  private final Map<Long, Report> peerReportsById = new HashMap<>();

  /** The stamp at the request of each peer's last sample since {@link #continuousSinceMs}. */
  private final Map<NodeId, Long> requestStampsMs = new HashMap<>();

  private final Set<NodeId> requesters = new TreeSet<>();
  private JumpHistory jumps;

  /** The ids of the {@link LagSource} of each range that is published and not withdrawn. */
  private Map<LaggingRange, SourceIds> sourceIdsByRange = Map.of();

  private long sourceCount;
  private boolean isPublishedLagOutdated;

  /** The clock after its last start or jump. Monotonic time has measured all time since. */
  private long continuousSinceMs;

  private long currentRoundStartMs;
  private long previousRoundStartMs;
  private Report ownReport = Report.NONE;
  private long reportBoundMs;

  /** The stamp at which the pending check times out, or 0 without one. */
  private long checkDeadlineMs;

  /** Whether a write may lag, and a member has not said since the last jump what it knows. */
  private boolean lacksEvidence;

  HiddenPauseTracker(NodeId selfId, long reporterId) {
    this.selfId = selfId;
    this.reporterId = reporterId;
    jumps = new JumpHistory(selfId);
  }

  ReceiptLog getLog() {
    return log;
  }

  public long getContinuousSinceMs() {
    return continuousSinceMs;
  }

  void recordWrite(
      @Nullable NodeId coordinator, Key key, Version version, long boundMs, long nowMs) {
    var issuer = new WriteSeries.Issuer(coordinator, version.timelineTag());
    log.recordWrite(
        issuer,
        version,
        WriteFingerprint.computeFingerprint(key.getHash(), version),
        boundMs,
        nowMs);
  }

  /** Returns the nonce for a heartbeat to {@code peers}, which follows all writes so far. */
  public StampNonce createNonce(Set<NodeId> peers, long stampMs, long monotonicNanos) {
    var nonce = new StampNonce(stampMs, Key.HASHER.hashLongLongToLong(reporterId, monotonicNanos));
    log.closeSegment(nonce, peers, previousRoundStartMs);
    return nonce;
  }

  public void recordPeerNonce(NodeId peer, StampNonce nonce, long stampMs) {
    log.recordPeerNonce(peer, nonce, stampMs);
  }

  /** Every clock source has answered, though maybe to a request from before the round's writes. */
  void finishSampleRound(long stampMs) {
    previousRoundStartMs = currentRoundStartMs;
    currentRoundStartMs = stampMs;
  }

  /**
   * Records a start or a jump of the clock, and returns the writes that may lag. After a start or a
   * detected suspension, {@link LagTracker} has them too.
   */
  List<ReceiptLog.Segment> takeRecentWrites(long stampMs) {
    List<ReceiptLog.Segment> segments = log.takeSegments(previousRoundStartMs, stampMs);
    continuousSinceMs = stampMs;
    previousRoundStartMs = stampMs;
    currentRoundStartMs = stampMs;
    requestStampsMs.clear();
    return segments;
  }

  /** Returns a lag without writes, which delays freeing and the horizon, and changes no read. */
  StampLag recordJump(long jumpMs, long newStampMs) {
    ownReport =
        new Report(
                reporterId, previousRoundStartMs - ClusterMonotonicClock.FLOOR_LAG_MS, newStampMs)
            .merge(ownReport);
    reportBoundMs = newStampMs - jumpMs - jumps.getUpperBound().lagMs() + REPORT_LIFETIME_MS;
    Map<NodeId, Long> sampledMs = Map.copyOf(requestStampsMs);
    jumps.addJump(jumpMs, takeRecentWrites(newStampMs), sampledMs);
    if (!jumps.hasWrites()) {
      return StampLag.NONE;
    }
    checkDeadlineMs = newStampMs + CHECK_TIMEOUT_MS;
    lacksEvidence = true;
    isPublishedLagOutdated = true;
    peerReportsById.values().forEach(this::compareReport);
    return createUpperBoundLag(WriteRange.ofBound(reportBoundMs));
  }

  /**
   * @param peerSinceMs see {@link StampExtension#continuousSinceMs}; 0 if unknown
   */
  void recordSample(NodeId peer, long requestStampMs, boolean isClockEqual, long peerSinceMs) {
    // Only a request from after the jump has given the peer this node's report and lag.
    if (requestStampMs < continuousSinceMs) {
      return;
    }
    requestStampsMs.put(peer, requestStampMs);
    if (isClockEqual && awaitsAnswer(peer)) {
      jumps.recordAnswer(peer, peerSinceMs == 0 ? JumpEvidence.UNKNOWN_MS : peerSinceMs);
      isPublishedLagOutdated = true;
    }
  }

  /** Returns whether {@code member} may have a report that has not been compared with this one. */
  boolean awaitsAnswer(NodeId member) {
    return hasReport() && !member.equals(selfId) && !jumps.getEvidence().hasAnswer(member);
  }

  public boolean awaitsReceipts(NodeId member) {
    return jumps.getEvidence().hasAnswer(member) && !jumps.getEvidence().hasFinalReceiptsOf(member);
  }

  /** Selects this node's writes that may lag. */
  public List<Receipts.Filter> listReceiptFilters() {
    return jumps.listReceiptFilters();
  }

  /** Returns the nodes that have had a jump and asked for receipts. */
  public Set<NodeId> getRequesters() {
    return Collections.unmodifiableSet(requesters);
  }

  public Receipts listReceipts(NodeId requester, List<Receipts.Filter> filters) {
    requesters.add(requester);
    Map<Integer, Receipts.Filter> filtersByTag = new HashMap<>();
    filters.forEach(filter -> filtersByTag.put(filter.timelineTag(), filter));
    Stream<Receipts.Write> writes =
        JumpHistory.streamWrites(log.streamSegments(), filtersByTag, Map.of());
    // A jump that a suspension explains is not in the history, and outdates its evidence.
    if (continuousSinceMs == ownReport.maxStampMs) {
      writes = Stream.concat(writes, jumps.streamReceipts(filtersByTag));
    }
    return new Receipts(
        continuousSinceMs,
        listReceiptFilters().isEmpty(),
        log.streamPeerNonces().map(StampNonce::value).toList(),
        writes.toList());
  }

  public void recordReceipts(NodeId peer, Receipts receipts) {
    jumps.recordReceipts(peer, receipts);
    isPublishedLagOutdated = true;
  }

  /** Takes an arrival as a receipt, if {@code lag} proves it on time for the last jump. */
  public void recordArrival(Key key, Version version, StampLag lag) {
    if (lag.getProvenLimitMs(computeJumpId(), version) <= LagTracker.TOLERANCE_MS) {
      long fingerprint = WriteFingerprint.computeFingerprint(key.getHash(), version);
      jumps.recordReceipt(
          new Receipts.Write(
              version.timelineTag(), new StampedWrite(version.timestampMs(), fingerprint)));
      isPublishedLagOutdated = true;
    }
  }

  private long computeJumpId() {
    return Key.HASHER.hashLongLongToLong(reporterId, continuousSinceMs) | 1;
  }

  boolean isCheckPending() {
    return checkDeadlineMs != 0;
  }

  /** Ends a pending check that needs nothing more from {@code members}, or has timed out. */
  void advanceCheck(List<NodeId> members, boolean needsReceipts, long stampMs) {
    JumpEvidence evidence = jumps.getEvidence();
    lacksEvidence =
        lacksEvidence
            && !members.stream()
                .filter(member -> !member.equals(selfId))
                .allMatch(needsReceipts ? evidence::hasReceiptsOf : evidence::hasAnswer)
            && !listReceiptFilters().isEmpty();
    if (!lacksEvidence || stampMs >= checkDeadlineMs) {
      checkDeadlineMs = 0;
    }
  }

  public boolean hasReport() {
    return !ownReport.equals(Report.NONE);
  }

  Report getReport() {
    return ownReport;
  }

  /** Keeps {@code report} for a second reporter that cannot reach its sender. */
  void recordPeerReport(Report report) {
    if (!report.equals(Report.NONE)) {
      peerReportsById.merge(report.reporterId, report, Report::merge);
      compareReport(report);
    }
  }

  List<Report> listPeerReports() {
    return List.copyOf(peerReportsById.values());
  }

  void compareReport(Report other) {
    isPublishedLagOutdated |= other.reporterId != reporterId && jumps.compareReport(other);
  }

  /** Returns the lag for this node's own reads while its check is pending. */
  StampLag getPendingLag() {
    return jumps.hasSecondReport()
        ? createUpperBoundLag(jumps.getUpperBound().writes())
        : StampLag.NONE;
  }

  /**
   * Returns the lag of the writes that this node and another reporter may both have stored, or
   * {@link StampLag#NONE} if it has not changed. A final measurement of 0 withdraws each range of
   * the previous result that no longer applies.
   */
  StampLag takeLagUpdate() {
    if (!isPublishedLagOutdated) {
      return StampLag.NONE;
    }
    isPublishedLagOutdated = false;
    Map<LaggingRange, SourceIds> allIds = new HashMap<>(sourceIdsByRange);
    sourceIdsByRange = new HashMap<>();
    for (LaggingRange range : jumps.listSharedRanges()) {
      sourceIdsByRange.put(range, allIds.computeIfAbsent(range, this::createSourceIds));
    }
    List<LagSource> sources = new ArrayList<>();
    WriteRange writes = WriteRange.EMPTY;
    long lagMs = 0;
    long offsetMs = Long.MIN_VALUE;
    for (Map.Entry<LaggingRange, SourceIds> entry : allIds.entrySet()) {
      LaggingRange range = entry.getKey();
      boolean isWithdrawn = !sourceIdsByRange.containsKey(range);
      sources.add(
          new LagSource(
              entry.getValue().timelineId,
              range.writes(),
              range.lagMs(),
              /* measuredMs= */ 0,
              isWithdrawn,
              range.exclusions(),
              entry.getValue().jumpId));
      writes = writes.merge(range.writes());
      lagMs = Math.max(lagMs, range.lagMs());
      offsetMs = Math.max(offsetMs, range.writes().maxOffsetMs() + range.lagMs());
    }
    sources.sort(Comparator.comparingLong(LagSource::timelineId));
    return new StampLag(writes, lagMs, offsetMs, List.of(), sources);
  }

  /** No timeline has a negative id. A withdrawn id is never used again. */
  private SourceIds createSourceIds(LaggingRange range) {
    long rangeHash = Key.HASHER.hashLongLongToLong(range.hashCode(), sourceCount++);
    long jumpId = computeJumpId();
    return new SourceIds(Key.HASHER.hashLongLongToLong(jumpId, rangeHash) | Long.MIN_VALUE, jumpId);
  }

  void dropPassedReport(long horizonMs) {
    peerReportsById
        .values()
        .removeIf(report -> report.maxStampMs + REPORT_LIFETIME_MS <= horizonMs);
    if (hasReport()
        && reportBoundMs <= horizonMs
        && !isCheckPending()
        && !mayShrinkLag(horizonMs)) {
      jumps = new JumpHistory(selfId);
      sourceIdsByRange = Map.of();
      ownReport = Report.NONE;
      lacksEvidence = false;
    }
  }

  private boolean mayShrinkLag(long horizonMs) {
    return !sourceIdsByRange.isEmpty() && jumps.getUpperBound().writes().maxBoundMs() > horizonMs;
  }

  private StampLag createUpperBoundLag(WriteRange writes) {
    LaggingRange bound = jumps.getUpperBound();
    return new StampLag(writes, bound.lagMs(), bound.writes().maxOffsetMs() + bound.lagMs());
  }
}
