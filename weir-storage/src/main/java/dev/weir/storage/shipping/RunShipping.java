package dev.weir.storage.shipping;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunStore;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.storage.LogStore;
import dev.weir.storage.read.ValueReader;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.RunPageReader;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.OperationRunner;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link RunStore} of a {@link LogStore}. Event loop only. */
public record RunShipping(
    StoreResources resources, OperationRunner runner, ValueReader reader, RunImporter importer)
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
}
