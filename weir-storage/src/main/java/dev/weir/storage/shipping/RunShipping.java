package dev.weir.storage.shipping;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.store.tree.TermSum;
import dev.weir.core.version.KeyState;
import dev.weir.storage.LogStore;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.PageWriter;
import dev.weir.storage.run.ReceivedPage;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.RunPageReader;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.OperationRunner;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link RunStore} of a {@link LogStore}. Event loop only. */
public final class RunShipping implements RunStore {
  /** {@code runIndexes} are the groups of the entries that are not equal. */
  private record DecodedPage(
      ReceivedPage page, BitSet equalIndexes, Map<Long, BitSet> runIndexes) {}

  private final StoreResources resources;
  private final OperationRunner runner;
  private final RunImporter importer;
  private final KeyIndex index;
  private final Supplier<ExpiryTime> expiryTime;

  /** Apart, so that a page for a peer never waits for the sync of an import. */
  private final MemoryQueue readQueue;

  private final MemoryQueue importQueue;

  public RunShipping(
      StoreResources resources,
      OperationRunner runner,
      RunImporter importer,
      KeyIndex index,
      Supplier<ExpiryTime> expiryTime) {
    this.resources = resources;
    this.runner = runner;
    this.importer = importer;
    this.index = index;
    this.expiryTime = expiryTime;
    readQueue = new MemoryQueue(resources.loop, resources.valueBudget);
    importQueue = new MemoryQueue(resources.loop, resources.valueBudget);
  }

  @Override
  public List<RunSummary> listRuns(int partitionIndex) {
    return resources.runs.listActiveRuns(partitionIndex).stream()
        .map(RunShipping::summarizeRun)
        .toList();
  }

  private static RunSummary summarizeRun(StoredRun stored) {
    long pageBytes =
        stored.getLayout().valueShares().stream().mapToLong(RunLayout.Share::byteCount).sum()
            + (long) RunPage.ENTRY_COST_BYTES * stored.getLiveCount();
    return new RunSummary(
        stored.run.getId(),
        stored.scope.minStampMs(),
        stored.scope.maxStampMs(),
        stored.getLiveCount(),
        (long) (pageBytes / RunPageReader.BLOCK_FRACTION),
        /* hasOnlyHistory= */ true);
  }

  @Override
  public CompletableFuture<RunPage> readPage(
      int partitionIndex,
      long runId,
      byte @Nullable [] cursor,
      long maxBytes,
      boolean includesValues,
      Predicate<KeyEntry> filter) {
    return runWithMemory(
        readQueue,
        2 * maxBytes,
        reservation -> {
          Run run = getActiveRun(partitionIndex, runId);
          IntSet expiredIds =
              IntOpenHashSet.toSet(
                  run.getLayout().valueShares().stream()
                      .mapToInt(RunLayout.Share::segmentId)
                      .filter(this::isExpiredSegment));
          var reader =
              new RunPageReader(
                  run,
                  resources.files,
                  resources.format,
                  includesValues,
                  filter,
                  expiredIds::contains);
          return resources.pageThreads.call(() -> reader.readPage(cursor, maxBytes));
        });
  }

  private boolean isExpiredSegment(int segmentId) {
    return !resources.segments.hasSegment(segmentId)
        || expiryTime.get().hasExpired(resources.segments.getExpiry(segmentId));
  }

  private <T> CompletableFuture<T> runWithMemory(
      MemoryQueue queue,
      long byteCount,
      Function<ValueBudget.Reservation, CompletableFuture<T>> action) {
    return runner.runQuery(() -> queue.runOperation(byteCount, action));
  }

  @Override
  public CompletableFuture<RunPage> packPage(List<KeyEntry> entries) {
    long valueBytes = 0;
    for (KeyEntry entry : entries) {
      valueBytes += entry.state().isLoaded() ? entry.state().getValueBytes() : 0;
    }
    return runWithMemory(
        readQueue,
        2 * valueBytes,
        reservation -> resources.pageThreads.call(() -> PageWriter.packEntries(entries)));
  }

  private Run getActiveRun(int partitionIndex, long runId) {
    StoredRun stored = resources.runs.findRun(runId);
    if (stored == null || stored.isRetired() || stored.scope.partitionIndex() != partitionIndex) {
      throw new StoreException(
          "partitionIndex=%d has no runId=%d".formatted(partitionIndex, runId));
    }
    return stored.run;
  }

