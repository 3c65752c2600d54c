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
import dev.weir.storage.index.StoredPageReader;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunReader;
import dev.weir.storage.run.RunScan;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.KeyIndex.TreeRebuild;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** Keys of one source in ascending order, with their terms. */
  private static final class TermList {
    final List<Key> keys = new ArrayList<>();
    final List<KeyTerms> terms = new ArrayList<>();

    void addKey(Key key, KeyState state) {
      keys.add(key);
      terms.add(HashTree.computeTerms(key, state));
    }

    /**
     * Adds the terms of the keys through {@code lastKey} that are not among {@code dirtyKeys}, and
     * returns how many keys it has passed.
     */
    int addToTree(HashTree tree, Set<Key> dirtyKeys, @Nullable Key lastKey) {
      int count =
          lastKey == null ? keys.size() : Math.abs(Collections.binarySearch(keys, lastKey) + 1);
      for (int i = 0; i < count; i++) {
        if (!dirtyKeys.contains(keys.get(i))) {
          tree.addTerms(terms.get(i));
        }
      }
      return count;
    }
  }

  /**
   * The stored states through {@code lastKey}, which is null if the page ends with its range. A key
   * is in both lists only if it has changed during the read, and is then still dirty.
   */
  private record StoredTerms(TermList runEntries, TermList rows, @Nullable Key lastKey) {}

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
    RunReader runs = resources.storedStates.runs();
    TermList runEntries =
        runs.queryRuns(
            partitionIndex,
            active -> {
              var entries = new TermList();
              RunScan scan = runs.openScan(active, range);
              for (RunCursor entry;
                  entries.keys.size() < keyLimit && (entry = scan.nextEntry()) != null; ) {
                entries.addKey(entry.getKey(), entry.getMetadata());
              }
              return entries;
            });
    Key lastRunKey = runEntries.keys.size() < keyLimit ? null : runEntries.keys.get(keyLimit - 1);
    var rows = new TermList();
    Key lastRowKey =
        new StoredPageReader(resources.database, partitionIndex)
            .copyStates(range.endAt(lastRunKey), PageLimit.ofKeyCount(keyLimit), rows::addKey);
    return new StoredTerms(runEntries, rows, lastRowKey == null ? lastRunKey : lastRowKey);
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
    Key lastKey = cutKey == null ? stored.lastKey() : cutKey;
    Map<Key, KeyState> currentStates =
        cutKey == null ? dirtyStates : dirtyStates.headMap(cutKey, true);
    currentStates.forEach((key, state) -> rebuild.tree.updateKey(key, KeyState.EMPTY, state));
    var dirtyKeys = new HashSet<>(currentStates.keySet());
    rebuild.lastStoredKeyCount =
        stored.runEntries().addToTree(rebuild.tree, dirtyKeys, lastKey)
            + stored.rows().addToTree(rebuild.tree, dirtyKeys, lastKey);

    rebuild.remaining = rebuild.remaining.startAfter(lastKey);
    if (lastKey == null) {
      index.rebuilds.remove(partitionIndex);
      index.getOrCreateSummary(partitionIndex).replaceTree(rebuild.tree);
    }
    return lastKey == null;
  }
}
