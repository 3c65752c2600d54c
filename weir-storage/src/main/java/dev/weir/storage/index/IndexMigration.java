package dev.weir.storage.index;

import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.Format1Settings;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts an index of format 1 in place, before the log is replayed. Format 1 ordered every state
 * row by its key's own hash, so the rows of tagged keys move. Each state gets its {@link
 * Format1Conversion}, and all summaries are computed again.
 *
 * <p>Invariant: each key has exactly one row at all times, because one atomic batch deletes its old
 * row and writes the new one. The format row comes last, so an interrupted migration is repeated.
 */
public final class IndexMigration {
  private static final Logger LOG = LoggerFactory.getLogger(IndexMigration.class);
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private final IndexDatabase database;
  private final long graceMs;
  private final int maxBatchBytes;
  private final Runnable beforeSync;
  private RowBatch batch = new RowBatch();

  IndexMigration(IndexDatabase database, long graceMs, int maxBatchBytes, Runnable beforeSync) {
    this.database = database;
    this.graceMs = graceMs;
    this.maxBatchBytes = maxBatchBytes;
    this.beforeSync = beforeSync;
  }

  /** Does nothing to an index that is empty or has the current format. */
  public static void migrateIndex(IndexDatabase database, Settings settings) throws IOException {
    if (isDue(database)) {
      new IndexMigration(database, Format1Settings.getGraceMs(settings), MAX_BATCH_BYTES, () -> {})
          .migrateIfDue();
    }
  }

  private static boolean isDue(IndexDatabase database) throws IOException {
    return database.readValue(Rows.FORMAT_KEY) == null
        && database.readValue(Rows.MANIFEST_KEY) != null;
  }

  void migrateIfDue() throws IOException {
    if (!isDue(database)) {
      return;
    }
    // Batches are ingested inside a scan, where reopening would deadlock.
    database.ensureWritable();
    Map<Integer, PartitionSummary> summaries = Manifest.loadSummaries(database);
    long remainingKeyCount =
        summaries.values().stream().mapToLong(PartitionSummary::getKeyCount).sum();
    try {
      for (Map.Entry<Integer, PartitionSummary> entry : summaries.entrySet()) {
        LOG.info("migrating the index to format 2: remainingKeyCount={}", remainingKeyCount);
        remainingKeyCount -= entry.getValue().getKeyCount();
        migratePartition(entry.getKey(), entry.getValue());
      }
      batch.put(Rows.FORMAT_KEY, Rows.FORMAT_VALUE);
      ingestBatch();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    LOG.info("migrated the index to format 2");
  }

  /** One scan reads one snapshot, so it does not meet the rows that it has moved. */
  private void migratePartition(int partitionIndex, PartitionSummary summary) throws IOException {
    var conversion = new Format1Conversion(summary.getWatermarkMs(), graceMs);
    summary.clearKeys();
    database.scanStates(
        partitionIndex,
        KeyRange.ALL,
        row -> {
          byte[] rowKey = row.key();
          KeyState state = conversion.convertState(Rows.decodeState(row.value()));
          Key key = Rows.decodeStateKey(rowKey);
          summary.updateKey(key, KeyState.EMPTY, state);
          if (Rows.decodePosition(rowKey) != key.getOrderHash()) {
            batch.delete(rowKey);
          }
          batch.put(
              Rows.encodeStateKey(partitionIndex, key),
              KeyStateCodec.WITH_LOCATIONS.toBytes(state));
          if (batch.getByteCount() >= maxBatchBytes) {
            ingestBatch();
          }
          return true;
        });
    batch.putEncoded(Rows.encodePrefix(Rows.PARTITION, partitionIndex), summary::encode);
  }

  private void ingestBatch() {
    try {
      database.ingestRows(writer -> batch.writeRows(writer, () -> {}), beforeSync);
      database.adjustCompactionRate();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batch = new RowBatch();
  }
}
