package dev.weir.storage.index;

import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.storage.io.CompletionQueue;
import dev.weir.storage.run.KeyZone;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunScan;
import dev.weir.storage.run.StoredRun;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Proves most new keys absent from the database without a lookup. Each partition has a filter that
 * checkpoints store, and that a scan rebuilds when it fills up. The keys of a partition without a
 * filter are looked up.
 *
 * <p>Invariant: a filter holds every key of its partition in the database and in runs, because a
 * checkpoint adds its keys before the cache may evict them. Only the checkpoint thread changes
 * filters, and only the event loop probes them and sets their expected sizes.
 */
public final class KeyFilters implements AutoCloseable {
  /** Within the budget, a partition grows almost fivefold between rebuilds. */
  private static final long MAX_BYTES_PER_KEY = 4;

  private static final long MIN_FILTER_BYTES = 1 << 10;
  private static final long MAX_FILTER_BYTES = 1 << 30;

  /** About 5% of the absent keys pass a filter that is this full. */
  private static final double MAX_FILL = 0.45;

  /** A filter that the budget keeps small is rebuilt only when that would clear this much. */
  private static final double MIN_FILL_GROWTH = 1.4;

  /** Spreads the images that replace stored hashes, which fall due together, over checkpoints. */
  private static final long MAX_OPTIONAL_IMAGE_BYTES = 16 << 20;

  private static final class Partition {
    final FilterRows rows;

    /** Null after a start, until it is loaded or rebuilt. */
    volatile @Nullable KeyFilter filter;

    volatile boolean needsRebuild;
    long keyCount;

    /** The size that a fill is about to reach; 0 once the partition has shrunk. */
    long expectedKeyCount;

    /** Whether the running checkpoint, or else the next, must write the filter's rows. */
    boolean isDirty;

    Partition(int partitionIndex) {
      rows = new FilterRows(partitionIndex);
    }

    long getPlannedKeyCount() {
      return Math.max(keyCount, expectedKeyCount);
    }
  }

  private record Rebuild(int partitionIndex, Partition partition, KeyFilter filter) {}

  private final IndexDatabase database;
  private final StoredStates storedStates;
  private final CompletionQueue mailbox;
  private final long budgetBytes;

  /** A partition without an entry has no key in the database. */
  private final Map<Integer, Partition> partitions = new ConcurrentHashMap<>();

  private final Map<Integer, Long> expectedKeyCounts = new ConcurrentHashMap<>();
  private long allocatedBytes;
  private long totalKeyCount;
  private @Nullable Rebuild rebuild;
  private byte[] nextRowKey = {};

  /** What the rebuild has yet to scan of the runs, which it does first. */
  private @Nullable KeyRange remainingRunKeys;

  public KeyFilters(StoredStates storedStates, CompletionQueue mailbox, long budgetBytes) {
    this.storedStates = storedStates;
    this.database = storedStates.database();
    this.mailbox = mailbox;
    this.budgetBytes = budgetBytes;
  }

  /** Returns about the most that one checkpoint writes of the filters' words. */
  public static long estimateImageBytes(long keyCount) {
    return Math.min(MAX_OPTIONAL_IMAGE_BYTES, MAX_BYTES_PER_KEY * keyCount);
  }

  /** Declares, before any other call, that the database holds keys of this partition. */
  public void addStoredPartition(int partitionIndex, long keyCount) {
    var partition = new Partition(partitionIndex);
    partition.needsRebuild = true;
    setKeyCount(partition, keyCount);
    partitions.put(partitionIndex, partition);
  }

  /**
   * Loads the stored filters, before the first checkpoint. After a failure, scans rebuild the rest.
   */
  public void loadFilters() throws IOException {
    for (Partition partition : partitions.values()) {
      KeyFilter filter =
          partition.rows.loadFilter(
              database, Math.max(MIN_FILTER_BYTES, budgetBytes - allocatedBytes));
      if (filter != null) {
        allocatedBytes += filter.getByteCount();
        partition.filter = filter;
        partition.needsRebuild = false;
      }
    }
  }

  private void setKeyCount(Partition partition, long keyCount) {
    totalKeyCount += keyCount - partition.keyCount;
    partition.expectedKeyCount = keyCount < partition.keyCount ? 0 : partition.expectedKeyCount;
    partition.keyCount = keyCount;
  }

