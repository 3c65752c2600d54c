package dev.weir.storage.state;

import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.ProcessShare;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.storage.changes.FileChangeStore;
import dev.weir.storage.index.IndexDatabase;
import dev.weir.storage.index.KeyFilters;
import dev.weir.storage.index.StateEncoder;
import dev.weir.storage.index.StoredStates;
import dev.weir.storage.io.CompletionQueue;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DiskReadQueue;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.io.ThreadClass;
import dev.weir.storage.log.CommitWriter;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.PageCache;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentFiles.ChannelOpener;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.run.BlockCache;
import dev.weir.storage.run.BlockCodec;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunReader;
import dev.weir.storage.run.RunTable;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The files, threads and buffers of one store. Each kind of I/O has threads of its own, so that no
 * background read or write queues ahead of a commit, a write's lookup or a client's read.
 */
public final class StoreResources implements AutoCloseable {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Smaller disks get smaller segments, so that the reserved tenth holds 16 of them. */
  private static final int MIN_SEGMENTS_PER_DISK = 160;

  private static final int MIN_SEGMENT_BYTES = 64 << 10;
  private static final double MIN_DUE_FRACTION = 0.8;

  /** RocksDB's native library is unpacked to a temporary directory, which may share the disk. */
  private static final long NATIVE_LIBRARY_BYTES = 20 << 20;

  public final Path directory;
  public final Settings settings;
  public final ValueBudget valueBudget = new ValueBudget(ProcessShare.getHeapBytes());
  public final EventLoop loop;
  public final KeyErrors errors;
  public final DiskFaults faults;
  public final CompletionQueue mailbox;

  /** Carries the completions that no client waits for. Each is a task of its own. */
  public final CompletionQueue backgroundMailbox;

  final StateEncoder stateEncoder = new StateEncoder();
  public final RecordFormat records;
  public final LogDictionaries dictionaries;

  /** Blocks. */
  public final LogDictionaries.Source diskDictionaries;

  public final SegmentFiles files;
  public final ReserveFile reserve;
  public final long reservedBytes;

  /** The nodes that share this file system. */
  public final int diskNodeCount;

  public final StoreIdentity identity;

  /**
   * This store starts periodic work at this fraction of its limit. Replicas get the same writes, so
   * with equal limits they would all be slow at once, which no quorum can hide.
   */
  public final double dueFraction;

  public final FrameFormat format;
  public final PageCache pages;
  public final SegmentTable segments;
  public final CommitWriter logWriter;
  public final CommitWriter valueWriter;
  public final IoExecutor valueThread;
  public final IoExecutor lookupThread;
  public final IoExecutor clientReaders;

  /** Separate, so that a burst of lookups does not hold back the reply to every earlier read. */
  public final IoExecutor clientValueReaders;

  public final IoExecutor rangeReaders;
  public final IoExecutor backgroundReaders;

  /** Repair reads values at random, so its rate follows the depth of the disk queue. */
  public final IoExecutor repairReaders;

  public final IoExecutor checkpointThread;
  public final IoExecutor compactionThread;

  /** The scheduler limits its rate. At a low priority, a busy host would starve it. */
  public final IoExecutor mergeThread;

  public final IoExecutor importThread;

  /**
   * They list, look up, encode and decode the keys of repair. At a low priority, a busy node would
   * never catch up.
   */
  public final IoExecutor pageThreads;

  public final IoExecutor fileThread;

  /** Its reads of bad sectors can take seconds, so no other work shares it. */
  public final IoExecutor skippedWriteThread;

  public final IndexDatabase database;
  public final RunTable runs;
  public final StoredStates storedStates;

  /** Receives the corruption that reader threads find in runs. Event loop only. */
  public Consumer<LostEntriesException> lossListener = loss -> {};

  public final KeyFilters filters;
  public final FileChangeStore changeStore;
  private final List<IoExecutor> executors = new ArrayList<>();

