package dev.weir.core.repair.sync;

import dev.weir.core.repair.HashTree;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.NodeContext;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Store;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * What this node can claim about its own copy of each partition.
 *
 * <p>The <i>complete time</i> says that the copy holds, or has replaced, every write stamped below
 * it, and holds nothing that was replaced and collected below it. The watermark is the least
 * complete time of the three replicas. Corruption and the loss of ownership <i>reset</i> a
 * partition: both times return to 0 and its generation changes.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PartitionStates {
  /** {@code position} ties the times to the data, in case only the data is rolled back. */
  record Saved(LogPosition position, Map<Integer, Long> completeTimesMs) {}

  private record TreeIdentity(HashTree tree, long id) {}

  private final NodeContext context;
  private final Store store;
  private final Topology topology;
  private final BlobWriter<Saved> blob;
  private final Map<Integer, Long> completeTimesMs = new TreeMap<>();
  private final Map<Integer, Long> generations = new HashMap<>();
  private final Map<Integer, TreeIdentity> treeIdentities = new HashMap<>();
  private final List<IntConsumer> resetListeners = new ArrayList<>();

  /** Partitions of which this node is known to be neither a replica nor the transfer target. */
  private final BitSet foreignPartitions = new BitSet();

  private final BitSet resetPartitions = new BitSet();
  private boolean hasCheckedWatermarks;

  public PartitionStates(NodeContext context, Topology topology) {
    this.context = context;
    this.store = context.store();
    this.topology = topology;
    this.blob =
        new BlobWriter<>(
            context,
            "repair-complete-times",
            Saved.class,
            () -> new Saved(store.getDurablePosition(), completeTimesMs));
    Saved saved = blob.readBlob();
    if (saved != null && saved.position().compareTo(store.getRecoveredPosition()) <= 0) {
      completeTimesMs.putAll(saved.completeTimesMs());
    }
  }

  public void start() {
    store.addDataLossListener(this::resetPartition);
    topology.addListener(this::applyView);
    applyView();
  }

  public void addResetListener(IntConsumer listener) {
    resetListeners.add(listener);
  }

  /** Returns a number that changes on every reset and every restart. */
  public long getGeneration(int partitionIndex) {
    return generations.computeIfAbsent(
        partitionIndex, index -> context.loop().getRandom().nextLong());
  }

  /** Returns a number that changes when a restart or a rebuild replaces the live tree. */
  @SuppressWarnings("ReferenceEquality") // The tree belongs to another thread, and is not read.
  public long getTreeId(int partitionIndex, HashTree liveTree) {
    TreeIdentity identity = treeIdentities.get(partitionIndex);
    if (identity == null || identity.tree() != liveTree) {
      identity = new TreeIdentity(liveTree, context.loop().getRandom().nextLong());
      treeIdentities.put(partitionIndex, identity);
    }
    return identity.id();
  }

  /** Returns whether this process has ever reset the partition. */
  public boolean mayHaveDroppedKeys(int partitionIndex) {
    return resetPartitions.get(partitionIndex);
  }

  public long getCompleteTimeMs(int partitionIndex) {
    return completeTimesMs.getOrDefault(partitionIndex, 0L);
  }

  public void raiseCompleteTime(int partitionIndex, long timeMs) {
    if (timeMs > getCompleteTimeMs(partitionIndex) && !foreignPartitions.get(partitionIndex)) {
      completeTimesMs.put(partitionIndex, timeMs);
      blob.requestWrite();
    }
  }

  public CompletableFuture<Void> raiseWatermark(int partitionIndex, long watermarkMs) {
    return watermarkMs > store.getWatermarkMs(partitionIndex)
            && !foreignPartitions.get(partitionIndex)
        ? store.setWatermarkMs(partitionIndex, watermarkMs)
        : CompletableFuture.completedFuture(null);
  }

  private void applyView() {
    ClusterView view = topology.getView();
    if (view == null) {
      return;
    }
    for (Placement placement : view.getPlacements()) {
      int index = placement.partitionIndex();
      boolean isForeign = !placement.isOwner(context.selfId());
      if (isForeign && !foreignPartitions.get(index)) {
        resetPartition(index);
      } else if (!hasCheckedWatermarks) {
        // A crash can separate the two durable times. Either one alone proves nothing.
        long watermarkMs = store.getWatermarkMs(index);
        if (watermarkMs == 0 || getCompleteTimeMs(index) < watermarkMs) {
          clearTimes(index);
        }
      }
      foreignPartitions.set(index, isForeign);
    }
    hasCheckedWatermarks = true;
  }

  private void resetPartition(int partitionIndex) {
    clearTimes(partitionIndex);
    resetPartitions.set(partitionIndex);
    generations.remove(partitionIndex);
    treeIdentities.remove(partitionIndex);
    resetListeners.forEach(listener -> listener.accept(partitionIndex));
  }

  private void clearTimes(int partitionIndex) {
    if (completeTimesMs.remove(partitionIndex) != null) {
      blob.requestWrite();
    }
    if (store.getWatermarkMs(partitionIndex) != 0) {
      AsyncLoops.detachFuture(context.loop(), store.setWatermarkMs(partitionIndex, 0));
    }
  }
}
