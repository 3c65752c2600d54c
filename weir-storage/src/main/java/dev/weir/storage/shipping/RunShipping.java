package dev.weir.storage.shipping;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.store.tree.TermSum;
import dev.weir.storage.LogStore;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.read.ValueReader;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.RunPageReader;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.OperationRunner;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link RunStore} of a {@link LogStore}. Event loop only. */
public record RunShipping(
    StoreResources resources,
    OperationRunner runner,
    ValueReader reader,
    RunImporter importer,
    KeyIndex index)
    implements RunStore {
  /** For the estimate of a run's size. */
  private static final int USUAL_KEY_BYTES = 64;

  @Override
  public List<RunSummary> listRuns(int partitionIndex) {
    return resources.runs.listActiveRuns(partitionIndex).stream()
        .filter(stored -> !resources.runs.hasFreedAllValues(stored))
        .map(RunShipping::summarizeRun)
        .toList();
  }

  private static RunSummary summarizeRun(StoredRun stored) {
    long pageBytes =
        stored.getLayout().valueShares().stream().mapToLong(RunLayout.Share::byteCount).sum()
            + (long) (ENTRY_COST_BYTES + USUAL_KEY_BYTES) * stored.getLiveCount();
    return new RunSummary(
        stored.run.getId(),
        stored.scope.minStampMs(),
        stored.scope.maxStampMs(),
        stored.getLiveCount(),
        (long) (pageBytes / RunPageReader.BLOCK_FRACTION));
  }

  @Override
  public CompletableFuture<RunPage> readPage(
      int partitionIndex, long runId, byte @Nullable [] cursor, long maxBytes) {
    return resources.valueBudget.runWithReservation(
        ValueBudget.Use.BACKGROUND_LOAD,
        reservation ->
            runner.runReadQuery(
                () -> {
                  if (!reservation.tryAddBytes(2 * maxBytes)) {
                    throw new StoreException(
                        "the node has no memory for a page of maxBytes=" + maxBytes);
                  }
                  var pageReader =
                      new RunPageReader(
                          getActiveRun(partitionIndex, runId), resources.files, resources.format);
                  return resources
                      .repairReaders
                      .call(() -> pageReader.readPage(cursor, maxBytes))
                      .thenApply(this::markExpiredValues);
                }));
  }

  private Run getActiveRun(int partitionIndex, long runId) {
    StoredRun stored = resources.runs.findRun(runId);
    if (stored == null || stored.isRetired() || stored.scope.partitionIndex() != partitionIndex) {
      throw new StoreException(
          "partitionIndex=%d has no runId=%d".formatted(partitionIndex, runId));
    }
    return stored.run;
  }

  private RunPage markExpiredValues(RunPage page) {
    page.entries()
        .replaceAll(entry -> new KeyEntry(entry.key(), reader.markExpiredValues(entry.state())));
    return page;
  }

  @Override
  public CompletableFuture<BitSet> importPage(
      int partitionIndex, RunPage page, BitSet selectedIndexes) {
    return runner.runOperation(() -> importer.importPage(partitionIndex, page, selectedIndexes));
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
        .repairReaders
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
