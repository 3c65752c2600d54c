package dev.weir.storage.index;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionSummary.Snapshot;
import dev.weir.storage.run.KeyZone;
import dev.weir.storage.run.RunTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Turns a frozen generation into one atomic update of the database. Writing the same checkpoint
 * again is harmless. One use, on the checkpoint thread.
 */
public final class CheckpointWriter {
  /** One key list is one unit of work for a scan. */
  private static final int MAX_KEYS_PER_ROW = 256;

  private static final byte[] EMPTY_STATE = KeyStateCodec.WITH_LOCATIONS.toBytes(KeyState.EMPTY);

  /** The content of a checkpoint. {@code partitions} includes each one with a dirty entry. */
  public record Checkpoint(
      Generation generation,
      List<Snapshot> partitions,
      Manifest manifest,
      List<RunTable.Change> runChanges,
      FlushedRuns flushed) {}

  private final IndexDatabase database;
  private final KeyFilters filters;
  private final Checkpoint checkpoint;
  private final Runnable pacer;

  /** The rows that sort after all state rows. */
  private final RowBatch laterRows = new RowBatch();

  /** The zones of the new runs, by partition. */
  private final Int2ObjectMap<List<KeyZone>> runZones = new Int2ObjectOpenHashMap<>();

  /** Cover the rows of the partition that is being written. */
  private List<KeyZone> zones = List.of();

  private int rowNumber;
  private List<Runnable> filterCompletions = List.of();

  /**
   * Prepares to write {@code checkpoint}.
   *
   * @param pacer called for each row; it may sleep
   */
  public CheckpointWriter(
      IndexDatabase database, KeyFilters filters, Checkpoint checkpoint, Runnable pacer) {
    this.filters = filters;
    this.database = database;
    this.checkpoint = checkpoint;
    this.pacer = pacer;
  }

  public void writeCheckpoint(Runnable beforeSync) throws IOException {
    database.openIfClosed();
    for (Snapshot partition : checkpoint.partitions()) {
      removeObsoleteRows(partition);
      if (partition.keyCount() > 0) {
        filters.growFilter(partition.partitionIndex(), pacer);
      }
    }
    laterRows.putEncoded(Rows.MANIFEST_KEY, checkpoint.manifest()::encode);
    laterRows.put(Rows.FORMAT_KEY, Rows.FORMAT_VALUE);
    database.ingestRows(this::writeRows, beforeSync);
    filterCompletions.forEach(Runnable::run);
  }

  private void removeObsoleteRows(Snapshot partition) throws IOException {
    int partitionIndex = partition.partitionIndex();
    for (long bucket : partition.deletedBuckets()) {
      deleteKeyLists(partitionIndex, bucket, list -> {});
    }
    var lists = new KeyLists(partitionIndex);
    for (long bucket : partition.rewrittenBuckets()) {
      var oldLists = new ArrayList<byte[]>();
      deleteKeyLists(partitionIndex, bucket, oldLists::add);
      var retainedKeys = new HashSet<Key>();
      for (byte[] oldList : oldLists) {
        for (Key key : Rows.decodeKeyList(oldList)) {
          KeyState state =
              database.readStates(List.of(new PartitionKey(partitionIndex, key))).get(0);
          if (state.versions().stream().anyMatch(v -> Rows.getBucket(v.timestampMs()) == bucket)
              && retainedKeys.add(key)) {
            lists.addKey(bucket, key);
          }
          pacer.run();
        }
      }
    }
    lists.finishRows();
  }

