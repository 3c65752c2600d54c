package dev.weir.storage.maintenance;

import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.Store;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.store.tree.HashTree.KeyTerms;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.StoredStates;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.KeyIndex.TreeRebuild;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a partition's tree in key order. A reader thread decodes and hashes the stored states.
 * The event loop adds their terms, and hashes only the dirty states that replace them.
 */
public final class TreeRebuilder {
  /** A dirty key counts as this many stored keys, because the event loop hashes it. */
  private static final int DIRTY_KEY_COST = 4;

  private static final int STALE_TREE_KEY_LIMIT = 2048;

  /** {@code lastKey} is null if the page ends with its range. */
  private record StoredTerms(List<Key> keys, List<KeyTerms> terms, @Nullable Key lastKey) {}

  private final StoreResources resources;
  private final KeyIndex index;
  private final Map<Integer, CompletableFuture<Void>> staleTreeRebuilds = new HashMap<>();

  public TreeRebuilder(StoreResources resources, KeyIndex index) {
    this.resources = resources;
    this.index = index;
  }

  /** As {@link Store#rebuildTreeStep}. */
  @SuppressWarnings("ReferenceEquality")
  public // A finished rebuild is replaced by another object.
  CompletableFuture<Boolean> runStep(int partitionIndex, int keyLimit) {
    TreeRebuild rebuild =
        index.rebuilds.computeIfAbsent(partitionIndex, unused -> new TreeRebuild());
    rebuild.lastStepNanos = System.nanoTime();
    KeyRange range = rebuild.remaining;
    long generation = index.cache.getDurableGeneration();
    int dirtyKeyLimit = Math.max(1, keyLimit / DIRTY_KEY_COST);
    // Where dirty keys end the steps, a full page of stored keys would be read several times.
    int storedKeyLimit =
        Math.max(dirtyKeyLimit, Math.min(2 * rebuild.lastStoredKeyCount, keyLimit));
    return resources
        .backgroundReaders
        .call(() -> hashStoredStates(partitionIndex, range, storedKeyLimit))
        .thenApply(
            stored -> {
              if (index.rebuilds.get(partitionIndex) != rebuild) {
                return true;
              }
              // A concurrent step may have covered the range, or a checkpoint outdated the page.
              return rebuild.remaining == range
                  && index.cache.getDurableGeneration() == generation
                  && addPage(partitionIndex, rebuild, stored, dirtyKeyLimit);
            });
  }

  /** Completes in a task in which the partition's tree has no terms of lost keys. */
  public CompletableFuture<Void> awaitExactTree(int partitionIndex) {
    PartitionSummary summary = index.summaries.get(partitionIndex);
    if (summary == null || !summary.isTreeStale()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> rebuild = staleTreeRebuilds.get(partitionIndex);
    if (rebuild == null || rebuild.isDone()) {
      rebuild =
          Futures.repeatUntilDone(
              resources.loop,
              () ->
                  runStep(partitionIndex, STALE_TREE_KEY_LIMIT)
                      .exceptionally(this::handleStepFailure));
      staleTreeRebuilds.put(partitionIndex, rebuild);
    }
    return rebuild.thenCompose(unused -> awaitExactTree(partitionIndex));
  }

  /** Further damage restarts the rebuild without the entries that it has cost. */
  private boolean handleStepFailure(Throwable failure) {
    if (OperationException.unwrap(failure) instanceof LostEntriesException) {
      return false;
    }
    throw resources.translateFailure(failure);
  }

  /** Blocks. */
  private StoredTerms hashStoredStates(int partitionIndex, KeyRange range, int keyLimit)
      throws IOException {
    var keys = new ArrayList<Key>();
    var terms = new ArrayList<KeyTerms>();
    StoredStates.Page page =
        resources.storedStates.readPage(
            partitionIndex, range, PageLimit.ofKeyCount(keyLimit), run -> 0);
    page.states()
        .forEach(
            (key, state) -> {
              keys.add(key);
              terms.add(HashTree.computeTerms(key, state));
            });
    return new StoredTerms(keys, terms, page.lastKey());
  }

  /** Returns whether the rebuild has finished. */
  private boolean addPage(
      int partitionIndex, TreeRebuild rebuild, StoredTerms stored, int dirtyKeyLimit) {
    var dirtyStates = new TreeMap<Key, KeyState>();
    Key cutKey =
        index.cache.copyDirtyStates(
            partitionIndex,
            rebuild.remaining.endAt(stored.lastKey()),
            PageLimit.ofKeyCount(dirtyKeyLimit),
            dirtyStates);
    var outdatedIndexes = new BitSet();
    (cutKey == null ? dirtyStates : dirtyStates.headMap(cutKey, true))
        .forEach(
            (key, state) -> {
              rebuild.tree.updateKey(key, KeyState.EMPTY, state);
              int storedIndex = Collections.binarySearch(stored.keys(), key);
              if (storedIndex >= 0) {
                outdatedIndexes.set(storedIndex);
              }
            });
    rebuild.lastStoredKeyCount =
        cutKey == null
            ? stored.keys().size()
            : Math.abs(Collections.binarySearch(stored.keys(), cutKey) + 1);
    for (int i = 0; i < rebuild.lastStoredKeyCount; i++) {
      if (!outdatedIndexes.get(i)) {
        rebuild.tree.addTerms(stored.terms().get(i));
      }
    }

    Key lastKey = cutKey == null ? stored.lastKey() : cutKey;
    rebuild.remaining = rebuild.remaining.startAfter(lastKey);
    if (lastKey == null) {
      index.rebuilds.remove(partitionIndex);
      index.getOrCreateSummary(partitionIndex).replaceTree(rebuild.tree);
    }
    return lastKey == null;
  }
}
