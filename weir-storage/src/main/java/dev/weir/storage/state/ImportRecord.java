package dev.weir.storage.state;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.tree.HashTree;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.StoredRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The log record of a run from another store. Like a {@link RecordFormat#FIRST_DELTA}, it has only
 * keys that were in neither the cache nor the database. Its other entries are dead.
 *
 * @param segments the run's segments, with their durable lengths
 */
public record ImportRecord(StoredRun stored, List<SegmentTable.Segment> segments) {
  private static final Codec<List<SegmentTable.Segment>> SEGMENTS_CODEC =
      Codec.listOf(
          Codec.of(
              (segment, output) -> {
                ExpiryRange expiry = segment.expiry();
                output.writeInt(segment.id()).writeLong(segment.fileBytes());
                output.writeLong(expiry.minStampMs()).writeLong(expiry.maxStampMs());
                output.writeLong(expiry.lastExpiryMs()).writeLong(expiry.lastExpiryStampMs());
                output.writeLong(expiry.maxTtlMs());
              },
              input ->
                  new SegmentTable.Segment(
                      input.readInt(),
                      input.readLong(),
                      /* liveBytes= */ 0,
                      new ExpiryRange(
                          input.readLong(),
                          input.readLong(),
                          input.readLong(),
                          input.readLong(),
                          input.readLong(),
                          ExpiryRange.NO_UPTIME))));

  public static final Codec<ImportRecord> CODEC =
      Codec.of(
          (imported, output) -> {
            Wire.writeBytes(output, imported.stored.encode());
            SEGMENTS_CODEC.encode(imported.segments, output);
          },
          input ->
              new ImportRecord(
                  StoredRun.decode(Wire.readBytes(input)), SEGMENTS_CODEC.decode(input)));

  /** Blocks. */
  public List<KeyEntry> readLiveEntries(StoreResources resources) throws IOException {
    var entries = new ArrayList<KeyEntry>();
    var blocks = new BlockReader(resources.files, resources.format, BlockReader.READ_AHEAD_BYTES);
    for (var entry = new RunCursor(stored.run, KeyRange.ALL, blocks); entry.nextEntry(); ) {
      entries.add(new KeyEntry(entry.getKey(), entry.getMetadata()));
    }
    return entries;
  }

  /**
   * Adds the run, and keeps its segments while a replay includes the commit {@code logSequence}.
   */
  public void addRun(
      SegmentTable table, KeyIndex index, List<KeyEntry> liveEntries, long logSequence) {
    addRun(
        table,
        index,
        liveEntries,
        liveEntries.stream()
            .map(entry -> HashTree.computeTerms(entry.key(), entry.state()))
            .toList(),
        logSequence);
  }

  /** As above, with the {@code terms} of {@code liveEntries}, which any thread can compute. */
  public void addRun(
      SegmentTable table,
      KeyIndex index,
      List<KeyEntry> liveEntries,
      List<HashTree.KeyTerms> terms,
      long logSequence) {
    for (SegmentTable.Segment segment : segments) {
      table.extendSegment(segment);
      table.recordLogReference(segment.id(), logSequence);
    }
    index.addImportedRun(stored, liveEntries, terms);
  }

  public void listChanges(ChangeLog changeLog, List<KeyEntry> liveEntries) {
    for (KeyEntry entry : liveEntries) {
      changeLog.addChange(stored.scope.partitionIndex(), entry.key(), entry.state());
    }
  }
}
