package dev.weir.core.context;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.StampLag;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteRange;

/**
 * Keeps a pause of both host clocks from counting as the age of a write. Only an unexplained jump
 * of the stamp clock shows such a pause, and it does not show which recent writes followed the
 * pause.
 *
 * <p>Invariant: a write with a lagging stamp was stored by two nodes, which both report a jump. One
 * report delays freeing until every member has heard of it. Two reports with common stamps make the
 * jump a {@link StampLag}, so one paused host prolongs no value.
 *
 * <p>Thread ownership: the event loop.
 */
final class HiddenPauseTracker {
  /** The stamps that the process {@code reporterId} stored before its clock jumped. */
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
  }

  /** How far the horizon must pass the clock before the jump. It exceeds two sampling intervals. */
  private static final long REPORT_LIFETIME_MS = 5_000;

  private final long reporterId;
  private WriteRange currentRoundWrites = WriteRange.EMPTY;
  private WriteRange previousRoundWrites = WriteRange.EMPTY;
  private WriteRange reportedWrites = WriteRange.EMPTY;
  private long totalJumpMs;
  private long reportBoundMs;

  HiddenPauseTracker(long reporterId) {
    this.reporterId = reporterId;
  }

  void recordWrite(Version version, long boundMs) {
    currentRoundWrites = currentRoundWrites.merge(WriteRange.ofWrite(version, boundMs));
  }

  /** Every clock source has answered, though maybe to a request from before the round's writes. */
  void finishSampleRound() {
    previousRoundWrites = currentRoundWrites;
    currentRoundWrites = WriteRange.EMPTY;
  }

  /**
   * For a jump after a start or a detected suspension, whose lagging writes {@link LagTracker} has.
   */
  void dropRecentWrites() {
    previousRoundWrites = WriteRange.EMPTY;
    currentRoundWrites = WriteRange.EMPTY;
  }

  /** Returns a lag without writes, which delays freeing and the horizon, and changes no read. */
  StampLag recordJump(long jumpMs, long newStampMs) {
    reportedWrites = reportedWrites.merge(previousRoundWrites).merge(currentRoundWrites);
    dropRecentWrites();
    if (reportedWrites.equals(WriteRange.EMPTY)) {
      return StampLag.NONE;
    }
    totalJumpMs += jumpMs;
    reportBoundMs = newStampMs - totalJumpMs + REPORT_LIFETIME_MS;
    return createLag(WriteRange.ofBound(reportBoundMs));
  }

  boolean hasReport() {
    return totalJumpMs != 0;
  }

  Report getReport() {
    return hasReport()
        ? new Report(reporterId, reportedWrites.minStampMs(), reportedWrites.maxStampMs())
        : Report.NONE;
  }

  /** Returns the lag of the writes that this node and the reporter may both have stored. */
  StampLag computeSharedLag(Report other) {
    boolean isShared =
        other.reporterId != reporterId
            && other.minStampMs <= reportedWrites.maxStampMs()
            && other.maxStampMs >= reportedWrites.minStampMs();
    return isShared ? createLag(reportedWrites) : StampLag.NONE;
  }

  void dropPassedReport(long horizonMs) {
    if (reportBoundMs <= horizonMs) {
      reportedWrites = WriteRange.EMPTY;
      totalJumpMs = 0;
    }
  }

  private StampLag createLag(WriteRange writes) {
    return new StampLag(writes, totalJumpMs, reportedWrites.maxOffsetMs() + totalJumpMs);
  }
}
