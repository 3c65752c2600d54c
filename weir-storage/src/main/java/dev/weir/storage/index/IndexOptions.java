package dev.weir.storage.index;

import dev.weir.core.runtime.ProcessShare;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

/** The RocksDB configuration of the index. Owns its native objects; close it after the database. */
final class IndexOptions implements AutoCloseable {
  static final int SYNC_BYTES = 1 << 20;

  /** Halves the index of history for 0.3 µs per write (journal/history-steady-state.md). */
  static final CompressionType COMPRESSION = CompressionType.LZ4_COMPRESSION;

  private static final int COMPACTION_TRIGGER_FILE_COUNT = 10;
  private static final long BASE_COMPACTION_BYTES_PER_SECOND = 16 << 20;
  private static final long RATE_REFILL_MICROS = 5_000;

  /** On a full disk, writes wait for the compaction: it runs at 256 MiB/s. */
  private static final int FULL_DISK_BACKLOG = 4;

  /** Deleted rows cost disk, Bloom filter memory and scan time until a full compaction. */
  private static final int MAX_SIZE_AMPLIFICATION_PERCENT = 50;

  private final LRUCache blockCache;
  private final BloomFilter filter;
  private final RateLimiter compactionLimiter;
  private final Options options;

  IndexOptions(long blockCacheBytes) throws IOException {
    loadNativeLibrary();
    // All databases of a process share these threads, which sleep in their rate limiters.
    Env.getDefault().incBackgroundThreadsIfNeeded(2 * ProcessShare.NODE_COUNT, Priority.LOW);
    blockCache = new LRUCache(blockCacheBytes, 2);
    filter = new BloomFilter(10);
    // Until the first adjustment, a pending compaction leaves the CPUs to the log's replay.
    compactionLimiter = new RateLimiter(BASE_COMPACTION_BYTES_PER_SECOND / 16, RATE_REFILL_MICROS);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(COMPACTION_TRIGGER_FILE_COUNT)
            .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
            .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
            .setNumLevels(20)
            .setMaxBackgroundJobs(3)
            .setMaxFileOpeningThreads(2)
            .setCompressionType(COMPRESSION)
            .setWriteBufferSize(1 << 20)
            .setAllowFAllocate(false)
            .setBytesPerSync(SYNC_BYTES)
            .setRateLimiter(compactionLimiter)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setAvoidUnnecessaryBlockingIO(true)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(blockCache)
                    .setFilterPolicy(filter)
                    .setIndexType(IndexType.kTwoLevelIndexSearch));
    try (var universal = new CompactionOptionsUniversal()) {
      options.setCompactionOptionsUniversal(
          universal
              .setSizeRatio(30)
              .setMinMergeWidth(4)
              .setMaxSizeAmplificationPercent(MAX_SIZE_AMPLIFICATION_PERCENT));
    }
  }

  /** The library's own loader leaves a 17 MB temporary file behind after every kill. */
  private static synchronized void loadNativeLibrary() throws IOException {
    Path temporaryDirectory = Files.createTempDirectory("weir-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
      RocksDB.loadLibrary();
    } finally {
      for (Path file : DurableFiles.listFiles(temporaryDirectory)) {
        Files.delete(file);
      }
      Files.delete(temporaryDirectory);
    }
  }

  Options getNativeOptions() {
    return options;
  }

  /**
   * Doubles the compaction rate for each sorted run beyond the number that triggers a compaction.
   */
  void adjustCompactionRate(long sortedRunCount) {
    long backlog = sortedRunCount - COMPACTION_TRIGGER_FILE_COUNT;
    if (options.disableAutoCompactions()) {
      backlog = Math.max(backlog, FULL_DISK_BACKLOG);
    }
    compactionLimiter.setBytesPerSecond(
        BASE_COMPACTION_BYTES_PER_SECOND << Math.max(0, Math.min(backlog, 8)));
  }

  long getCompactionBytesPerSecond() {
    return compactionLimiter.getBytesPerSecond();
  }

  @Override
  public void close() {
    options.close();
    compactionLimiter.close();
    filter.close();
    blockCache.close();
  }
}
