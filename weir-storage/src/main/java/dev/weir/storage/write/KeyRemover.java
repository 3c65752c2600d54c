package dev.weir.storage.write;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.OperationQueue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Compare-and-delete for handoff. It is not logged, because a hint that a crash brings back is only
 * delivered again. Event loop only.
 */
public final class KeyRemover {
  private final KeyIndex index;
  private final OperationQueue<OperationQueue.Operation> removals = new OperationQueue<>();

  /** The latest unfinished removal of each key, unless a write has cancelled it. */
  private final Map<PartitionKey, OperationQueue.Operation> removalByKey = new HashMap<>();

  public KeyRemover(KeyIndex index) {
    this.index = index;
  }

  @SuppressWarnings("ReferenceEquality")
  public // Operations have identity.
  CompletableFuture<Integer> removeIfUnchanged(int partitionIndex, List<KeyEntry> entries) {
    List<PartitionKey> keys = KeyIndex.listPartitionKeys(partitionIndex, entries);
    var removal = new OperationQueue.Operation();
    removals.addOperation(removal);
    keys.forEach(key -> removalByKey.put(key, removal));
    int[] removedCount = {0};
    KeyIndex.StateVisitor visitor =
        (i, state) -> {
          if (removalByKey.get(keys.get(i)) == removal
              && !state.isEmpty()
              && state.equals(entries.get(i).state())) {
            index.dropVersions(keys.get(i), state, KeyState.EMPTY);
            removedCount[0]++;
          }
        };
    return Futures.startAction(() -> index.visitStates(keys, visitor))
        .whenComplete(
            (unused, failure) -> {
              keys.forEach(key -> removalByKey.remove(key, removal));
              removals.finishOperation(removal);
            })
        .thenApply(unused -> removedCount[0]);
  }

  /**
   * Keeps {@code key} for a write that overtakes its removal. A duplicate leaves the state
   * unchanged, so the comparison alone would delete an acknowledged copy.
   */
  public void cancelRemoval(PartitionKey key) {
    if (!removalByKey.isEmpty()) {
      removalByKey.remove(key);
    }
  }

  /** Completes when every removal called so far has taken effect. */
  CompletableFuture<Void> awaitRemovals() {
    return removals.awaitEarlierOperations();
  }
}
