package dev.weir.storage.shipping;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.tree.HashTree;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.SegmentTable;
import dev.weir.storage.run.ReceivedPage;
import dev.weir.storage.run.RunOutput;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.ImportRecord;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.DeltaWriter;
import dev.weir.storage.write.OperationRunner;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores pages of other stores' runs as runs. A batch of pages is written and synced on the import
 * thread. Each then becomes visible in one task, which logs an {@link ImportRecord} and marks the
 * entries dead whose keys have appeared meanwhile. The thread writes the next batch in that time.
 *
 * <p>Invariant: an output's segments are pinned from their entry into the table until it is closed
 * and its runs are logged. Event loop only; the import thread owns the outputs while it writes a
 * batch.
 */
public final class RunImporter {
  private static final Logger LOG = LoggerFactory.getLogger(RunImporter.class);
  private static final long IDLE_TIMEOUT_MS = 5_000;
  private static final long CHECKPOINT_POLL_MS = 20;

  /**
   * A waiting page holds a scheduler slot and its source's window. After this many polls, which is
   * well below the timeout of a step, pages are declined until the checkpoint ends.
   */
  private static final int MAX_POLL_COUNT = 200;

  /** Each has two write buffers of about 1 MiB. */
  private static final int MAX_OPEN_OUTPUT_COUNT = 12;

  private static final long MAX_BATCH_BYTES = 8 << 20;
  private static final int MAX_BATCH_PAGE_COUNT = 48;

  /** Fewer keys cost less in the log than as a run that must be merged. */
  private static final int MIN_ENTRY_COUNT = 64;

  /** The entries of {@code page} at {@code indexes}, which are of one expiry window. */
  private record Request(
      int partitionIndex,
      ReceivedPage page,
      long window,
      BitSet indexes,
      long costBytes,
      CompletableFuture<BitSet> result) {}

  /** {@code terms} are those of the entries. */
  private record WrittenRun(
      Request request, List<KeyEntry> entries, List<HashTree.KeyTerms> terms, StoredRun stored) {}

  private static final class Output {
    final RunOutput files;

    /** As of the last sync. */
    List<SegmentTable.Segment> segments = List.of();

    List<SegmentTable.Segment> pinnedSegments = List.of();

    Output(RunOutput files) {
      this.files = files;
    }
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final DiskSpace diskSpace;
  private final DeltaWriter writer;
  private final Checkpointer checkpointer;
  private final OperationRunner runner;
  private final ArrayDeque<Request> queue = new ArrayDeque<>();
  private final Map<Long, Output> outputsByWindow = new LinkedHashMap<>();
  private Cancellable idleTimer = () -> {};
  private boolean isRunning;

  /** Whether pages wait for the running batch, which then syncs less often. */
  private volatile boolean hasBacklog;

  private int pollCount;

  public RunImporter(
      StoreResources resources,
      KeyIndex index,
      CommitLog log,
      DiskSpace diskSpace,
      DeltaWriter writer,
      Checkpointer checkpointer,
      OperationRunner runner) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.diskSpace = diskSpace;
    this.writer = writer;
    this.checkpointer = checkpointer;
    this.runner = runner;
  }

  /**
   * Stores some or all of those entries at {@code indexes} whose keys are absent.
   *
   * @param indexes one group of {@link ReceivedPage#groupRunEntries}
   * @return the indexes of the stored entries, once they are durable
   */
  CompletableFuture<BitSet> importEntries(
      int partitionIndex, ReceivedPage page, long window, BitSet indexes, long costBytes) {
    int[] pageIndexes = indexes.stream().toArray();
    var absentIndexes = new BitSet();
    if (pageIndexes.length >= MIN_ENTRY_COUNT) {
      index
          .findAbsentKeys(KeyIndex.listPartitionKeys(partitionIndex, listEntries(page, indexes)))
          .stream()
          .forEach(i -> absentIndexes.set(pageIndexes[i]));
    }
    if (absentIndexes.cardinality() < MIN_ENTRY_COUNT) {
      return CompletableFuture.completedFuture(new BitSet());
    }
    var request =
        new Request(
            partitionIndex, page, window, absentIndexes, costBytes, new CompletableFuture<>());
    queue.add(request);
    hasBacklog = isRunning;
    if (!isRunning) {
      startBatch();
    }
    return request.result();
  }

  private static List<KeyEntry> listEntries(ReceivedPage page, BitSet indexes) {
    return indexes.stream().mapToObj(page.getEntries()::get).toList();
  }

  private void startBatch() {
    idleTimer.cancel();
    isRunning = true;
    boolean awaitsCheckpoint = checkpointer.getImportBacklog() >= 1;
    pollCount = awaitsCheckpoint ? Math.min(MAX_POLL_COUNT, pollCount + 1) : 0;
    while (!queue.isEmpty()
        && (!writer.acceptsAnyRepair()
            || checkpointer.getError() != null
            || pollCount == MAX_POLL_COUNT
            || !checkpointer.hasRoomForImport(queue.element().partitionIndex()))) {
      queue.remove().result().complete(new BitSet());
    }
    if (queue.isEmpty()) {
      isRunning = false;
      idleTimer =
          resources.loop.scheduleMillis(IDLE_TIMEOUT_MS, () -> closeOutputs(output -> true));
    } else if (awaitsCheckpoint) {
      checkpointer.startIfLarge();
      resources.loop.scheduleMillis(CHECKPOINT_POLL_MS, this::startBatch);
    } else {
      runBatch(takeBatch());
    }
  }

