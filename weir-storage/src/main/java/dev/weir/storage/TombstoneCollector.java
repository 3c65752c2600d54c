package dev.weir.storage;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.Rows;
import dev.weir.storage.index.Rows.Row;
import dev.weir.storage.log.CommitLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Drops the tombstones, expired versions and vector entries that a watermark has passed. It visits
 * only the keys in collection rows that are due. Event loop only; one step at a time.
 */
final class TombstoneCollector {
  /** What a key costs the scheduler: an index block, unless it is cached. */
  static final int BYTES_PER_KEY = 2048;

  private static final int MAX_ROWS_PER_STEP = 256;

  /** A partition's progress: no row before {@code rowKey} remains, and none is due before dueMs. */
  private record Cursor(byte[] rowKey, long dueMs) {}

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final ClientWrites clientWrites;
  private final Int2ObjectMap<Cursor> cursors = new Int2ObjectOpenHashMap<>();
  private long cursorGeneration;
  private int lastPartitionIndex = -1;
  private long lagMs;

  TombstoneCollector(
      StoreResources resources, KeyIndex index, CommitLog log, ClientWrites clientWrites) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.clientWrites = clientWrites;
  }

  private Cursor getCursor(int partitionIndex) {
    if (cursorGeneration != index.cache.getDurableGeneration()) {
      cursorGeneration = index.cache.getDurableGeneration();
      cursors.clear(); // A checkpoint may add rows anywhere.
    }
    return cursors.computeIfAbsent(
        partitionIndex,
        unused -> new Cursor(Rows.encodePrefix(Rows.COLLECTION_TIME, partitionIndex), 1));
  }

  /** Returns how far the last row that was processed lay behind its watermark, or 0 if idle. */
  long getLagMs() {
    return lagMs;
  }

  /** Processes due rows of the next partition that may have some; returns 0 if none does. */
  CompletableFuture<Long> runStep(long maxBytes) {
    int selectedIndex = -1;
    for (int partitionIndex : index.listPartitionIndexes()) {
      PartitionSummary summary = index.summaries.get(partitionIndex);
      if (summary.getKeyCount() > 0
          && getCursor(partitionIndex).dueMs() <= summary.getCollectionWatermarkMs()
          && (selectedIndex < 0
              || (selectedIndex <= lastPartitionIndex && partitionIndex > lastPartitionIndex))) {
        selectedIndex = partitionIndex;
      }
    }
    if (selectedIndex < 0) {
      lagMs = 0;
      return CompletableFuture.completedFuture(0L);
    }
    lastPartitionIndex = selectedIndex;
    return collectPartition(selectedIndex, Math.max(1, maxBytes / BYTES_PER_KEY));
  }

  private CompletableFuture<Long> collectPartition(int partitionIndex, long maxKeyCount) {
    byte[] firstRowKey = getCursor(partitionIndex).rowKey();
    long generation = cursorGeneration;
    return resources
        .backgroundReaders
        .call(
            () -> {
              var rows = new ArrayList<Row>();
              long[] keyCount = {0};
              resources.database.scanRows(
                  firstRowKey,
                  Rows.encodePrefix(Rows.COLLECTION_TIME, partitionIndex + 1),
                  row -> {
                    rows.add(row);
                    keyCount[0] += Rows.decodeKeyList(row.value()).size();
                    return keyCount[0] < maxKeyCount && rows.size() < MAX_ROWS_PER_STEP;
                  });
              return rows;
            })
        .thenCompose(rows -> collectRows(partitionIndex, firstRowKey, rows, generation));
  }

  private CompletableFuture<Long> collectRows(
      int partitionIndex, byte[] firstRowKey, List<Row> rows, long generation) {
    PartitionSummary summary = index.getOrCreateSummary(partitionIndex);
    var keys = new ArrayList<Key>();
    var dueRowKeys = new ArrayList<byte[]>();
    Cursor next = new Cursor(firstRowKey, Long.MAX_VALUE);
    for (Row row : rows) {
      long dueMs = Rows.getBucketEndMs(Rows.decodePosition(row.key()));
      if (dueMs > summary.getCollectionWatermarkMs()) {
        next = new Cursor(row.key(), dueMs);
        break;
      }
      next = new Cursor(Rows.getSuccessor(row.key()), dueMs);
      lagMs = summary.getCollectionWatermarkMs() - dueMs;
      if (!summary.isRowProcessed(row.key())) {
        keys.addAll(Rows.decodeKeyList(row.value()));
        dueRowKeys.add(row.key());
      }
    }
    Cursor nextCursor = next;
    List<PartitionKey> owners = KeyIndex.toPartitionKeys(partitionIndex, keys);
    return index
        .visitStates(owners, (i, state) -> collectKey(owners.get(i), state, summary))
        .thenApply(
            unused -> {
              dueRowKeys.forEach(summary::markRowProcessed);
              if (generation == index.cache.getDurableGeneration()) {
                cursors.put(partitionIndex, nextCursor);
              }
              return (keys.size() + 1L) * BYTES_PER_KEY;
            });
  }

  /** Logs the collection: without it, a replay would refuse a later write with a lower sequence. */
  private void collectKey(PartitionKey key, KeyState loadedState, PartitionSummary summary) {
    KeyState state = clientWrites.mergeLoggedWrites(key, loadedState);
    long watermarkMs = summary.getCollectionWatermarkMs();
    if (state.getCollectionTimeMs() < watermarkMs) {
      resources.records.appendPruning(log, key, Pruning.COLLECTION, watermarkMs);
    }
    if (state.getCollectionTimeMs() != Long.MAX_VALUE) {
      index.replaceState(key, state, state.collect(watermarkMs), true);
    }
  }
}
