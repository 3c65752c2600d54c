package dev.weir.storage.index;

import dev.weir.core.store.KeyRange;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.Rows.LazyRow;
import dev.weir.storage.index.Rows.Row;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.io.ReadErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The RocksDB database behind the cache. It has no WAL and no memtable traffic: each checkpoint is
 * one sorted file, ingested atomically. Blocking and thread-safe.
 */
public final class IndexDatabase implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexDatabase.class);
  private static final Pattern MISSING_TABLE = Pattern.compile("/([0-9]+\\.sst): ");
  private static final Pattern FAILED_READ =
      Pattern.compile("While pread offset ([0-9]+) len ([0-9]+): (.+?\\.sst): ");

  private static final int ROW_BUFFER_BYTES = 4096;

  /**
   * The database failed a checksum or has a bad sector. Unlike other I/O errors, a retry cannot
   * help.
   */
  public static final class CorruptIndexException extends IOException {
    private static final long serialVersionUID = 1L;

    CorruptIndexException(Path directory, Throwable cause) {
      super(
          "the index in %s is corrupt or unreadable (%s); if another start fails too, start the node with an empty data directory, and it refills from its replicas"
              .formatted(directory, cause.getMessage()),
          cause);
    }
  }

  /**
   * The index's space.
   *
   * @param compactionBytes what a compaction of the whole index needs beyond its output so far
   */
  public record DiskUsage(long fileBytes, long compactionBytes) {}

  /** Fills a checkpoint file, in ascending order of row keys. */
  interface RowSource {
    void writeRows(SstFileWriter writer) throws RocksDBException;
  }

  private interface Operation<T> {
    T run(RocksDB database) throws RocksDBException;
  }

  private record IteratorRow(RocksIterator iterator) implements LazyRow {
    @Override
    public byte[] key() {
      return iterator.key();
    }

    @Override
    public byte[] value() {
      return iterator.value();
    }
  }

  private final Path directory;
  private final IndexOptions options;
  private final ReadErrors readErrors;

  /** The write lock guards closing, after which a native call would crash the process. */
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  private @Nullable RocksDB database;
  private boolean isClosed;

  // Checkpoint thread only.
  private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(ROW_BUFFER_BYTES);
  private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(ROW_BUFFER_BYTES);
  private boolean needsReopening;
  private final AtomicLong ingestedBytes = new AtomicLong();

  public IndexDatabase(Path directory, long blockCacheBytes, ReadErrors readErrors)
      throws IOException {
    DurableFiles.createDirectories(directory);
    this.directory = directory;
    this.readErrors = readErrors;
    options = new IndexOptions(blockCacheBytes);
    reopen();
  }

  /** Tries again if the last attempt to reopen the database failed. Checkpoint thread only. */
  void openIfClosed() throws IOException {
    if (database == null) {
      reopen();
    }
  }

  /** Reopens the database if it is read-only or has failed, which waits for all scans to end. */
  void ensureWritable() throws IOException {
    if (needsReopening) {
      reopen();
      if (needsReopening) {
        throw new IOException("the index in " + directory + " is read-only");
      }
    }
  }

  /** Opens the database anew, which clears the error state that a failed write leaves. */
  private void reopen() throws IOException {
    cancelCompactions();
    lock.writeLock().lock();
    try {
      closeDatabase();
      if (!isClosed) {
        database = openDatabase();
        Files.deleteIfExists(getIngestionLink());
        needsReopening = false;
      }
    } catch (RocksDBException e) {
      openForReading(translateException(e));
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Opening for writing creates files, and reads must not depend on free space. */
  private void openForReading(IOException failure) throws IOException {
    if (failure instanceof CorruptIndexException) {
      throw failure;
    }
    needsReopening = true;
    for (Path file : DurableFiles.listFiles(directory)) {
      if (file.getFileName().toString().startsWith("MANIFEST")) {
        try (FileChannel channel = FileChannel.open(file)) {
          channel.force(true); // A killed process may have left an unsynced record.
        }
      }
    }
    try {
      database = RocksDB.openReadOnly(options.getNativeOptions(), directory.toString());
    } catch (RocksDBException e) {
      failure.addSuppressed(e);
      throw failure;
    }
    LOG.warn("the index is read-only until the next checkpoint: {}", failure.getMessage());
  }

  /** Ends {@link #compactRuns}, which holds the read lock. The database must be closed next. */
  public void cancelCompactions() {
    lock.readLock().lock();
    try {
      if (database != null) {
        database.cancelAllBackgroundWork(false);
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  /**
   * A failed ingestion deletes its table file, although a {@code MANIFEST} record whose sync failed
   * may name it. The file is then linked again; RocksDB refuses it unless its unique id matches.
   */
  private RocksDB openDatabase() throws RocksDBException, IOException {
    try {
      return RocksDB.open(options.getNativeOptions(), directory.toString());
    } catch (RocksDBException e) {
      Matcher table = MISSING_TABLE.matcher(String.valueOf(e.getMessage()));
      if (!Files.exists(getIngestionLink())
          || !table.find()
          || Files.exists(directory.resolve(table.group(1)))) {
        throw e;
      }
      DurableFiles.syncNewEntry(
          Files.createLink(directory.resolve(table.group(1)), getIngestionLink()));
      return RocksDB.open(options.getNativeOptions(), directory.toString());
    }
  }

  private Path getCheckpointFile() {
    return directory.resolveSibling("checkpoint.sst");
  }

  /** Returns a second name of the checkpoint file, from its ingestion until that succeeds. */
  private Path getIngestionLink() {
    return directory.resolve("ingesting");
  }

  private void closeDatabase() {
    if (database != null) {
      database.close();
      database = null;
    }
  }

  IOException translateException(RocksDBException cause) throws IOException {
    return (cause.getStatus() != null && cause.getStatus().getCode() == Status.Code.Corruption)
            || isBadSector(cause)
        ? new CorruptIndexException(directory, cause)
        : new IOException("index I/O failed in " + directory + ": " + cause.getMessage(), cause);
  }

  /** Repeats the read that {@code cause} names, if it names one. */
  private boolean isBadSector(RocksDBException cause) throws IOException {
    Matcher read = FAILED_READ.matcher(String.valueOf(cause.getMessage()));
    if (!read.find()) {
      return false;
    }
    long offset = Long.parseLong(read.group(1));
    int byteCount = Integer.parseInt(read.group(2));
    Path file = Path.of(read.group(3));
    try (FileChannel channel = FileChannel.open(file)) {
      return !readErrors.tryRead(
              file,
              offset,
              () -> Channels.newInputStream(channel.position(offset)).readNBytes(byteCount))
          && !readErrors.isBuffered();
    }
  }

  private <T> T runOperation(Operation<T> operation) throws IOException {
    lock.readLock().lock();
    try {
      if (database == null) {
        throw new IOException("the index in " + directory + " is closed");
      }
      return operation.run(database);
    } catch (RocksDBException e) {
      throw translateException(e);
    } finally {
      lock.readLock().unlock();
    }
  }

  /**
   * Returns the stored states of {@code keys} up to the {@link MetadataLimit}. That of an absent
   * key is empty.
   */
  public List<KeyState> readStates(List<PartitionKey> keys) throws IOException {
    var limit = new MetadataLimit();
    var states = new ArrayList<KeyState>(keys.size());
    // Not multiGetAsList: it is faster, but reports a key in a corrupt block as absent.
    for (PartitionKey key : keys) {
      byte[] value = readValue(Rows.encodeStateKey(key.partitionIndex(), key.key()));
      KeyState state = value == null ? KeyState.EMPTY : Rows.decodeState(value);
      states.add(state);
      limit.addState(state);
      if (limit.isReached()) {
        break;
      }
    }
    return states;
  }

  /** Estimates the file bytes of the state rows of {@code range}, deleted ones included. */
  long estimateStateBytes(int partitionIndex, KeyRange range) throws IOException {
    byte[] firstKey = Rows.encodeStateBound(partitionIndex, range.lower());
    byte[] endKey = Rows.encodeStateBound(partitionIndex, range.upper());
    if (Arrays.compareUnsigned(firstKey, endKey) >= 0) {
      return 0;
    }
    try (var lowerBound = new Slice(firstKey);
        var upperBound = new Slice(endKey)) {
      List<Range> ranges = List.of(new Range(lowerBound, upperBound));
      return runOperation(
          db -> db.getApproximateSizes(ranges, SizeApproximationFlag.INCLUDE_FILES)[0]);
    }
  }

  byte @Nullable [] readValue(byte[] rowKey) throws IOException {
    return runOperation(db -> db.get(rowKey));
  }

  /** Passes the rows in {@code [firstKey, endKey)} to {@code visitor} until it returns false. */
  public void scanRows(byte[] firstKey, byte[] endKey, Predicate<Row> visitor) throws IOException {
    scanLazily(firstKey, endKey, row -> visitor.test(new Row(row.key(), row.value())));
  }

  /** As {@link #scanRows}, for a visitor that seldom needs both the key and the value. */
  public void scanLazily(byte[] firstKey, byte[] endKey, Predicate<LazyRow> visitor)
      throws IOException {
    scanInDirection(firstKey, endKey, false, 0, visitor);
  }

  /** As {@link #scanLazily}, over the state rows of {@code range} in its scan order. */
  public void scanStates(int partitionIndex, KeyRange range, Predicate<LazyRow> visitor)
      throws IOException {
    tryScanStates(partitionIndex, range, 0, visitor);
  }

  /**
   * As {@link #scanStates}, but stops and returns false after {@code maxSkipCount} consecutive
   * entries of deleted or overwritten rows. 0 means no limit.
   */
  boolean tryScanStates(
      int partitionIndex, KeyRange range, long maxSkipCount, Predicate<LazyRow> visitor)
      throws IOException {
    return scanInDirection(
        Rows.encodeStateBound(partitionIndex, range.lower()),
        Rows.encodeStateBound(partitionIndex, range.upper()),
        range.isReversed(),
        maxSkipCount,
        visitor);
  }

  private boolean scanInDirection(
      byte[] firstKey,
      byte[] endKey,
      boolean isReversed,
      long maxSkipCount,
      Predicate<LazyRow> visitor)
      throws IOException {
    if (Arrays.compareUnsigned(firstKey, endKey) >= 0) {
      return true;
    }
    return runOperation(
        db -> {
          try (var lowerBound = new Slice(firstKey);
              var upperBound = new Slice(endKey);
              var readOptions = new ReadOptions();
              RocksIterator rows =
                  db.newIterator(
                      readOptions
                          .setIterateLowerBound(lowerBound)
                          .setIterateUpperBound(upperBound)
                          .setMaxSkippableInternalKeys(maxSkipCount)
                          .setFillCache(false))) {
            var row = new IteratorRow(rows);
            if (isReversed) {
              rows.seekToLast();
            } else {
              rows.seekToFirst();
            }
            Runnable advance = isReversed ? rows::prev : rows::next;
            while (rows.isValid() && visitor.test(row)) {
              advance.run();
            }
            return checkScanStatus(rows);
          }
        });
  }

  /** Returns false if the scan reached its skip limit. */
  private static boolean checkScanStatus(RocksIterator rows) throws RocksDBException {
    try {
      rows.status();
      return true;
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return false;
      }
      throw e;
    }
  }

  /** Adds a row to a checkpoint file. Direct buffers save the JNI call two allocations. */
  void putRow(SstFileWriter writer, byte[] key, byte[] value) throws RocksDBException {
    if (Math.max(key.length, value.length) <= ROW_BUFFER_BYTES) {
      writer.put(keyBuffer.clear().put(key).flip(), valueBuffer.clear().put(value).flip());
    } else {
      writer.put(key, value);
    }
  }

  /** Atomically and durably applies the rows of {@code source}. One thread at a time. */
  void ingestRows(RowSource source, Runnable beforeSync) throws IOException {
    Path file = getCheckpointFile();
    // A crash can leave this name as a hard link to a file that the database uses.
    Files.deleteIfExists(file);
    try (var environment = new EnvOptions();
        var writer =
            new SstFileWriter(
                environment.setBytesPerSync(IndexOptions.SYNC_BYTES), options.getNativeOptions())) {
      writer.open(file.toString());
      source.writeRows(writer);
      beforeSync.run();
      writer.finish();
    } catch (RocksDBException e) {
      Files.deleteIfExists(file); // The log may need its space.
      throw translateException(e);
    }
    // Only now that the disk accepts writes: until then, the old instance serves reads.
    ensureWritable();
    needsReopening = true;
    long fileBytes = Files.size(file);
    // RocksDB syncs this directory before it writes the MANIFEST record.
    Files.createLink(getIngestionLink(), file);
    try (var ingestion = new IngestExternalFileOptions()) {
      ingestion.setMoveFiles(true).setWriteGlobalSeqno(false);
      runOperation(
          db -> {
            db.ingestExternalFile(List.of(file.toString()), ingestion);
            return true;
          });
    }
    ingestedBytes.addAndGet(fileBytes);
    Files.delete(getIngestionLink());
    needsReopening = false;
  }

  /** Returns what the checkpoint that follows {@code earlierIngestedBytes} has written so far. */
  public long measureCheckpointBytes(long earlierIngestedBytes) {
    // In the order in which the file passes through them.
    return LongStream.of(
            getCheckpointFile().toFile().length(),
            getIngestionLink().toFile().length(),
            getIngestedBytes() - earlierIngestedBytes)
        .reduce(0, Math::max);
  }

  /** Returns the size of all files that this object has ingested. */
  public long getIngestedBytes() {
    return ingestedBytes.get();
  }

  /** Switches RocksDB's own compactions, and aborts a running one. Checkpoint thread only. */
  public void setAutomaticCompaction(boolean isEnabled) throws IOException {
    options.getNativeOptions().setDisableAutoCompactions(!isEnabled);
    reopen();
  }

  public SortedRuns selectNewestRuns(long maxBytes) throws IOException {
    return runOperation(db -> SortedRuns.selectNewest(db.getColumnFamilyMetaData(), maxBytes));
  }

  /** Merges {@code runs} into one, which takes at most their size in free space. */
  public void compactRuns(SortedRuns runs) throws IOException {
    if (runs.newerBytes() == 0) {
      return;
    }
    try (var compaction = new CompactionOptions()) {
      compaction.setCompression(IndexOptions.COMPRESSION);
      if (runs.outputLevel() > 0) {
        compaction.setOutputFileSizeLimit(options.getNativeOptions().targetFileSizeBase());
      }
      runOperation(
          db -> db.compactFiles(compaction, runs.fileNames(), runs.outputLevel(), 0, null));
    }
  }

  /** Adapts the compaction rate to the backlog. */
  public void adjustCompactionRate() throws IOException {
    options.adjustCompactionRate(
        runOperation(db -> SortedRuns.countRuns(db.getColumnFamilyMetaData())));
  }

  long getCompactionBytesPerSecond() {
    return options.getCompactionBytesPerSecond();
  }

  public DiskUsage measureUsage() throws IOException {
    long liveBytes = runOperation(db -> db.getLongProperty("rocksdb.live-sst-files-size"));
    // File.length is 0 for a file that a compaction has just deleted.
    long fileBytes =
        DurableFiles.listFiles(directory).stream().mapToLong(file -> file.toFile().length()).sum();
    return new DiskUsage(fileBytes, Math.max(0, liveBytes - Math.max(0, fileBytes - liveBytes)));
  }

  /** Throws {@link IllegalStateException} if the next start would lack a table of the index. */
  public void verifyTablesExist() throws IOException {
    for (Path table : listLiveTables()) {
      // A compaction can delete a table after the first listing.
      if (Files.notExists(table) && listLiveTables().contains(table)) {
        throw new IllegalStateException(
            table + " was deleted while the node ran; start the node with an empty data directory");
      }
    }
  }

  private List<Path> listLiveTables() throws IOException {
    return runOperation(RocksDB::getLiveFilesMetaData).stream()
        .map(table -> Path.of(table.path(), table.fileName()))
        .toList();
  }

  @Override
  public void close() {
    cancelCompactions();
    lock.writeLock().lock();
    try {
      isClosed = true;
      closeDatabase();
      options.close();
    } finally {
      lock.writeLock().unlock();
    }
  }
}
