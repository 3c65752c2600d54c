package dev.weir.core.repair.sync;

import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Store;
import dev.weir.core.tree.HashTree;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What this node can claim about its own copy of each partition.
 *
 * <p>Each copy has these times, in descending order above the store's watermark:
 *
 * <ul>
 *   <li><i>seal</i>: below it, the copy takes writes only from replicas that are complete up to it.
 *   <li><i>complete</i>: it is sealed, holds or has replaced every acknowledged write stamped below
 *       it, and holds nothing that was replaced and collected below it.
 *   <li><i>common</i>: all three copies have been complete up to it.
 *   <li><i>settled</i>: it has since synced from both others, so all settled copies are equal below
 *       it.
 * </ul>
 *
 * <p>Corruption and the loss of ownership <i>reset</i> a partition: all times return to 0 and its
 * generation changes.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PartitionStates {
  /** {@code position} ties the times to the data, in case only the data is rolled back. */
  record Saved(LogPosition position, Map<Integer, SavedTimes> times) {}

  record SavedTimes(long completeMs, long settledMs) {}

  /**
   * The times of one partition. They only rise; clearing them replaces this object, so that a step
   * that began earlier raises nothing.
   */
  public final class Times {
    private long sealMs;
    private long completeMs;
    private long commonMs;
    private long settledMs;

    private Times() {}

    /** The store sync flushes the applies that were admitted before the seal. */
    public CompletableFuture<Void> raiseCompleteTime(long timeMs) {
      sealMs = Math.max(sealMs, timeMs);
      return store
          .sync()
          .thenRun(
              () -> {
                completeMs = Math.max(completeMs, timeMs);
                blob.requestWrite();
              });
    }

    public void raiseCommonTime(long timeMs) {
      commonMs = Math.max(commonMs, timeMs);
    }

    public void raiseSettledTime(long timeMs) {
      settledMs = Math.max(settledMs, timeMs);
      blob.requestWrite();
    }

    private void restoreTimes(
        long restoredCompleteMs, long restoredCommonMs, long restoredSettledMs) {
      sealMs = restoredCompleteMs;
      completeMs = restoredCompleteMs;
      commonMs = restoredCommonMs;
      settledMs = restoredSettledMs;
    }
  }

  /** Seals a partition at {@code commonMs} while its copy is rebuilt from another replica's. */
  final class Adoption {
    final CompletableFuture<Void> released = new CompletableFuture<>();
    private final int partitionIndex;
    private final long commonMs;

    private Adoption(int partitionIndex, long commonMs) {
      this.partitionIndex = partitionIndex;
      this.commonMs = commonMs;
    }

    CompletableFuture<Void> adoptTimes(long watermarkMs) {
      if (!foreignPartitions.get(partitionIndex)) {
        getTimes(partitionIndex).restoreTimes(commonMs, commonMs, watermarkMs);
        blob.requestWrite();
      }
      return raiseWatermark(partitionIndex, watermarkMs);
    }

    void releaseSeal() {
      adoptions.remove(partitionIndex);
      released.complete(null);
    }
  }

  private record TreeIdentity(HashTree tree, long id) {}

  private final NodeContext context;
  private final Store store;
  private final Topology topology;
  private final BlobWriter<Saved> blob;
  private final List<Times> timesByPartition = new ArrayList<>();
  private final Map<Integer, Adoption> adoptions = new HashMap<>();
  private final Map<Integer, Long> generations = new HashMap<>();
  private final Map<Integer, TreeIdentity> treeIdentities = new HashMap<>();
  private final List<IntConsumer> resetListeners = new ArrayList<>();

  /** Partitions of which this node is known to be neither a replica nor the transfer target. */
  private final BitSet foreignPartitions = new BitSet();

  private final BitSet resetPartitions = new BitSet();
  private @Nullable ClusterView appliedView;

  public PartitionStates(NodeContext context, Topology topology) {
    this.context = context;
    this.store = context.store();
    this.topology = topology;
    this.blob = new BlobWriter<>(context, "repair-times", Saved.class, this::createSaved);
    Saved saved = blob.readBlob();
    if (saved != null && saved.position().compareTo(store.getRecoveredPosition()) <= 0) {
      saved
          .times()
          .forEach(
              (index, times) ->
                  getTimes(index)
                      .restoreTimes(times.completeMs(), times.settledMs(), times.settledMs()));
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

  /** Returns whether this process has ever reset the partition or discarded versions in it. */
  public boolean mayHaveDroppedKeys(int partitionIndex) {
    return resetPartitions.get(partitionIndex);
  }

  /** {@code partitionIndex} must be in the view. */
  public Times getTimes(int partitionIndex) {
    while (timesByPartition.size() <= partitionIndex) {
      timesByPartition.add(new Times());
    }
    return timesByPartition.get(partitionIndex);
  }

  /** Called for each client write. */
  public long getSealTimeMs(int partitionIndex) {
    Adoption adoption = findAdoption(partitionIndex);
    return adoption == null ? getTimes(partitionIndex).sealMs : adoption.commonMs;
  }

  /** Returns whether {@code delta} has a version or a vector entry from below the seal. */
  public boolean reachesBelowSeal(int partitionIndex, KeyState delta) {
    return delta.getOldestTimeMs() < getSealTimeMs(partitionIndex);
  }

  public long getCompleteTimeMs(int partitionIndex) {
    return getTimes(partitionIndex).completeMs;
  }

  public long getCommonTimeMs(int partitionIndex) {
    return getTimes(partitionIndex).commonMs;
  }

  public long getSettledTimeMs(int partitionIndex) {
    return getTimes(partitionIndex).settledMs;
  }

  public boolean isAdopting(int partitionIndex) {
    return findAdoption(partitionIndex) != null;
  }

  @Nullable Adoption findAdoption(int partitionIndex) {
    return adoptions.isEmpty() ? null : adoptions.get(partitionIndex);
  }

  /**
   * Clears the times and the watermark, because a version that the sweep discards may have replaced
   * one of any age, which must be fetched again. For the same reason adoptions must not overlap.
   */
  Adoption beginAdoption(int partitionIndex, long commonMs) {
    clearTimes(partitionIndex);
    resetPartitions.set(partitionIndex);
    var adoption = new Adoption(partitionIndex, commonMs);
    adoptions.put(partitionIndex, adoption);
    return adoption;
  }

  public CompletableFuture<Void> raiseWatermark(int partitionIndex, long watermarkMs) {
    return watermarkMs > store.getWatermarkMs(partitionIndex)
            && !foreignPartitions.get(partitionIndex)
        ? store.setWatermarkMs(partitionIndex, watermarkMs)
        : CompletableFuture.completedFuture(null);
  }

  private Saved createSaved() {
    Map<Integer, SavedTimes> saved = new TreeMap<>();
    for (int index = 0; index < timesByPartition.size(); index++) {
      Times times = timesByPartition.get(index);
      if (times.completeMs != 0) {
        saved.put(index, new SavedTimes(times.completeMs, times.settledMs));
      }
    }
    return new Saved(store.getDurablePosition(), saved);
  }

  private void applyView() {
    ClusterView view = topology.getView();
    if (view == null) {
      return;
    }
    boolean hasCheckedWatermarks = appliedView != null;
    for (Placement placement : view.listChangedPlacements(appliedView)) {
      int index = placement.partitionIndex();
      boolean isForeign = !placement.isOwner(context.selfId());
      if (isForeign && !foreignPartitions.get(index)) {
        resetPartition(index);
      } else if (!hasCheckedWatermarks) {
        // A crash can separate the saved times from the watermark. Either alone proves nothing.
        long watermarkMs = store.getWatermarkMs(index);
        if (watermarkMs == 0 || getSettledTimeMs(index) < watermarkMs) {
          clearTimes(index);
        }
      }
      foreignPartitions.set(index, isForeign);
    }
    appliedView = view;
  }

  private void resetPartition(int partitionIndex) {
    clearTimes(partitionIndex);
    resetPartitions.set(partitionIndex);
    generations.remove(partitionIndex);
    treeIdentities.remove(partitionIndex);
    resetListeners.forEach(listener -> listener.accept(partitionIndex));
  }

  private void clearTimes(int partitionIndex) {
    if (getCompleteTimeMs(partitionIndex) != 0) {
      blob.requestWrite();
    }
    timesByPartition.set(partitionIndex, new Times());
    if (store.getWatermarkMs(partitionIndex) != 0) {
      Futures.detachFuture(context.loop(), store.setWatermarkMs(partitionIndex, 0));
    }
  }
}
