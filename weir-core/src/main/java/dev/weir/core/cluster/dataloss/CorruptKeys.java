package dev.weir.core.cluster.dataloss;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Store;
import dev.weir.core.version.KeyState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What corruption has removed from this node's store. Once every present replica has the state that
 * a key had before its damage, no absent node holds a last copy because of it.
 *
 * <p>Thread ownership: the event loop.
 */
final class CorruptKeys {
  /** In metadata entries, each of which takes about 200 bytes of heap. */
  private static final long MAX_ENTRY_COUNT = 1 << 15;

  private final Set<Integer> partitionsWithUnknownKeys = new TreeSet<>();
  private final Map<Integer, Deque<KeyEntry>> entriesByPartition = new TreeMap<>();
  private long entryCount;

  void recordCorruption(int partitionIndex, @Nullable KeyEntry previous) {
    if (previous == null || entryCount >= MAX_ENTRY_COUNT) {
      partitionsWithUnknownKeys.add(partitionIndex);
    } else {
      entryCount += previous.state().countMetadataEntries();
      entriesByPartition.computeIfAbsent(partitionIndex, index -> new ArrayDeque<>()).add(previous);
    }
  }

  boolean affectsPartition(int partitionIndex) {
    return partitionsWithUnknownKeys.contains(partitionIndex)
        || entriesByPartition.containsKey(partitionIndex);
  }

  boolean isEmpty() {
    return partitionsWithUnknownKeys.isEmpty() && entriesByPartition.isEmpty();
  }

  /** Checks one page of each partition. Calls must not overlap. */
  CompletableFuture<Void> removeReplicatedKeys(
      NodeContext context, ClusterView view, PartitionPuller sync) {
    return Futures.forEachItem(
        context.loop(),
        entriesByPartition.entrySet().stream().map(Map.Entry::copyOf).toList(),
        1,
        it ->
            Futures.toOptional(
                context.loop(),
                checkPage(view, view.getPlacement(it.getKey()), it.getValue(), sync)));
  }

  /** Returns whether {@code entries} is now empty. */
  private CompletableFuture<Boolean> checkPage(
      ClusterView view, Placement placement, Deque<KeyEntry> entries, PartitionPuller sync) {
    List<NodeId> replicas =
        placement.replicas().stream()
            .filter(
                node ->
                    !view.isBanned(node)
                        && view.getControl()
                            .absence()
                            .findAbsence(node)
                            .filter(Absence::withdrawn)
                            .isEmpty())
            .toList();
    if (replicas.size() < Placement.QUORUM_SIZE) {
      return CompletableFuture.completedFuture(false);
    }
    var keys = entries.stream().limit(Store.REPAIR_PAGE_KEY_COUNT).map(KeyEntry::key).toList();
    return Futures.collectResults(
            replicas.stream()
                .map(node -> sync.lookUpHints(node, placement.partitionIndex(), keys))
                .toList())
        .thenApply(
            copies -> {
              int count = copies.stream().mapToInt(List::size).min().orElseThrow();
              for (int i = 0;
                  i < count && isInAllCopies(entries.element().state(), copies, i);
                  i++) {
                entryCount -= entries.remove().state().countMetadataEntries();
              }
              if (entries.isEmpty()) {
                entriesByPartition.remove(placement.partitionIndex());
              }
              return entries.isEmpty();
            });
  }

  private static boolean isInAllCopies(KeyState state, List<List<KeyState>> copies, int keyIndex) {
    return copies.stream()
        .map(it -> it.get(keyIndex))
        .allMatch(copy -> copy.merge(state).equals(copy));
  }
}
