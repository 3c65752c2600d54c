package dev.weir.storage;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.CorruptionListener;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Origin;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.SkippedWriteSink;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.StoreStatus;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.ValueSource;
import dev.weir.core.store.WriteBatch;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.IndexMigration;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.DirectIo;
import dev.weir.storage.log.SegmentFiles.ChannelOpener;
import dev.weir.storage.maintenance.BadSectorCheck;
import dev.weir.storage.maintenance.IndexCompactor;
import dev.weir.storage.maintenance.Maintenance;
import dev.weir.storage.maintenance.RunCollector;
import dev.weir.storage.maintenance.RunGarbageScan;
import dev.weir.storage.maintenance.RunMerger;
import dev.weir.storage.maintenance.Scrubber;
import dev.weir.storage.maintenance.SegmentCleaner;
import dev.weir.storage.maintenance.SegmentFileCheck;
import dev.weir.storage.maintenance.TombstoneCollector;
import dev.weir.storage.maintenance.TreeRebuilder;
import dev.weir.storage.maintenance.ValueRelocator;
import dev.weir.storage.read.KeyScanner;
import dev.weir.storage.read.RangeReader;
import dev.weir.storage.read.StoreReads;
import dev.weir.storage.read.UnreadableValues;
import dev.weir.storage.read.ValueReader;
import dev.weir.storage.recovery.DamagedSegmentsFile;
import dev.weir.storage.recovery.Recovery;
import dev.weir.storage.recovery.SkippedWrites;
import dev.weir.storage.shipping.RunImporter;
import dev.weir.storage.shipping.RunShipping;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.BatchWriter;
import dev.weir.storage.write.BulkWrites;
import dev.weir.storage.write.ClientWrites;
import dev.weir.storage.write.DeferredDeletes;
import dev.weir.storage.write.DeltaWriter;
import dev.weir.storage.write.KeyRemover;
import dev.weir.storage.write.OperationRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link Store}: a group-committed log that holds the values, and a RocksDB index
 * behind a write-back cache. weir-storage/README.md describes the design and the file formats.
 */
public final class LogStore implements Store, AutoCloseable {
  /** What the store with {@code salt} has recovered, and the incarnation that follows. */
  public record Start(long salt, LogPosition recovered, long incarnation) {}

  public final StoreResources resources;
  public final KeyIndex index;
  private final DataLossTracker dataLoss;
  public final CommitLog log;
  public final DiskSpace diskSpace;
  private final IndexCompactor compactor;
  private final DeltaWriter writer;
  final ClientWrites clientWrites;
  private final DeferredDeletes deferredDeletes;
  private final BatchWriter batchWriter;
  private final BulkWrites repairWrites;
  private final KeyRemover remover;
  private final KeyScanner scanner;
  private final TreeRebuilder treeRebuilder;
  public final Checkpointer checkpointer;
  final TombstoneCollector collector;
  private final RunCollector runCollector;
  final Maintenance maintenance;
  private final OperationRunner runner;
  private final UnreadableValues unreadableValues;
  private final BadSectorCheck badSectorCheck;
  final SkippedWrites skippedWrites;
  private final StoreReads reads;
  private final RunShipping shipping;
  private final StoreTicker ticker;
  final StoreHealth health;
  private final LogPosition recoveredPosition;
  private final long incarnation;

