package dev.weir.storage.changes;

import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.store.ChangeBlock;
import dev.weir.core.store.ChangeBlockStore;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.StoreException;
import dev.weir.storage.io.IoExecutor;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the blocks of a {@link ChangeLog} on a thread of its own. No write waits for it.
 *
 * <p>Invariant: the files and the unwritten blocks are bounded. At either limit, and at a damaged
 * block, the log loses its oldest blocks.
 *
 * <p>Thread ownership: the event loop, and before that the thread that opens the store.
 */
public final class FileChangeStore implements ChangeBlockStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileChangeStore.class);

  /** The files take at most this fraction of the file system. */
  private static final int CAPACITY_DIVISOR = 32;

  /** The descriptions of the blocks take at most this fraction of the heap. */
  private static final int HEAP_DIVISOR = 16;

  private static final int HEAP_BYTES_PER_BLOCK = 200;

  /** A start verifies the last file. */
  private static final long MAX_FILE_BYTES = 4 << 20;

  /**
   * Written blocks that stay in memory, for the consumers that keep up. They hold about 80,000
   * entries, so a poll every 200 ms reads no file even during a bulk load.
   */
  private static final int CACHED_BLOCK_COUNT = 64;

  private static final int MAX_UNWRITTEN_BLOCK_COUNT = 256;

  private record SealedBlock(ChangeBlock block, LogPosition listedPosition, byte[] content) {}

  private final ChangeFiles files;
  private final IoExecutor thread;
  private final long maxDiskBytes;
  private final long maxBlockCount =
      ProcessShare.getHeapBytes() / HEAP_DIVISOR / HEAP_BYTES_PER_BLOCK;
  private final NavigableMap<Long, StoredBlock> storedBlocks = new TreeMap<>();
  private final NavigableMap<Long, SealedBlock> memoryBlocks = new TreeMap<>();

  /** The blocks last read from files. Consumers of different slots fall behind together. */
  private final Long2ObjectLinkedOpenHashMap<byte[]> readBlocks =
      new Long2ObjectLinkedOpenHashMap<>();

  private Supplier<LogPosition> listedPosition = () -> LogPosition.EMPTY;
  private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
  private long firstUnwrittenNumber;
  private long firstRetainedNumber;
  private long diskBytes;
  private boolean isStarted;
  private boolean hasWriteError;

  public FileChangeStore(Path directory, long capacityBytes, IoExecutor thread) {
    this.thread = thread;
    maxDiskBytes = capacityBytes / CAPACITY_DIVISOR;
    files = new ChangeFiles(directory, Math.min(MAX_FILE_BYTES, maxDiskBytes / 8));
  }

  /**
   * Loads the log, and discards it unless it reaches {@code replaySequence}, the first commit that
   * the store replays. Blocks.
   *
   * @param storedStampMs at least the stamp of every write in the checkpoint
   */
  public ChangeLog recoverLog(long replaySequence, long storedStampMs) throws IOException {
    List<StoredBlock> blocks = files.loadBlocks();
    if (!blocks.isEmpty()
        && blocks.get(blocks.size() - 1).listedPosition().offset() < replaySequence) {
      LOG.warn("discarding the change log, which ends before replaySequence={}", replaySequence);
      blocks = List.of();
    }
    files.retainBlocks(blocks);
    blocks.forEach(this::addStoredBlock);
    listedPosition = () -> new LogPosition(0, replaySequence);
    return new ChangeLog(
        this,
        new ChangeLog.Recovered(blocks.stream().map(StoredBlock::block).toList(), storedStampMs),
        new SecureRandom().nextLong(),
        ChangeFiles.BLOCK_BYTES,
        System::nanoTime);
  }

  /**
   * Returns the first commit whose changes the replay must list. A later process than the one that
   * wrote the last block may have reused sequences.
   */
  public long getFirstUnlistedSequence(long previousIncarnation) {
    LogPosition listed =
        storedBlocks.isEmpty()
            ? LogPosition.EMPTY
            : storedBlocks.lastEntry().getValue().listedPosition();
    return listed.incarnation() == previousIncarnation ? listed.offset() : 0;
  }

  /** Ends the replay. The log has the changes of all commits below {@code position}. */
  public void start(Supplier<LogPosition> position) {
    listedPosition = position;
    isStarted = true;
  }

  @Override
  public void appendBlock(ChangeBlock block, byte[] content) {
    var sealed = new SealedBlock(block, listedPosition.get(), content);
    memoryBlocks.put(block.number(), sealed);
    if (block.number() - firstUnwrittenNumber >= MAX_UNWRITTEN_BLOCK_COUNT) {
      removeBlocksBefore(firstUnwrittenNumber + 1);
    }
    if (isStarted) {
      startWriting();
    } else if (!hasWriteError) {
      try {
        addStoredBlock(writeBlock(sealed, /* startsFile= */ false));
      } catch (IOException e) {
        recordWriteError(e);
      }
    }
  }

  private StoredBlock writeBlock(SealedBlock sealed, boolean startsFile) throws IOException {
    return files.appendBlock(sealed.block, sealed.listedPosition, sealed.content, startsFile);
  }

  private void startWriting() {
    if (writing.isDone()) {
      writing =
          writeRemainingBlocks()
              .exceptionally(
                  failure -> {
                    recordWriteError(OperationException.unwrap(failure));
                    return null;
                  });
    }
  }

  private CompletableFuture<Void> writeRemainingBlocks() {
    SealedBlock sealed = memoryBlocks.get(firstUnwrittenNumber);
    if (sealed == null) {
      return CompletableFuture.completedFuture(null);
    }
    // A file with a trimmed block is closed, so that it can be deleted.
    boolean startsFile =
        storedBlocks.isEmpty()
            || storedBlocks.lastEntry().getValue().fileNumber() < firstRetainedNumber;
    return thread
        .call(() -> writeBlock(sealed, startsFile))
        .thenCompose(
            stored -> {
              addStoredBlock(stored);
              return writeRemainingBlocks();
            });
  }

  private void recordWriteError(Throwable cause) {
    if (!hasWriteError) {
      LOG.warn("cannot write the change log, and will retry: {}", cause.toString());
    }
    hasWriteError = true;
  }

  private void addStoredBlock(StoredBlock stored) {
    hasWriteError = false;
    storedBlocks.put(stored.block().number(), stored);
    diskBytes += stored.getDiskBytes();
    firstUnwrittenNumber = Math.max(firstUnwrittenNumber, stored.block().number() + 1);
    memoryBlocks.headMap(firstUnwrittenNumber - CACHED_BLOCK_COUNT).clear();
  }

  /** Makes the sealed blocks durable. It never fails: the next start would find the log short. */
  public CompletableFuture<Void> syncBlocks() {
    return writing.thenCompose(unused -> thread.run(files::syncLastFiles)).exceptionally(e -> null);
  }

  /** Repeats a failed write, and applies the limits to {@code log}. */
  public void runTick(ChangeLog log) {
    startWriting();
    long excessBytes = diskBytes - maxDiskBytes;
    long excessCount = storedBlocks.size() - maxBlockCount;
    long firstNumber = firstRetainedNumber;
    for (StoredBlock stored : storedBlocks.values()) {
      if (excessBytes <= 0 && excessCount <= 0) {
        break;
      }
      excessBytes -= stored.getDiskBytes();
      excessCount--;
      firstNumber = Math.max(firstNumber, stored.block().number() + 1);
    }
    removeBlocksBefore(firstNumber);
    log.trimBlocksBefore(firstNumber);
  }

  /** Keeps the last file, whose last record tells the next start where the log ends. */
  @Override
  public void removeBlocksBefore(long blockNumber) {
    firstRetainedNumber = Math.max(firstRetainedNumber, blockNumber);
    firstUnwrittenNumber = Math.max(firstUnwrittenNumber, firstRetainedNumber);
    memoryBlocks.headMap(firstRetainedNumber).clear();
    var firstRetained = storedBlocks.floorEntry(firstRetainedNumber);
    if (firstRetained == null) {
      return;
    }
    var removed = storedBlocks.headMap(firstRetained.getValue().fileNumber());
    for (StoredBlock stored : removed.values()) {
      diskBytes -= stored.getDiskBytes();
      if (stored.fileOffset() == 0) {
        thread
            .run(() -> files.deleteFiles(stored.fileNumber()))
            .exceptionally(
                failure -> {
                  LOG.warn("cannot delete a file of the change log: {}", failure.getMessage());
                  return null;
                });
      }
    }
    removed.clear();
  }

  @Override
  public CompletableFuture<byte[]> readBlock(ChangeBlock block) {
    SealedBlock sealed = memoryBlocks.get(block.number());
    if (sealed != null) {
      return CompletableFuture.completedFuture(sealed.content);
    }
    StoredBlock stored = storedBlocks.get(block.number());
    if (stored == null) {
      return CompletableFuture.failedFuture(
          new StoreException("the change log has dropped blockNumber=" + block.number()));
    }
    byte[] cached = readBlocks.getAndMoveToLast(block.number());
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return thread
        .call(() -> files.readContent(stored))
        .thenApply(
            content -> {
              readBlocks.putAndMoveToLast(block.number(), content);
              if (readBlocks.size() > CACHED_BLOCK_COUNT) {
                readBlocks.removeFirst();
              }
              return content;
            })
        .exceptionally(
            failure -> {
              Throwable cause = OperationException.unwrap(failure);
              if (cause instanceof ChangeFiles.DamagedBlockException) {
                LOG.warn("trimming the change log: {}", cause.getMessage());
                removeBlocksBefore(block.number() + 1);
              }
              throw new StoreException("cannot read the change log: " + cause);
            });
  }

  public long getDiskBytes() {
    return diskBytes;
  }

  /** The thread must have stopped. */
  @Override
  public void close() {
    files.close();
  }
}