  private List<Request> takeBatch() {
    var batch = new ArrayList<Request>();
    long batchBytes = 0;
    do {
      batchBytes += queue.element().costBytes();
      batch.add(queue.remove());
    } while (batch.size() < MAX_BATCH_PAGE_COUNT
        && batchBytes < MAX_BATCH_BYTES
        && !queue.isEmpty()
        && checkpointer.hasRoomForImport(queue.element().partitionIndex()));
    return batch;
  }

  private void runBatch(List<Request> batch) {
    hasBacklog = !queue.isEmpty();
    batch.forEach(request -> diskSpace.chargeBytes(request.costBytes()));
    Futures.detachFuture(
        resources.loop,
        resources
            .importThread
            .call(() -> writeRuns(batch))
            .handle(
                (runs, failure) -> {
                  if (failure == null) {
                    outputsByWindow.values().forEach(this::registerSegments);
                    runs.forEach(this::queueCommit);
                  } else {
                    LOG.warn(
                        "cannot import runs, so their keys move one by one: {}",
                        resources.translateFailure(failure).getMessage());
                    batch.forEach(request -> request.result().complete(new BitSet()));
                  }
                  closeOutputs(
                      output ->
                          failure != null
                              || outputsByWindow.size() > MAX_OPEN_OUTPUT_COUNT
                              || output.files.getFileBytes()
                                  >= resources.segments.getSegmentBytes());
                  startBatch();
                  return null;
                }));
  }

  private void queueCommit(WrittenRun run) {
    Output output = Objects.requireNonNull(outputsByWindow.get(run.request().window()));
    var imported = new ImportRecord(run.stored(), output.segments);
    resources.loop.executeBackground(() -> commitRun(run, imported));
  }

  /** Blocks. */
  private List<WrittenRun> writeRuns(List<Request> batch) throws IOException {
    var runs = new ArrayList<WrittenRun>();
    for (Request request : batch) {
      Output output =
          outputsByWindow.computeIfAbsent(
              request.window(),
              unused ->
                  new Output(
                      new RunOutput(
                          resources.files, resources.format, resources.runs, () -> hasBacklog)));
      List<KeyEntry> entries = listEntries(request.page(), request.indexes());
      runs.add(
          new WrittenRun(
              request,
              entries,
              entries.stream()
                  .map(entry -> HashTree.computeTerms(entry.key(), entry.state()))
                  .toList(),
              request.page().writeRun(request.partitionIndex(), request.indexes(), output.files)));
    }
    for (Output output : outputsByWindow.values()) {
      output.segments = output.files.finishSegments();
    }
    return runs;
  }

  private void registerSegments(Output output) {
    output.segments.forEach(resources.segments::extendSegment);
    if (output.pinnedSegments.isEmpty()) {
      output.pinnedSegments = output.segments;
      output.pinnedSegments.forEach(segment -> resources.segments.pinSegment(segment.id()));
    }
  }

  private void commitRun(WrittenRun run, ImportRecord imported) {
    List<KeyEntry> entries = run.entries();
    List<PartitionKey> keys = KeyIndex.listPartitionKeys(run.request().partitionIndex(), entries);
    BitSet absentIndexes =
        writer.getDiskError() == null ? index.findAbsentKeys(keys) : new BitSet();
    var liveEntries = new ArrayList<KeyEntry>(entries.size());
    var liveTerms = new ArrayList<HashTree.KeyTerms>(entries.size());
    var importedIndexes = new BitSet();
    BitSet pageIndexes = run.request().indexes();
    for (int i = 0, pageIndex = pageIndexes.nextSetBit(0);
        i < keys.size();
        i++, pageIndex = pageIndexes.nextSetBit(pageIndex + 1)) {
      PartitionKey key = keys.get(i);
      if (absentIndexes.get(i)
          && !runner.clientWrites().hasUnmergedWrite(key)
          && !index.withheldMarkers.hasMarkers(key)) {
        runner.remover().cancelRemoval(key);
        liveEntries.add(entries.get(i));
        liveTerms.add(run.terms().get(i));
        importedIndexes.set(pageIndex);
      } else {
        run.stored().markDead(i);
      }
    }
    CompletableFuture<BitSet> result = run.request().result();
    if (liveEntries.isEmpty()) {
      result.complete(importedIndexes);
      return;
    }
    resources.records.appendImport(log, imported);
    imported.addRun(
        resources.segments, index, liveEntries, liveTerms, resources.logWriter.getLastSequence());
    imported.listChanges(index.changeLog, liveEntries);
    Futures.handleOutcome(
        resources.loop,
        Checkpointer.awaitCommits(resources.logWriter),
        unused -> result.complete(importedIndexes),
        result::completeExceptionally);
  }

  private void closeOutputs(Predicate<Output> isSelected) {
    for (Iterator<Output> outputs = outputsByWindow.values().iterator(); outputs.hasNext(); ) {
      Output output = outputs.next();
      if (isSelected.test(output)) {
        outputs.remove();
        // Background tasks run in order, so this follows the queued commits.
        resources.loop.executeBackground(
            () ->
                output.pinnedSegments.forEach(
                    segment -> resources.segments.unpinSegment(segment.id())));
        if (output.pinnedSegments.isEmpty()) {
          // After a failure, the next start deletes the files.
          Futures.detachFuture(
              resources.loop,
              resources
                  .importThread
                  .run(output.files::deleteSegments)
                  .exceptionally(failure -> null));
        }
      }
    }
  }
}