  public StoreResources(
      Path directory, Settings settings, EventLoop loop, DiskFaults faults, ChannelOpener opener)
      throws IOException {
    this.directory = directory;
    this.settings = settings;
    this.loop = loop;
    this.faults = faults;
    errors = new KeyErrors(loop);
    mailbox = new CompletionQueue(loop::runWithCachedTime);
    backgroundMailbox = new CompletionQueue(loop::executeBackground);
    Path segmentDirectory = directory.resolve("segments");
    DurableFiles.createPrivateDirectory(directory);
    DurableFiles.createDirectories(segmentDirectory);
    files =
        new SegmentFiles(
            segmentDirectory, opener, faults, settings.get(StorageSettings.READ_ERROR_TIMEOUT_MS));
    reserve = new ReserveFile(directory, files::getFreeBytes);
    long capacityBytes = opener.getCapacityBytes(segmentDirectory);
    diskNodeCount = settings.get(Scheduler.DISK_NODE_COUNT);
    reservedBytes =
        Math.min(
            (settings.get(StorageSettings.RESERVED_DISK_MIB) << 20) * diskNodeCount,
            capacityBytes / 10);
    if (files.getFreeBytes() < reservedBytes) {
      files.deleteSpares();
    }
    if (new File(System.getProperty("java.io.tmpdir")).getUsableSpace() < NATIVE_LIBRARY_BYTES) {
      reserve.releaseSpace(NATIVE_LIBRARY_BYTES, ReserveFile.START_BYTES);
    }
    identity = StoreIdentity.loadOrCreate(directory, !files.getInitialSegmentIds().isEmpty());
    files.openInitialSegments();
    format = new FrameFormat(identity.salt());
    dictionaries = new LogDictionaries(format);
    diskDictionaries = dictionaries.createDiskSource(files);
    records = new RecordFormat(stateEncoder, dictionaries);
    dueFraction = new SplittableRandom(identity.salt()).nextDouble(MIN_DUE_FRACTION, 1);
    int segmentBytes =
        (int)
            Math.min(
                (settings.get(StorageSettings.SEGMENT_KIB) & -4) << 10,
                Math.max(
                    MIN_SEGMENT_BYTES, Long.highestOneBit(capacityBytes / MIN_SEGMENTS_PER_DISK)));
    segments = new SegmentTable(segmentBytes);
    pages =
        new PageCache(
            Math.min(MAX_PAGE_BYTES, Integer.highestOneBit(segmentBytes / 8)),
            settings.get(StorageSettings.VALUE_CACHE_MIB) << 20);
    logWriter = new CommitWriter(files, pages, createWriteExecutor("log"), mailbox);
    valueThread = createExecutor("values", 1);
    valueWriter = new CommitWriter(files, pages, valueThread, mailbox);
    lookupThread = createWriteExecutor("lookup");
    clientReaders = createClientReadExecutor();
    clientValueReaders = createClientReadExecutor();
    rangeReaders = createReadExecutor("range", 8, ThreadClass.NORMAL);
    backgroundReaders = createBackgroundExecutor("scan", 4);
    repairReaders = createBackgroundExecutor("repair", 12);
    checkpointThread = createBatchExecutor("checkpoint");
    compactionThread = createBatchExecutor("compaction");
    mergeThread =
        createExecutor("merge", 1, ThreadClass.BATCH, backgroundMailbox, errors::recordReadError);
    BlockCodec.loadNativeLibrary();
    skippedWriteThread = createBackgroundExecutor("skipped-writes", 1);
    importThread =
        createExecutor("import", 1, ThreadClass.BATCH, backgroundMailbox, errors::recordReadError);
    pageThreads =
        createExecutor("pages", 4, ThreadClass.BATCH, backgroundMailbox, errors::recordReadError);
    fileThread = createExecutor("files", 2);
    changeStore =
        new FileChangeStore(
            directory.resolve("changes"), capacityBytes, createExecutor("changes", 1));
    database =
        new IndexDatabase(
            directory.resolve("index"),
            settings.get(StorageSettings.BLOCK_CACHE_MIB) << 20,
            files.getReadErrors());
    runs = new RunTable(segments);
    long heapBytes = ProcessShare.getHeapBytes();
    long keyBlockBytes =
        Math.min((settings.get(StorageSettings.BLOCK_CACHE_MIB) << 20) / 4, heapBytes / 32);
    var runReader =
        new RunReader(
            runs,
            new BlockCache(files, format, keyBlockBytes),
            () -> heapBytes / 10 / Math.max(1, runs.getPartitionCount()),
            loss -> mailbox.post(() -> lossListener.accept(loss)));
    storedStates = new StoredStates(database, runReader);
    filters =
        new KeyFilters(storedStates, mailbox, settings.get(StorageSettings.KEY_FILTER_MIB) << 20);
  }

  private IoExecutor createExecutor(String name, int threadCount) {
    return createExecutor(name, threadCount, ThreadClass.NORMAL, mailbox, loop::fail);
  }

  private IoExecutor createBatchExecutor(String name) {
    return createExecutor(name, 1, ThreadClass.BATCH, mailbox, loop::fail);
  }

  private IoExecutor createWriteExecutor(String name) {
    return createExecutor(name, 1, ThreadClass.FOREGROUND, mailbox, loop::fail);
  }

  private IoExecutor createClientReadExecutor() {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.get(Coordinator.TIMEOUT_MS));
    return createReadExecutor("read", 4, ThreadClass.FOREGROUND)
        .orderCallsBy(new DiskReadQueue(timeoutNanos, System::nanoTime));
  }

  /** Its tasks change no state, so a bug in one fails that read alone. */
  private IoExecutor createReadExecutor(String name, int threadCount, ThreadClass threadClass) {
    return createExecutor(name, threadCount, threadClass, mailbox, errors::recordReadError);
  }

  private IoExecutor createBackgroundExecutor(String name, int threadCount) {
    return createExecutor(
        name, threadCount, ThreadClass.BACKGROUND, backgroundMailbox, errors::recordReadError);
  }

  private IoExecutor createExecutor(
      String name,
      int threadCount,
      ThreadClass threadClass,
      CompletionQueue completions,
      Consumer<Throwable> bugHandler) {
    var executor =
        new IoExecutor("weir-" + name, threadCount, threadClass, completions, bugHandler);
    executors.add(executor);
    return executor;
  }

  /** Each task of these executors reads a bounded amount. */
  public boolean hasReadOlderThan(long timeNanos) {
    return Stream.of(
            lookupThread,
            clientReaders,
            clientValueReaders,
            rangeReaders,
            backgroundReaders,
            repairReaders)
        .anyMatch(executor -> executor.hasTaskOlderThan(timeNanos));
  }

  /** Converts a disk error for the caller. Stops the node on a bug or a corrupt index. */
  public StoreException translateFailure(Throwable failure) {
    Throwable cause = OperationException.unwrap(failure);
    if (cause instanceof StoreException storeException) {
      return storeException;
    }
    boolean isExpected = cause instanceof IOException || cause instanceof OperationException;
    if (!isExpected || cause instanceof IndexDatabase.CorruptIndexException) {
      loop.fail(cause);
    }
    return new StoreException("disk operation failed: " + cause);
  }

  /** If a thread is stuck in I/O, throws and leaves the files open for it. */
  @Override
  public void close() throws IOException {
    mailbox.detach();
    database.cancelCompactions();
    backgroundMailbox.detach();
    for (IoExecutor executor : executors) {
      executor.close();
    }
    filters.close();
    changeStore.close();
    database.close();
    files.close();
  }
}