  /** Returns false only if the database lacks {@code key}. Event loop only. */
  public boolean mayContain(PartitionKey key) {
    Partition partition = partitions.get(key.partitionIndex());
    if (partition == null) {
      return false;
    }
    KeyFilter filter = partition.filter;
    return filter == null || filter.mayContain(key.key());
  }

  public boolean needsRebuild() {
    return partitions.values().stream().anyMatch(partition -> partition.needsRebuild);
  }

  private KeyFilter createFilter(Partition partition, long replacedBytes) {
    long keyCount = partition.getPlannedKeyCount();
    double share = (double) keyCount / Math.max(1, totalKeyCount - partition.keyCount + keyCount);
    long byteCount =
        Math.min(
            Math.min(MAX_BYTES_PER_KEY * keyCount, (long) (share * budgetBytes)),
            Math.min(MAX_FILTER_BYTES, budgetBytes - allocatedBytes + replacedBytes));
    var filter = new KeyFilter((int) (Math.max(MIN_FILTER_BYTES, byteCount) / Long.BYTES));
    allocatedBytes += filter.getByteCount();
    return filter;
  }

  /** Sizes the partition's filter for {@code keyCount} keys from the next checkpoint on. */
  public void setExpectedKeyCount(int partitionIndex, long keyCount) {
    expectedKeyCounts.put(partitionIndex, keyCount);
  }

  /**
   * Replaces a filter that is too small for the expected keys, before a checkpoint adds them. That
   * scan is short, because most of them are still missing.
   */
  void growFilter(int partitionIndex, Runnable pacer) throws IOException {
    Long expectedKeyCount = rebuild == null ? expectedKeyCounts.remove(partitionIndex) : null;
    if (expectedKeyCount == null) {
      return;
    }
    Partition partition = partitions.computeIfAbsent(partitionIndex, Partition::new);
    if (partition.filter == null || expectedKeyCount > 2 * partition.keyCount) {
      partition.expectedKeyCount = expectedKeyCount;
      partition.needsRebuild = true;
      try {
        scanKeys(startRebuild(partitionIndex, partition), Long.MAX_VALUE, pacer);
      } catch (LostEntriesException e) {
        storedStates.runs().reportLoss(e); // The rebuild continues once that is in a checkpoint.
      }
    }
  }

  /** Adds the keys that a checkpoint writes to a partition, which then has {@code keyCount}. */
  void addKeys(int partitionIndex, long keyCount, LongList hashes, List<KeyZone> zones) {
    Partition partition = partitions.get(partitionIndex);
    if (partition == null && keyCount == 0) {
      return;
    }
    if (partition == null) {
      partition = new Partition(partitionIndex);
      setKeyCount(partition, keyCount);
      partition.filter = createFilter(partition, 0);
      partitions.put(partitionIndex, partition);
    }
    setKeyCount(partition, keyCount);
    partition.isDirty = true;
    if (rebuild != null && rebuild.partitionIndex() == partitionIndex) {
      hashes.forEach(rebuild.filter()::addHash);
      rebuild.filter().addZones(zones);
    }
    KeyFilter filter = partition.filter;
    if (filter != null) {
      // Tagged keys reach the filter in random order. In one loop, their cache misses overlap.
      for (int i = 0; i < hashes.size(); i++) {
        if (filter.addHash(hashes.getLong(i))) {
          partition.rows.addHash(hashes.getLong(i));
        }
      }
      filter.addZones(zones);
      // Rebuilding an emptied partition's filter returns its memory to the budget.
      partition.needsRebuild |=
          (filter.getFill() > MAX_FILL
                  && filter.getSetBitCount() > MIN_FILL_GROWTH * filter.initialBitCount)
              || filter.getByteCount()
                  > MIN_FILTER_BYTES + 4 * MAX_BYTES_PER_KEY * partition.getPlannedKeyCount();
    }
  }

  /**
   * Writes the filters' changes to a checkpoint file, after its additions.
   *
   * @return what to run once that file is durable
   */
  List<Runnable> writeChanges(SstFileWriter writer, Runnable pacer) throws RocksDBException {
    var completions = new ArrayList<Runnable>();
    long imageBytes = 0;
    for (Partition partition : new TreeMap<>(partitions).values()) {
      if (partition.isDirty) {
        KeyFilter filter = partition.keyCount == 0 ? null : partition.filter;
        if (filter != null
            && imageBytes < MAX_OPTIONAL_IMAGE_BYTES
            && partition.rows.hasMoreHashesThanWords(filter)) {
          imageBytes += filter.getByteCount();
          partition.rows.invalidateRows();
        }
        completions.add(partition.rows.writeChanges(writer, filter, pacer));
        completions.add(() -> partition.isDirty = false);
      }
    }
    return completions;
  }