  @Override
  public CompletableFuture<ImportResult> importPage(
      int partitionIndex, RunPage page, long maxValueBytes, Predicate<KeyState> mayImport) {
    return Futures.startAction(
        () ->
            runWithMemory(
                importQueue,
                ReceivedPage.estimateHeapBytes(page),
                reservation ->
                    resources
                        .pageThreads
                        .call(() -> decodePage(partitionIndex, page, mayImport))
                        .thenCompose(
                            decoded ->
                                importRuns(partitionIndex, decoded, page.getCostBytes())
                                    .thenCompose(
                                        importedIndexes ->
                                            loadRemaining(
                                                decoded,
                                                importedIndexes,
                                                maxValueBytes,
                                                reservation)))));
  }

  /** Blocks. */
  private DecodedPage decodePage(int partitionIndex, RunPage encoded, Predicate<KeyState> mayImport)
      throws IOException {
    var page = new ReceivedPage(encoded);
    BitSet equalIndexes =
        page.findEqualEntries(
            resources.runs.listActiveRuns(partitionIndex),
            resources.storedStates.runs().getBlocks());
    return new DecodedPage(
        page,
        equalIndexes,
        page.groupRunEntries(
            i -> !equalIndexes.get(i) && mayImport.test(page.getEntries().get(i).state())));
  }

  private CompletableFuture<BitSet> importRuns(
      int partitionIndex, DecodedPage decoded, long costBytes) {
    var importedIndexes = new BitSet();
    var imports = new ArrayList<CompletableFuture<Void>>();
    decoded
        .runIndexes()
        .forEach(
            (window, indexes) ->
                imports.add(
                    importer
                        .importEntries(
                            partitionIndex,
                            decoded.page(),
                            window,
                            indexes,
                            costBytes / decoded.runIndexes().size())
                        .thenAccept(importedIndexes::or)));
    return Futures.awaitAll(imports).thenApply(unused -> importedIndexes);
  }

  private CompletableFuture<ImportResult> loadRemaining(
      DecodedPage decoded,
      BitSet importedIndexes,
      long maxValueBytes,
      ValueBudget.Reservation reservation) {
    ReceivedPage page = decoded.page();
    var remainingIndexes = new BitSet();
    remainingIndexes.set(0, page.getEntries().size());
    remainingIndexes.andNot(importedIndexes);
    remainingIndexes.andNot(decoded.equalIndexes());
    long valueBytes = Math.min(maxValueBytes, page.countValueBytes(remainingIndexes));
    long reservedBytes = reservation.tryAddBytes(valueBytes) ? valueBytes : 0;
    int importedCount = importedIndexes.cardinality();
    long oldestStampMs = page.findOldestStampMs(importedIndexes);
    return remainingIndexes.isEmpty()
        ? CompletableFuture.completedFuture(
            new ImportResult(importedCount, oldestStampMs, List.of()))
        : resources.pageThreads.call(
            () ->
                new ImportResult(
                    importedCount,
                    oldestStampMs,
                    page.loadEntries(remainingIndexes, reservedBytes)));
  }

  @Override
  public CompletableFuture<Integer> removeRun(
      int partitionIndex, long runId, BooleanSupplier mayRemove) {
    return runner.runQuery(
        () -> {
          StoredRun stored = resources.runs.findRun(runId);
          return stored == null || stored.isRetired()
              ? CompletableFuture.completedFuture(0)
              : removeRun(stored, mayRemove);
        });
  }

  /** A reader thread sums the terms of the entries. A damaged run is left to a scan of its keys. */
  @SuppressWarnings("ReferenceEquality") // A rebuilt tree may have other buckets.
  private CompletableFuture<Integer> removeRun(StoredRun stored, BooleanSupplier mayRemove) {
    int partitionIndex = stored.scope.partitionIndex();
    PartitionSummary summary = index.getOrCreateSummary(partitionIndex);
    HashTree tree = summary.getTree();
    TermSum terms = tree.createTermSum();
    int liveCount = stored.getLiveCount();
    return resources
        .pageThreads
        .run(
            () -> {
              var blocks =
                  new BlockReader(resources.files, resources.format, BlockReader.READ_AHEAD_BYTES);
              for (var entry = new RunCursor(stored.run, KeyRange.ALL, blocks);
                  entry.nextEntry(); ) {
                terms.addKey(entry.getKey(), entry.getMetadata());
              }
            })
        .handle(
            (unused, failure) -> {
              if (failure != null
                  || stored.getLiveCount() != liveCount
                  || tree != summary.getTree()
                  || !mayRemove.getAsBoolean()) {
                return 0;
              }
              tree.removeTerms(terms);
              summary.recordDroppedVersions();
              index.subtractKeys(partitionIndex, liveCount);
              index.retireCollectedRun(stored);
              return liveCount;
            });
  }
}
