package dev.weir.core.clock;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.RestorePeriod;
import java.util.List;

/**
 * The parts of a {@link StampState} that peer protocol 4 lacks.
 *
 * @param assumedOutage the outage of all nodes that the sender has measured but not confirmed
 * @param outageEndStampMs the versions from before that outage have lower stamps; 0 if unknown
 * @param previousTimelineId a timeline whose clock the sender is not ahead of, or 0
 * @param continuousSinceMs the sender's clock after its last start or jump; 0 unless it knows a lag
 * @param isJumpCheckPending whether the sender may hold writes whose lag it has not published yet
 * @param relayedReports the reports of other nodes; empty except in a clock sample
 */
record StampExtension(
    Downtime assumedOutage,
    long outageEndStampMs,
    RestorePeriod restores,
    HiddenPauseTracker.Report pauseReport,
    long previousTimelineId,
    long continuousSinceMs,
    boolean isJumpCheckPending,
    List<HiddenPauseTracker.Report> relayedReports) {
  private static final Codec<List<HiddenPauseTracker.Report>> REPORTS_CODEC =
      Codec.listOf(HiddenPauseTracker.Report.CODEC);

  static final StampExtension NONE =
      new StampExtension(
          Downtime.NONE,
          0,
          RestorePeriod.NONE,
          HiddenPauseTracker.Report.NONE,
          0,
          0,
          false,
          List.of());

  static final Codec<StampExtension> CODEC =
      Codec.of(
          (extension, output) -> {
            Downtime.CODEC.encode(extension.assumedOutage, output);
            output.writeLong(extension.outageEndStampMs);
            RestorePeriod.CODEC.encode(extension.restores, output);
            HiddenPauseTracker.Report.CODEC.encode(extension.pauseReport, output);
            output.writeLong(extension.previousTimelineId);
            output.writeLong(extension.continuousSinceMs);
            output.writeBoolean(extension.isJumpCheckPending);
            REPORTS_CODEC.encode(extension.relayedReports, output);
          },
          input ->
              new StampExtension(
                  Downtime.CODEC.decode(input),
                  input.readLong(),
                  RestorePeriod.CODEC.decode(input),
                  HiddenPauseTracker.Report.CODEC.decode(input),
                  input.readLong(),
                  input.readLong(),
                  input.readBoolean(),
                  REPORTS_CODEC.decode(input)));
}
