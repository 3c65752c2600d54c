package dev.weir.storage.run;

import dev.weir.core.store.ExpiryRange;
import dev.weir.core.version.Version;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.log.SegmentWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The two new segments of a {@link RunWriter}. Blocking; one thread at a time. */
public final class RunOutput {
  /** Keys outlive their values. */
  private static final ExpiryRange NO_EXPIRY =
      new ExpiryRange(0, 0, Version.NEVER_EXPIRES, Version.NEVER_EXPIRES, Version.NEVER_EXPIRES, 0);

  public final RunWriter writer;
  private final SegmentFiles files;
  private final RunTable table;
  private final SegmentWriter keySegment;
  private final SegmentWriter valueSegment;
  private ExpiryRange expiry = ExpiryRange.EMPTY;

  public RunOutput(SegmentFiles files, FrameFormat format, RunTable table) {
    this(files, format, table, () -> false);
  }

  /** While {@code isUrgent} holds, values are synced less often. */
  public RunOutput(
      SegmentFiles files, FrameFormat format, RunTable table, BooleanSupplier isUrgent) {
    this.files = files;
    this.table = table;
    keySegment = new SegmentWriter(files, format, table.allocateSegmentId());
    valueSegment = new SegmentWriter(files, format, table.allocateSegmentId(), isUrgent);
    writer = new RunWriter(keySegment, valueSegment);
  }

  /** The ranges must cover every value that is written. */
  public void addExpiry(ExpiryRange range) {
    expiry = expiry.merge(range);
  }

  public long getFileBytes() {
    return (long) keySegment.getFileBytes() + valueSegment.getFileBytes();
  }

  public long getSyncedBytes() {
    return (long) keySegment.getSyncedBytes() + valueSegment.getSyncedBytes();
  }

  public StoredRun finishRun(RunScope scope) throws IOException {
    return new StoredRun(new Run(table.allocateRunId(), writer.finishRun()), scope);
  }

  /** Makes the runs durable, and returns the segments that exist, with no live bytes yet. */
  public List<SegmentTable.Segment> finishSegments() throws IOException {
    writer.syncSegments();
    return Stream.of(
            new SegmentTable.Segment(
                keySegment.getSegmentId(), keySegment.getFileBytes(), 0, NO_EXPIRY),
            new SegmentTable.Segment(
                valueSegment.getSegmentId(), valueSegment.getFileBytes(), 0, expiry))
        .filter(segment -> segment.fileBytes() > 0)
        .toList();
  }

  public void deleteSegments() throws IOException {
    files.removeSegment(keySegment.getSegmentId(), false);
    files.removeSegment(valueSegment.getSegmentId(), false);
  }
}
