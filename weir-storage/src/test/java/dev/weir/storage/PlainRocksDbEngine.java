package dev.weir.storage;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.index.Rows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The alternative to the value log, for {@link StoreBenchmark} only: states with their values in
 * RocksDB, a lookup and a merge per write, and one synced WAL write per group commit. It keeps no
 * hash trees or write-time rows and expires nothing, which all favours it.
 * journal/storage-engine.md has the comparison.
 */
final class PlainRocksDbEngine implements BenchmarkEngine {
  /** How RocksDB lays the values out. */
  enum Layout {
    LEVELED,
    UNIVERSAL,
    BLOB_FILES
  }

  // The group commit of CommitLog.
  private static final long COMMIT_INTERVAL_NANOS = 2_000_000;
  private static final int FULL_COMMIT_BYTES = 128 << 10;

  private record Write(Key key, KeyState delta, Consumer<ApplyResult> callback) {}

  private final ThreadLoop loop;
  private final RocksDB database;
  private final WriteOptions syncedWrite;
  private final ExecutorService commitThread =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "commit"));
  private final ExecutorService readThread =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "read"));
  private List<Write> openCommit = new ArrayList<>();
  private long openCommitBytes;
  private long earliestCommitNanos = System.nanoTime();
  private boolean isCommitting;
  private boolean isTimerSet;
  private long syncCount;

  PlainRocksDbEngine(Path directory, Layout layout, ThreadLoop loop) throws RocksDBException {
    RocksDB.loadLibrary();
    this.loop = loop;
    syncedWrite = new WriteOptions().setSync(true);
    // The memtables and the block cache get the 640 MiB of the production store's caches.
    var options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(
                layout == Layout.UNIVERSAL ? CompactionStyle.UNIVERSAL : CompactionStyle.LEVEL)
            .setEnableBlobFiles(layout == Layout.BLOB_FILES)
            .setEnableBlobGarbageCollection(layout == Layout.BLOB_FILES)
            .setWriteBufferSize(192 << 20)
            .setMaxWriteBufferNumber(2)
            .setMaxBytesForLevelBase(768 << 20)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setRecycleLogFileNum(2)
            .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
            .setMaxBackgroundJobs(3)
            .setBytesPerSync(1 << 20)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(new LRUCache(256 << 20))
                    .setFilterPolicy(new BloomFilter(10)));
    database = RocksDB.open(options, directory.toString());
  }

  @Override
  public void applyWrite(Key key, KeyState delta, Consumer<ApplyResult> callback) {
    openCommit.add(new Write(key, delta, callback));
    openCommitBytes += delta.getValueBytes();
    startCommitIfDue();
  }

  private void startCommitIfDue() {
    if (isCommitting || openCommit.isEmpty()) {
      return;
    }
    long delayNanos = earliestCommitNanos - System.nanoTime();
    if (delayNanos > COMMIT_INTERVAL_NANOS / 4 && openCommitBytes < FULL_COMMIT_BYTES) {
      if (!isTimerSet) {
        isTimerSet = true;
        loop.schedule(
            delayNanos,
            () -> {
              isTimerSet = false;
              startCommitIfDue();
            });
      }
      return;
    }
    isCommitting = true;
    loop.execute(this::submitCommit); // The writes of this task join it.
  }

  private void submitCommit() {
    List<Write> writes = openCommit;
    openCommit = new ArrayList<>();
    openCommitBytes = 0;
    earliestCommitNanos = System.nanoTime() + COMMIT_INTERVAL_NANOS;
    CompletableFuture.supplyAsync(() -> commitWrites(writes), commitThread)
        .thenAcceptAsync(
            results -> {
              syncCount++;
              isCommitting = false;
              startCommitIfDue();
              for (int i = 0; i < writes.size(); i++) {
                writes.get(i).callback().accept(results.get(i));
              }
            },
            loop)
        .exceptionally(this::failLoop);
  }

  private Void failLoop(Throwable cause) {
    loop.fail(cause);
    return null;
  }

  private List<ApplyResult> commitWrites(List<Write> writes) {
    var results = new ArrayList<ApplyResult>(writes.size());
    var changedStates = new HashMap<Key, KeyState>();
    try (var batch = new WriteBatch()) {
      for (Write write : writes) {
        KeyState changed = changedStates.get(write.key());
        KeyState current = changed != null ? changed : loadState(write.key());
        WriteRule.Decision decision =
            WriteRule.decideWrite(current, write.delta(), Origin.CLIENT, 0);
        if (decision.loggedDelta() != null) {
          changedStates.put(write.key(), decision.state());
          batch.put(encodeKey(write.key()), KeyStateCodec.WITH_VALUES.toBytes(decision.state()));
        }
        results.add(decision.result());
      }
      database.write(syncedWrite, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
    return results;
  }

  private static byte[] encodeKey(Key key) {
    return Rows.encodeStateKey(BenchmarkEngine.getPartitionIndex(key), key);
  }

  private KeyState loadState(Key key) {
    try {
      byte[] value = database.get(encodeKey(key));
      return value == null ? KeyState.EMPTY : KeyStateCodec.WITH_VALUES.fromBytes(value);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void readState(Key key, Consumer<KeyState> callback) {
    CompletableFuture.supplyAsync(() -> loadState(key), readThread)
        .thenAcceptAsync(callback, loop)
        .exceptionally(this::failLoop);
  }

  @Override
  public Totals getTotals() {
    try {
      return new Totals(
          database.getLongProperty("rocksdb.estimate-num-keys"),
          syncCount,
          database.getLongProperty("rocksdb.total-sst-files-size")
              + database.getLongProperty("rocksdb.total-blob-file-size"));
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    try {
      for (ExecutorService thread : List.of(commitThread, readThread)) {
        thread.shutdown();
        thread.awaitTermination(1, TimeUnit.MINUTES);
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    database.close();
  }
}
