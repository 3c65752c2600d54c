package dev.weir.cli.backup;

import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.version.Version;

/**
 * Computes the start time and stamp offset with which one file is restored. An outage, a rollback
 * or a forward step of the wall clocks lowers the cluster's offset. The manifest's offset would
 * then date a marker before its write, and the sequences that it replaced would pass for restarts.
 *
 * <p>Invariant: the result's offset exceeds none that the cluster reported during the file's export
 * by more than the clock skew. The result is the manifest's as long as that satisfies this.
 */
final class FileStart {
  private BackupSource source;
  private boolean hasReportedOffset;

  FileStart(PartitionFile file) {
    source = file.manifest().toSource(/* isFormat1= */ false);
  }

  /** {@code reported} describes the cluster at some time of the export. */
  void recordClocks(BackupSource reported) {
    long offsetMs = reported.stampOffsetMs();
    if (offsetMs == BackupSource.NO_OFFSET || source.stampOffsetMs() == BackupSource.NO_OFFSET) {
      return;
    }
    hasReportedOffset = true;
    if (offsetMs < source.stampOffsetMs() - Version.MAX_CLOCK_SKEW_MS) {
      long startStampMs = source.startedAtMs() + source.stampOffsetMs();
      source =
          source.withStart(Math.min(startStampMs - offsetMs, reported.startedAtMs()), offsetMs);
    }
  }

  /** The result has no offset if no reply had one. */
  BackupSource getSource() {
    return hasReportedOffset
        ? source
        : source.withStart(source.startedAtMs(), BackupSource.NO_OFFSET);
  }
}