  /**
   * Scans up to {@code maxKeyCount} keys into the filters that need a rebuild.
   *
   * @param pacer called for each key; it may sleep
   * @return the number of keys scanned
   */
  public long runRebuildStep(long maxKeyCount, Runnable pacer) throws IOException {
    long keyCount = 0;
    while (keyCount < maxKeyCount) {
      Rebuild current = rebuild != null ? rebuild : startNextRebuild();
      if (current == null) {
        break;
      }
      try {
        keyCount += scanKeys(current, maxKeyCount - keyCount, pacer);
      } catch (LostEntriesException e) {
        storedStates.runs().reportLoss(e);
        throw e;
      }
    }
    return keyCount;
  }

  /** Reads the runs as the last checkpoint has them, which is how a restart would find them. */
  private long scanRunKeys(Rebuild current, KeyRange range, long maxKeyCount, Runnable pacer)
      throws IOException {
    List<StoredRun> runs =
        storedStates.loadRuns(current.partitionIndex(), current.partitionIndex() + 1);
    runs.removeIf(StoredRun::isRetired);
    runs.forEach(stored -> current.filter().addZones(stored.getLayout().zones()));
    RunScan scan = storedStates.runs().openSequentialScan(runs, range);
    long keyCount = 0;
    for (RunCursor entry; (entry = scan.nextEntry()) != null; ) {
      current.filter().addHash(entry.getKey().getHash());
      pacer.run();
      if (++keyCount == maxKeyCount) {
        remainingRunKeys = range.startAfter(entry.getKey());
        return keyCount;
      }
    }
    remainingRunKeys = null;
    return keyCount;
  }

  private long scanKeys(Rebuild current, long maxKeyCount, Runnable pacer) throws IOException {
    long[] keyCount = {
      remainingRunKeys == null ? 0 : scanRunKeys(current, remainingRunKeys, maxKeyCount, pacer)
    };
    if (keyCount[0] == maxKeyCount) {
      return maxKeyCount;
    }
    database.scanLazily(
        nextRowKey,
        Rows.encodePrefix(Rows.STATE, current.partitionIndex() + 1),
        row -> {
          Key key = Rows.decodeStateKey(row.key());
          current.filter().addHash(key.getHash());
          current.filter().addZones(KeyFilter.coverKey(List.of(), key));
          pacer.run();
          if (++keyCount[0] < maxKeyCount) {
            return true;
          }
          nextRowKey = Rows.getSuccessor(row.key());
          return false;
        });
    if (keyCount[0] < maxKeyCount) {
      Partition partition = current.partition();
      KeyFilter replaced = partition.filter;
      partition.filter = current.filter();
      current.filter().initialBitCount = current.filter().getSetBitCount();
      partition.rows.invalidateRows();
      partition.isDirty = true;
      partition.needsRebuild = false;
      rebuild = null;
      if (replaced != null) {
        allocatedBytes -= replaced.getByteCount();
        mailbox.post(replaced::release); // The event loop may be probing it now.
      }
    }
    return keyCount[0];
  }

  private @Nullable Rebuild startNextRebuild() {
    for (Map.Entry<Integer, Partition> entry : partitions.entrySet()) {
      if (entry.getValue().needsRebuild) {
        return startRebuild(entry.getKey(), entry.getValue());
      }
    }
    return null;
  }

  private Rebuild startRebuild(int partitionIndex, Partition partition) {
    KeyFilter old = partition.filter;
    KeyFilter filter = createFilter(partition, old == null ? 0 : old.getByteCount());
    rebuild = new Rebuild(partitionIndex, partition, filter);
    nextRowKey = Rows.encodePrefix(Rows.STATE, partitionIndex);
    remainingRunKeys = KeyRange.ALL;
    return rebuild;
  }

  /** Frees the filters, after both threads have stopped. */
  @Override
  public void close() {
    for (Partition partition : partitions.values()) {
      KeyFilter filter = partition.filter;
      partition.filter = null;
      if (filter != null) {
        filter.release();
      }
    }
    if (rebuild != null) {
      rebuild.filter().release();
      rebuild = null;
    }
  }
}
