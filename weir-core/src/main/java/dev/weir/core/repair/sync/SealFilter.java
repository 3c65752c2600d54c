package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Store;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Enforces a partition's seal on the states fetched from one source. Below the seal, only an owner
 * that is itself complete up to the seal may add anything. The store enforces the watermark.
 *
 * <p>Thread ownership: the event loop.
 */
final class SealFilter {
  private final PartitionStates partitions;
  private final Store store;
  private final int partitionIndex;
  private final NodeId source;
  private final long sourceCompleteMs;

  SealFilter(RepairContext context, int partitionIndex, NodeId source, long sourceCompleteMs) {
    this.partitions = context.partitions();
    this.store = context.store();
    this.partitionIndex = partitionIndex;
    this.source = source;
    this.sourceCompleteMs =
        context.getPlacement(partitionIndex).isOwner(source) ? sourceCompleteMs : 0;
  }

  /**
   * Passes the admitted part of {@code deltas} to {@code apply}, in the task that reads the seal.
   * Fails afterwards if a key had to be deferred, because this copy is still adopting.
   */
  CompletableFuture<Void> applyAdmitted(
      List<KeyEntry> deltas, Function<List<KeyEntry>, CompletableFuture<Void>> apply) {
    if (deltas.stream().allMatch(delta -> isAdmittedWhole(delta.state()))) {
      return apply.apply(deltas);
    }
    return store
        .readMetadata(partitionIndex, EntryFetcher.listKeys(deltas))
        .thenCompose(localStates -> applyFiltered(deltas, localStates, apply));
  }

  private CompletableFuture<Void> applyFiltered(
      List<KeyEntry> deltas,
      List<KeyState> localStates,
      Function<List<KeyEntry>, CompletableFuture<Void>> apply) {
    long sealMs = partitions.getSealTimeMs(partitionIndex);
    List<KeyEntry> admitted = new ArrayList<>();
    for (int i = 0; i < deltas.size(); i++) {
      KeyEntry delta = deltas.get(i);
      if (isAdmittedWhole(delta.state())) {
        admitted.add(delta);
      } else if (!partitions.isAdopting(partitionIndex)) {
        // This copy holds every acknowledged write below the seal, so it can ignore the others.
        KeyState filtered =
            WriteRule.dropCollectedVersions(localStates.get(i), delta.state(), sealMs);
        admitted.add(new KeyEntry(delta.key(), filtered));
      }
    }
    int deferredCount = deltas.size() - admitted.size();
    admitted.removeIf(delta -> delta.state().versions().isEmpty());
    return apply
        .apply(admitted)
        .thenRun(
            () -> {
              if (deferredCount > 0) {
                throw new OperationException(
                    "%d keys from node %s are deferred by sealTimeMs=%d of partitionIndex=%d"
                        .formatted(deferredCount, source, sealMs, partitionIndex));
              }
            });
  }

  private boolean isAdmittedWhole(KeyState delta) {
    return sourceCompleteMs >= partitions.getSealTimeMs(partitionIndex)
        || !partitions.reachesBelowSeal(partitionIndex, delta);
  }
}