  private LogStore(StoreResources resources, Consumer<Start> startListener) throws IOException {
    this.resources = resources;
    IndexMigration.migrateIndex(resources.database, resources.settings);
    var recovery = new Recovery(resources);
    resources.files.runReplay(recovery::recoverState);
    recoveredPosition = recovery.getRecoveredPosition();
    incarnation =
        resources.reserve.callWithSpace(
            () ->
                resources.identity.startIncarnation(
                    resources.directory,
                    next ->
                        startListener.accept(
                            new Start(
                                resources.identity.salt(),
                                recovery.getRecoveredPosition(),
                                next))));
    index = recovery.index;
    dataLoss = recovery.dataLoss;
    skippedWrites = recovery.skippedWrites;
    log =
        new CommitLog(
            resources.loop,
            resources.format,
            resources.pages,
            resources.segments,
            resources.logWriter,
            recovery.getLogStart(),
            TimeUnit.MICROSECONDS.toNanos(
                resources.settings.get(StorageSettings.COMMIT_INTERVAL_US)));
    diskSpace = new DiskSpace(resources, index, log);
    compactor = new IndexCompactor(resources, diskSpace);
    writer = new DeltaWriter(resources, index, log, diskSpace);
    clientWrites = new ClientWrites(resources, index, log, writer);
    resources.changeStore.start(
        () -> new LogPosition(incarnation, clientWrites.getReplayStart().sequence()));
    index.changeLog.sealBlock(); // Lets the next process continue the cursors of this one.
    repairWrites = new BulkWrites(resources, index, log, diskSpace, writer);
    remover = new KeyRemover(index);
    checkpointer = new Checkpointer(resources, recovery, log, diskSpace, clientWrites);
    unreadableValues = new UnreadableValues(resources, index, diskSpace, checkpointer);
    var reader =
        new ValueReader(resources, index, dataLoss, unreadableValues, checkpointer::getExpiryTime);
    scanner = new KeyScanner(resources, index);
    treeRebuilder = new TreeRebuilder(resources, index);
    var rangeReader = new RangeReader(scanner, reader, resources.rangeReaders);
    collector = new TombstoneCollector(resources, index, checkpointer::getExpiryTime);
    var cleaner = new SegmentCleaner(resources, index, checkpointer, diskSpace, dataLoss);
    var fileCheck = new SegmentFileCheck(resources, dataLoss);
    badSectorCheck = new BadSectorCheck(resources, dataLoss);
    var merger =
        new RunMerger(resources, checkpointer.mergePlanner, checkpointer, diskSpace, dataLoss);
    runCollector = new RunCollector(resources, index, dataLoss, checkpointer::getExpiryTime);
    var relocator = new ValueRelocator(resources, index, reader, checkpointer, diskSpace, dataLoss);
    maintenance =
        new Maintenance(
            resources.filters,
            checkpointer,
            writer,
            diskSpace,
            dataLoss,
            cleaner,
            collector,
            new Scrubber(resources, recovery, scanner, relocator, checkpointer, diskSpace, log),
            merger,
            runCollector,
            new RunGarbageScan(resources, dataLoss),
            relocator);
    runner = new OperationRunner(resources, clientWrites, remover);
    reads = new StoreReads(resources, index, runner, reader, rangeReader, dataLoss, checkpointer);
    shipping =
        new RunShipping(
            resources,
            runner,
            new RunImporter(resources, index, log, diskSpace, writer, checkpointer, runner),
            index,
            checkpointer::getExpiryTime);
    ticker =
        new StoreTicker(
            resources,
            index,
            log,
            clientWrites,
            diskSpace,
            checkpointer,
            compactor,
            maintenance,
            runCollector,
            fileCheck,
            badSectorCheck,
            new DamagedSegmentsFile(resources, dataLoss),
            unreadableValues);
    deferredDeletes =
        new DeferredDeletes(resources, writer, clientWrites, ticker::makeRoomForDeletes);
    batchWriter =
        new BatchWriter(resources, index, diskSpace, remover, deferredDeletes, clientWrites);
    health =
        new StoreHealth(
            resources, index, diskSpace, writer, checkpointer, maintenance, dataLoss, fileCheck);
  }

  /**
   * Opens or creates a store, and replays its log. Blocks, so it must not run on {@code loop}.
   *
   * @throws IOException with a message for the operator
   */
  public static LogStore open(Path directory, Settings settings, EventLoop loop, DiskFaults faults)
      throws IOException {
    return open(directory, settings, loop, faults, start -> {});
  }

