package dev.weir.core.clock;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.Interval;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
 * <p>A lag cannot be withdrawn once it has spread. While the {@link JumpCheck} is pending, the node
 * therefore only saves it and applies it to its own reads, and no peer uses its versions.
 *
 * <p>Thread ownership: the event loop.
 */
final class HiddenPauseTracker {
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

  /** How far the horizon must pass the clock before the jump. It exceeds two sampling intervals. */
  private static final long REPORT_LIFETIME_MS = 5_000;

  /** A request from before the jump may have to time out before the next one is sent. */
  private static final long CHECK_TIMEOUT_MS = 2 * ClusterClock.MAX_ROUND_TRIP_MS;

  private final NodeId selfId;
  private final long reporterId;
  private final JumpCheck check = new JumpCheck();

  /** In each map of writes, the key of a direct write is {@link #selfId}. */
  private final Map<NodeId, WriteRange> reportedWritesByCoordinator = new HashMap<>();

  private final Map<Long, Report> peerReportsById = new HashMap<>();

  private Map<NodeId, WriteRange> currentRoundWrites = new HashMap<>();
  private Map<NodeId, WriteRange> previousRoundWrites = new HashMap<>();

  /** The writes of all reported jumps, with the gaps between those jumps. */
  private StampLag reported = StampLag.NONE;

  private long currentRoundStartMs;
  private long previousRoundStartMs;
  private Report ownReport = Report.NONE;
  private long totalJumpMs;

  /** The clock after the last reported jump, and after the one before it; or 0. */
  private long lastJumpStampMs;

  private long previousJumpStampMs;
  private long reportBoundMs;

  /** Whether another node's report has stamps in common with this one. */
  private boolean hasSecondReport;

  private StampLag sharedLag = StampLag.NONE;

  /** The stamp at which the pending check times out, or 0 without one. */
  private long checkDeadlineMs;

  HiddenPauseTracker(NodeId selfId, long reporterId) {
    this.selfId = selfId;
    this.reporterId = reporterId;
  }

  void recordWrite(NodeId coordinator, Version version, long boundMs) {
    currentRoundWrites.merge(coordinator, WriteRange.ofWrite(version, boundMs), WriteRange::merge);
  }

  /** Every clock source has answered, though maybe to a request from before the round's writes. */
  void finishSampleRound(long stampMs) {
    previousRoundStartMs = currentRoundStartMs;
    currentRoundStartMs = stampMs;
    previousRoundWrites = currentRoundWrites;
    currentRoundWrites = new HashMap<>();
  }

  /**
   * For a jump after a start or a detected suspension, whose lagging writes {@link LagTracker} has.
   */
  void dropRecentWrites(long stampMs) {
    previousRoundStartMs = stampMs;
    currentRoundStartMs = stampMs;
    previousRoundWrites.clear();
    currentRoundWrites.clear();
  }

  /** Returns a lag without writes, which delays freeing and the horizon, and changes no read. */
  StampLag recordJump(long jumpMs, long newStampMs) {
    // Queued frames deliver the jump of one pause in parts.
    if (newStampMs - jumpMs - lastJumpStampMs > StampClock.FLOOR_LAG_MS) {
      reported = excludeCheckedStamps(reported);
      previousJumpStampMs = totalJumpMs == 0 ? 0 : lastJumpStampMs;
      check.recordJump();
    }
    lastJumpStampMs = newStampMs;
    previousRoundWrites.forEach(this::addReportedWrites);
    currentRoundWrites.forEach(this::addReportedWrites);
    ownReport =
        new Report(reporterId, previousRoundStartMs - StampClock.FLOOR_LAG_MS, newStampMs)
            .merge(ownReport);
    dropRecentWrites(newStampMs);
    reportBoundMs = newStampMs - jumpMs - totalJumpMs + REPORT_LIFETIME_MS;
    check.discardAnswers();
    if (reported.writes().equals(WriteRange.EMPTY)) {
      return StampLag.NONE;
    }
    totalJumpMs += jumpMs;
    checkDeadlineMs = newStampMs + CHECK_TIMEOUT_MS;
    updateSharedLag();
    return createLag(WriteRange.ofBound(reportBoundMs));
  }

  private void addReportedWrites(NodeId coordinator, WriteRange writes) {
    reportedWritesByCoordinator.merge(coordinator, writes, WriteRange::merge);
    reported = reported.merge(new StampLag(writes, 0, 0));
  }

  /**
   * @param continuousSinceMs see {@link StampExtension}; 0 if unknown
   */
  void recordSample(NodeId peer, long requestStampMs, boolean answersJump, long continuousSinceMs) {
    check.recordSample(peer, requestStampMs);
    if (totalJumpMs == 0) {
      check.recordSampleBeforeJump(peer, requestStampMs);
    }
    if (hasReport() && answersJump && !check.hasAnswer(peer)) {
      check.recordAnswer(peer, continuousSinceMs == 0 ? Long.MAX_VALUE : continuousSinceMs);
      updateSharedLag();
      if (check.isComplete(reportedWritesByCoordinator, selfId)) {
        checkDeadlineMs = 0;
      }
    }
  }

  /** Returns whether {@code member} may have a report that has not been compared with this one. */
  boolean awaitsAnswer(NodeId member) {
    return hasReport() && !member.equals(selfId) && !check.hasAnswer(member);
  }

  boolean isCheckPending() {
    return checkDeadlineMs != 0;
  }

  void expireCheck(long stampMs) {
    if (stampMs >= checkDeadlineMs) {
      checkDeadlineMs = 0;
    }
  }

  boolean hasReport() {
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
    if (!hasSecondReport
        && other.reporterId != reporterId
        && other.minStampMs <= reported.writes().maxStampMs()
        && other.maxStampMs >= reported.writes().minStampMs()) {
      hasSecondReport = true;
      updateSharedLag();
    }
  }

  /**
   * Returns the lag of the writes that this node and another reporter may both have stored. It can
   * shrink while the check is pending.
   */
  StampLag getSharedLag() {
    return sharedLag;
  }

  private void updateSharedLag() {
    WriteRange writes =
        hasSecondReport ? check.selectLaggingWrites(reportedWritesByCoordinator) : WriteRange.EMPTY;
    sharedLag =
        writes.equals(WriteRange.EMPTY) ? StampLag.NONE : excludeCheckedStamps(createLag(writes));
  }

  /** Excludes the writes that followed the previous jump, and preceded the last pause. */
  private StampLag excludeCheckedStamps(StampLag lag) {
    long endStampMs = check.getLastJumpMinStampMs();
    return previousJumpStampMs == 0 || endStampMs <= previousJumpStampMs
        ? lag
        : lag.addGap(new Interval(previousJumpStampMs, endStampMs - 1));
  }

  void dropPassedReport(long horizonMs) {
    peerReportsById
        .values()
        .removeIf(report -> report.maxStampMs + REPORT_LIFETIME_MS <= horizonMs);
    if (reportBoundMs <= horizonMs && !isCheckPending()) {
      reportedWritesByCoordinator.clear();
      reported = StampLag.NONE;
      ownReport = Report.NONE;
      totalJumpMs = 0;
      previousJumpStampMs = 0;
      hasSecondReport = false;
      sharedLag = StampLag.NONE;
    }
  }

  private StampLag createLag(WriteRange writes) {
    return new StampLag(
        writes,
        totalJumpMs,
        reported.writes().maxOffsetMs() + totalJumpMs,
        reported.gaps(),
        /* sources= */ List.of());
  }
}