  private void deleteKeyLists(int partitionIndex, long bucket, Consumer<byte[]> consumer)
      throws IOException {
    database.scanRows(
        Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, bucket),
        Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, bucket + 1),
        row -> {
          laterRows.delete(row.key());
          consumer.accept(row.value());
          return true;
        });
  }

  private void writeRows(SstFileWriter writer) throws RocksDBException {
    var runRows = new RowBatch();
    for (RunTable.Change change : checkpoint.runChanges()) {
      byte[] rowKey = Rows.encodePrefix(Rows.RUN, change.partitionIndex(), change.runId());
      if (change.row() == null) {
        runRows.delete(rowKey);
      } else {
        runRows.put(rowKey, change.row());
        runZones
            .computeIfAbsent(change.partitionIndex(), unused -> new ArrayList<>())
            .addAll(change.zones());
      }
    }
    runRows.writeRows(writer, pacer);
    for (Snapshot partition : checkpoint.partitions()) {
      writeStates(partition, writer);
      byte[] summaryKey = Rows.encodePrefix(Rows.PARTITION, partition.partitionIndex());
      if (partition.keyCount() == 0 && partition.watermarkMs() == 0) {
        laterRows.delete(summaryKey);
      } else {
        laterRows.putEncoded(summaryKey, partition::encode);
      }
    }
    laterRows.writeRows(writer, pacer);
    filterCompletions = filters.writeChanges(writer, pacer);
  }

  private void writeStates(Snapshot partition, SstFileWriter writer) throws RocksDBException {
    int partitionIndex = partition.partitionIndex();
    var writeTimes = new KeyLists(partitionIndex);
    zones = List.of();
    var hashes = new LongArrayList(checkpoint.flushed().getKeyHashes(partitionIndex));
    hashes.addAll(checkpoint.generation().importedKeys.getHashes(partitionIndex));
    checkpoint
        .generation()
        .visitSorted(
            partitionIndex,
            flags -> (flags & Generation.FLUSHED) == 0,
            entry -> {
              pacer.run();
              byte[] key = Rows.encodeStateKey(partitionIndex, entry.key());
              if (Arrays.equals(entry.state(), EMPTY_STATE)) {
                writer.delete(key);
                return;
              }
              hashes.add(entry.key().getHash());
              zones = KeyFilter.coverKey(zones, entry.key());
              database.putRow(writer, key, entry.state());
              if ((entry.flags() & Generation.NEW_VERSION) != 0) {
                listEntry(entry, partition.firstListedBucket(), writeTimes);
              }
            });
    var addedZones = new ArrayList<>(zones);
    addedZones.addAll(runZones.getOrDefault(partitionIndex, List.of()));
    filters.addKeys(partitionIndex, partition.keyCount(), hashes, addedZones);
    writeTimes.finishRows();
  }

  private static void listEntry(Generation.Entry entry, long firstBucket, KeyLists writeTimes) {
    if (entry.bucketStartMs() != TimeTags.UNKNOWN_TIME) {
      writeTimes.addKeyFrom(firstBucket, entry.bucketStartMs(), entry.key());
      return;
    }
    for (Version version : Rows.decodeState(entry.state()).versions()) {
      writeTimes.addKeyFrom(firstBucket, version.timestampMs(), entry.key());
    }
  }

  /** Packs keys into write-time rows. */
  private final class KeyLists {
    private final int partitionIndex;
    private final Long2ObjectMap<List<Key>> keysByBucket = new Long2ObjectOpenHashMap<>();

    KeyLists(int partitionIndex) {
      this.partitionIndex = partitionIndex;
    }

    void addKeyFrom(long firstBucket, long timeMs, Key key) {
      if (Rows.getBucket(timeMs) >= firstBucket) {
        addKey(Rows.getBucket(timeMs), key);
      }
    }

    void addKey(long bucket, Key key) {
      List<Key> keys = keysByBucket.computeIfAbsent(bucket, unused -> new ArrayList<>());
      if (keys.isEmpty() || !keys.get(keys.size() - 1).equals(key)) {
        keys.add(key);
      }
      if (keys.size() == MAX_KEYS_PER_ROW) {
        putRow(bucket, keysByBucket.remove(bucket));
      }
    }

    void finishRows() {
      for (Long2ObjectMap.Entry<List<Key>> entry : keysByBucket.long2ObjectEntrySet()) {
        putRow(entry.getLongKey(), entry.getValue());
      }
    }

    private void putRow(long bucket, List<Key> keys) {
      long generation = checkpoint.manifest().generation();
      laterRows.putEncoded(
          Rows.encodeListKey(partitionIndex, bucket, generation, rowNumber++),
          output -> keys.forEach(key -> Key.CODEC.encode(key, output)));
    }
  }
}