  /** {@code startListener} runs before the new incarnation is saved. */
  public static LogStore open(
      Path directory,
      Settings settings,
      EventLoop loop,
      DiskFaults faults,
      Consumer<Start> startListener)
      throws IOException {
    DurableFiles.createDirectories(directory);
    return open(directory, settings, loop, faults, startListener, DirectIo.createOpener(directory));
  }

  static LogStore open(
      Path directory,
      Settings settings,
      EventLoop loop,
      DiskFaults faults,
      Consumer<Start> startListener,
      ChannelOpener opener)
      throws IOException {
    var resources = new StoreResources(directory, settings, loop, faults, opener);
    try {
      var store = new LogStore(resources, startListener);
      store.log.setSealListener(store.ticker::handleSealedCommit);
      resources.mailbox.post(store.ticker::runTick);
      resources.mailbox.attach(loop);
      resources.backgroundMailbox.attach(loop::executeBackground);
      return store;
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  @Override
  public void apply(
      int partitionIndex, Key key, KeyState delta, Origin origin, Consumer<ApplyResult> callback) {
    if (origin == Origin.REPAIR) {
      applyRepairs(partitionIndex, List.of(new KeyEntry(key, delta)), origin, callback);
    } else {
      var batch = new WriteBatch(1);
      batch.addWrite(partitionIndex, key, delta, origin);
      applyBatch(batch, () -> callback.accept(batch.getResult(0)));
    }
  }

  @Override
  public void applyBatch(WriteBatch batch, Runnable onCompletion) {
    batch.recordStorage(checkpointer.getExpiryTime());
    batchWriter.applyBatch(batch, onCompletion);
  }

  @Override
  public void applyRepairs(
      int partitionIndex, List<KeyEntry> deltas, Origin origin, Consumer<ApplyResult> callback) {
    KeyIndex.listPartitionKeys(partitionIndex, deltas).forEach(remover::cancelRemoval);

    ExpiryTime time = checkpointer.getExpiryTime();
    repairWrites.applyPage(
        partitionIndex,
        deltas.stream().map(it -> new KeyEntry(it.key(), time.recordStorage(it.state()))).toList(),
        origin,
        callback);
  }

  @Override
  public ValueBudget getValueBudget() {
    return resources.valueBudget;
  }

  @Override
  public void read(
      int partitionIndex,
      Key key,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Consumer<@Nullable KeyState> callback) {
    reads.readKey(partitionIndex, key, maxValueBytes, isSelected, callback);
  }

  @Override
  public CompletableFuture<KeyPage> readRange(int partitionIndex, KeyRange range, PageLimit limit) {
    return reads.readRange(partitionIndex, range, limit);
  }

  @Override
  public CompletableFuture<List<KeyState>> readDurableStates(
      int[] partitionIndexes, List<Key> keys, UnaryOperator<List<KeyState>> selector) {
    return reads.readDurableStates(partitionIndexes, keys, selector);
  }

  @Override
  public RunStore getRuns() {
    return shipping;
  }

  @Override
  public ChangeLog getChangeLog() {
    return index.changeLog;
  }

  @Override
  public CompletableFuture<List<KeyState>> readStates(
      int partitionIndex, List<Key> keys, UnaryOperator<List<KeyState>> selector) {
    return reads.readStates(partitionIndex, keys, selector);
  }

  @Override
  public CompletableFuture<List<KeyState>> loadValues(
      int partitionIndex, List<KeyEntry> entries, UnaryOperator<List<KeyState>> selector) {
    return reads.loadValues(partitionIndex, entries, selector);
  }

  @Override
  public CompletableFuture<List<KeyState>> readMetadata(int partitionIndex, List<Key> keys) {
    return reads.readMetadata(partitionIndex, keys);
  }

  @Override
  public void prepareFill(int partitionIndex, long keyCount, long watermarkMs) {
    resources.filters.setExpectedKeyCount(partitionIndex, keyCount);
    index.getOrCreateSummary(partitionIndex).stopListingBefore(watermarkMs);
  }

  @Override
  public CompletableFuture<Void> sync() {
    return syncAfter(repairWrites.awaitLogged());
  }

  @Override
  public CompletableFuture<Void> syncClientWrites() {
    return syncAfter(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> syncAfter(CompletableFuture<Void> repairs) {
    return runner.runAfter(
        CompletableFuture.allOf(
            deferredDeletes.awaitForwarded().thenCompose(unused -> clientWrites.awaitMerged()),
            repairs),
        () -> appendDurably(() -> resources.records.appendSync(log)));
  }

  private CompletableFuture<Void> appendDurably(Runnable append) {
    String error = writer.getDiskError();
    if (error != null) {
      return CompletableFuture.failedFuture(new StoreException(error));
    }
    append.run();
    return Checkpointer.awaitCommits(resources.logWriter);
  }

  @Override
  public CompletableFuture<ScanPage> scanByHash(
      int partitionIndex,
      long firstHash,
      long lastHash,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds) {
    return runner.runReadQuery(
        () ->
            scanner.scanReadableKeys(
                readable ->
                    readable.scanByHash(
                        partitionIndex,
                        firstHash,
                        lastHash,
                        cursor,
                        Math.max(1, limit),
                        skippedRunIds)));
  }

  @Override
  public CompletableFuture<ScanPage> scanByTime(
      int partitionIndex,
      long fromMs,
      long toMs,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds) {
    return runner.runReadQuery(
        () ->
            scanner.scanReadableKeys(
                readable ->
                    readable.scanByTime(
                        partitionIndex, fromMs, toMs, cursor, Math.max(1, limit), skippedRunIds)));
  }

  @Override
  public @Nullable String findRecentKeyError() {
    return index.errors.findRecentError();
  }

  @Override
  public long getEndStampMs() {
    return index.summaries.values().stream()
        .mapToLong(summary -> summary.getTree().getEndTimeMs())
        .max()
        .orElse(0);
  }

  @Override
  public <T> CompletableFuture<T> readTree(int partitionIndex, Function<HashTree, T> treeReader) {
    return runner.runQuery(
        () ->
            treeRebuilder
                .awaitExactTree(partitionIndex)
                .thenApply(
                    unused -> {
                      PartitionSummary summary = index.summaries.get(partitionIndex);
                      return treeReader.apply(summary == null ? new HashTree() : summary.getTree());
                    }));
  }

  @Override
  public CompletableFuture<Boolean> rebuildTreeStep(int partitionIndex, int keyLimit) {
    return runner.runQuery(() -> treeRebuilder.runStep(partitionIndex, Math.max(1, keyLimit)));
  }

  @Override
  public CompletableFuture<Integer> removeIfUnchanged(int partitionIndex, List<KeyEntry> entries) {
    checkpointer.startIfLarge();
    return runner.runOperation(
        () -> {
          return index.cache.isFull()
              ? CompletableFuture.failedFuture(new StoreException(health.describeFullCache()))
              : remover.removeIfUnchanged(partitionIndex, entries);
        });
  }

  @Override
  public List<Integer> getPartitionsWithData() {
    var partitions = new TreeSet<Integer>();
    for (int partitionIndex : index.listPartitionIndexes()) {
      if (index.summaries.get(partitionIndex).getKeyCount() > 0) {
        partitions.add(partitionIndex);
      }
    }
    return List.copyOf(partitions);
  }

  @Override
  public long getKeyCount(int partitionIndex) {
    PartitionSummary summary = index.summaries.get(partitionIndex);
    return summary == null ? 0 : summary.getKeyCount();
  }

  @Override
  public long getPurgeTimeMs(int partitionIndex) {
    PartitionSummary summary = index.summaries.get(partitionIndex);
    return summary == null ? 0 : summary.getPurgeTimeMs();
  }

  @Override
  public void setPurgeTimeMs(int partitionIndex, long timeMs) {
    // Every partition of the ring gets timeMs=0, and a summary takes heap and reserved disk space.
    if (timeMs != getPurgeTimeMs(partitionIndex)) {
      index.getOrCreateSummary(partitionIndex).setPurgeTimeMs(timeMs);
    }
  }

  @Override
  public long getWatermarkMs(int partitionIndex) {
    return index.getWatermarkMs(partitionIndex);
  }

  @Override
  public CompletableFuture<Void> setWatermarkMs(int partitionIndex, long watermarkMs) {
    PartitionSummary summary = index.getOrCreateSummary(partitionIndex);
    summary.setWatermarkMs(watermarkMs);
    index.withheldMarkers.forgetMarkersBefore(partitionIndex, watermarkMs);
    return runner.runOperation(
        () ->
            appendDurably(() -> resources.records.appendWatermark(log, partitionIndex, watermarkMs))
                .thenRun(() -> summary.setDurableWatermarkMs(watermarkMs)));
  }

  @Override
  public void setCatchUpCheck(IntPredicate isCatchingUp) {
    writer.setCatchUpCheck(isCatchingUp);
  }

  @Override
  public void setValueSource(ValueSource source) {
    unreadableValues.setSource(source);
  }

  @Override
  public void offerSkippedWrites(SkippedWriteSink sink) {
    Futures.detachFuture(resources.loop, skippedWrites.offerWrites(sink));
  }

  @Override
  public boolean hasSkippedWrites() {
    return skippedWrites.hasRecords();
  }

  @Override
  public void setLossRisks(Supplier<CompletableFuture<List<String>>> lossRisks) {
    badSectorCheck.setLossRisks(lossRisks);
  }

  @Override
  public void setCopyLagQuery(Supplier<CompletableFuture<Long>> copyLagMs) {
    badSectorCheck.setCopyLagQuery(copyLagMs);
  }

  @Override
  public void setReadTime(ReadTime time) {
    index.errors.setReadTime(time);
  }

  @Override
  public void setExpiryTime(ExpiryTime time) {
    resources.segments.markStoredBefore(time);
    checkpointer.setExpiryTime(time);
    dataLoss.setExpiryTime(time);
    index.changeLog.runTick(time.stampMs());
    runCollector.requestSearch();
  }

  @Override
  public CompletableFuture<Long> runMaintenance(long maxBytes) {
    checkpointer.startIfLarge();
    compactor.startIfDue();
    return runner.runOperation(() -> maintenance.runStep(maxBytes));
  }

  /** Completes when the index is durable as of this call, and unreferenced segments are removed. */
  public CompletableFuture<Void> writeCheckpoint() {
    return runner.runQuery(checkpointer::forceCheckpoint);
  }

  @Override
  public LogPosition getRecoveredPosition() {
    return recoveredPosition;
  }

  @Override
  public LogPosition getDurablePosition() {
    return new LogPosition(incarnation, resources.logWriter.getDurableSequence());
  }

  @Override
  public void addCorruptionListener(CorruptionListener listener) {
    dataLoss.addListener(listener);
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    return runner.runQuery(
        () -> resources.clientValueReaders.run(resources.files::readFirstBlocks));
  }

  @Override
  public void confirmRepair() {
    if (dataLoss.endReport()) {
      // The replay of a damaged log would also find the loss again.
      checkpointer.requestCheckpoint();
    }
  }

  @Override
  public double getUrgentBacklog() {
    return maintenance.getUrgentBacklog();
  }

  @Override
  public long getDiskBytes() {
    return diskSpace.getUsedBytes();
  }

  @Override
  public long getFreeDiskBytes() {
    return health.getFreeDiskBytes();
  }

  @Override
  public long getClientQuotaBytes() {
    return health.getClientQuotaBytes();
  }

  @Override
  public StoreStatus getStatus() {
    return health.getStatus();
  }

  /**
   * Stops the threads and closes the files, after the event loop has stopped using the store. It
   * writes nothing: the next start replays the log, as after a crash.
   */
  @Override
  public void close() throws IOException {
    ticker.stopTicks();
    resources.close();
  }
}
