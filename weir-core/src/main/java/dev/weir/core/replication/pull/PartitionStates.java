package dev.weir.core.replication.pull;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.Store;
import dev.weir.core.store.tree.HashTree;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this node can claim about its own copy of each partition.
 *
 * <p>A copy is <i>complete</i> to a time if it durably holds, or has replaced, every write with a
 * lower horizon that is or will be acknowledged. Invariant: the store's watermark is at most the
 * complete time.
 *
 * <p>Corruption and the loss of ownership <i>reset</i> a partition: both times return to 0 and its
 * generation changes.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PartitionStates {
  /** {@code position} ties the times to the data, in case only the data is rolled back. */
  record Saved(
      LogPosition position, Map<Integer, Long> completeTimesMs, Set<Integer> backfillPartitions) {}

  private record TreeIdentity(HashTree tree, long id) {}

  /** {@code includesOldKeys} is false if the sync relied on the complete time. */
  private record SourceCursor(
      PullCursor cursor, boolean includesOldKeys, int handshakeCount, long syncedNanos) {}

  private final NodeContext context;
  private final Store store;
  private final Topology topology;
  private final BlobWriter<Saved> blob;
  private final Int2LongMap completeTimesMs = new Int2LongOpenHashMap();

  /** By partition: the number of the latest unfinished request for a {@link OldWritePush}. */
  private final Map<Integer, Long> backfillRequests = new TreeMap<>();

  private long backfillRequestCount;

  /** By partition: the peers that were once not ahead of this generation, or caused a backfill. */
  private final Map<Integer, Set<NodeId>> matchedPeers = new HashMap<>();

  /** By partition: the number of running actions of {@link #runAtFixedWatermark}. */
  private final Map<Integer, Integer> watermarkHoldCounts = new HashMap<>();

  /** By partition and source. Not durable: after a restart, the trees find the differences. */
  private final Map<Integer, Map<NodeId, SourceCursor>> cursors = new HashMap<>();

  private final Map<NodeId, Integer> handshakeCounts = new HashMap<>();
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
    this.blob = new BlobWriter<>(context, "complete-times", Saved.class, this::createSaved);
    Saved saved = blob.readBlob();
    LogPosition recovered = store.getRecoveredPosition();
    if (saved != null && saved.position().compareTo(recovered) <= 0) {
      // A start raises the incarnation of a store that has lost data too, and then proves nothing.
      if (saved.position().incarnation() == recovered.incarnation()) {
        completeTimesMs.putAll(saved.completeTimesMs());
      }
      saved.backfillPartitions().forEach(index -> backfillRequests.put(index, 0L));
    }
  }

  public void start() {
    if (!completeTimesMs.isEmpty()) {
      blob.requestWrite(); // With this incarnation, for the next start.
    }
    store.addDataLossListener(this::resetPartition);
    context
        .messenger()
        .addPeerIdentifiedListener(peer -> handshakeCounts.merge(peer.id(), 1, Integer::sum));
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

  /** Returns the cursor at the end of this node's own changes. */
  public CompletableFuture<PullCursor> readEndCursor(int partitionIndex) {
    return store.readTree(
        partitionIndex,
        tree -> new PullCursor(getTreeId(partitionIndex, tree), tree.getChangeSequence()));
  }

  /** Returns how far this copy has passed the changes of {@code source} above the watermark. */
  public PullCursor getCursor(int partitionIndex, NodeId source) {
    return getCursor(partitionIndex, source, PullGoal.Scope.ALL_BUCKETS);
  }

  /** Returns the age of the last finished sync from {@code source}, or {@link Long#MAX_VALUE}. */
  public long getSyncAgeMs(int partitionIndex, NodeId source) {
    SourceCursor last = cursors.getOrDefault(partitionIndex, Map.of()).get(source);
    return last == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - last.syncedNanos());
  }

  /** Returns how far this copy has passed the changes of {@code source} within {@code scope}. */
  PullCursor getCursor(int partitionIndex, NodeId source, PullGoal.Scope scope) {
    SourceCursor last = cursors.getOrDefault(partitionIndex, Map.of()).get(source);
    return last == null
            || last.handshakeCount() != getHandshakeCount(source)
            || (scope.includesOldKeys() && !last.includesOldKeys())
        ? PullCursor.START
        : last.cursor();
  }

  /**
   * A source that resumes a memory snapshot repeats its change sequences, and must connect again.
   * So a new connection voids the cursors of its peer.
   */
  int getHandshakeCount(NodeId source) {
    return handshakeCounts.getOrDefault(source, 0);
  }

  /**
   * The data must be durable already, and the partition not reset since it was fetched.
   *
   * @param handshakeCount {@link #getHandshakeCount} when {@code cursor} arrived
   * @param startNanos when the sync began
   */
  void setCursor(
      int partitionIndex,
      NodeId source,
      PullGoal.Scope scope,
      PullCursor cursor,
      int handshakeCount,
      long startNanos) {
    cursors
        .computeIfAbsent(partitionIndex, index -> new HashMap<>())
        .put(source, new SourceCursor(cursor, scope.includesOldKeys(), handshakeCount, startNanos));
  }

  /** Returns whether this process has ever reset the partition. */
  public boolean mayHaveDroppedKeys(int partitionIndex) {
    return resetPartitions.get(partitionIndex);
  }

  public long getCompleteTimeMs(int partitionIndex) {
    return Math.max(
        completeTimesMs.getOrDefault(partitionIndex, 0L), store.getWatermarkMs(partitionIndex));
  }

  /** The data must be durable already, and the partition not reset since it was fetched. */
  public void raiseCompleteTime(int partitionIndex, long timeMs) {
    if (timeMs > getCompleteTimeMs(partitionIndex) && !foreignPartitions.get(partitionIndex)) {
      completeTimesMs.put(partitionIndex, timeMs);
      blob.requestWrite();
    }
  }

  /** Does nothing unless this copy is complete to {@code watermarkMs}. */
  public void raiseWatermark(int partitionIndex, long watermarkMs) {
    if (watermarkMs > store.getWatermarkMs(partitionIndex)
        && !watermarkHoldCounts.containsKey(partitionIndex)
        && watermarkMs <= getCompleteTimeMs(partitionIndex)) {
      Futures.detachFuture(context.loop(), store.setWatermarkMs(partitionIndex, watermarkMs));
    }
  }

  /** Makes {@link #raiseWatermark} do nothing for the partition until {@code action} ends. */
  CompletableFuture<Void> runAtFixedWatermark(
      int partitionIndex, Supplier<CompletableFuture<Void>> action) {
    watermarkHoldCounts.merge(partitionIndex, 1, Integer::sum);
    return Futures.startAction(action)
        .whenComplete(
            (unused, failure) ->
                watermarkHoldCounts.computeIfPresent(
                    partitionIndex, (index, count) -> count == 1 ? null : count - 1));
  }

  /** A peer that is not ahead of this copy must sync from it before it can be. */
  public void recordPeerCompleteTime(int partitionIndex, NodeId peer, long completeMs) {
    if (completeMs <= getCompleteTimeMs(partitionIndex)) {
      addMatchedPeer(partitionIndex, peer);
    }
  }

  private void addMatchedPeer(int partitionIndex, NodeId peer) {
    matchedPeers.computeIfAbsent(partitionIndex, index -> new HashSet<>()).add(peer);
  }

  /**
   * Returns whether {@code peer} may have reached {@code completeMs} by syncing from another disk.
   */
  boolean mayPredate(int partitionIndex, NodeId peer, long completeMs) {
    return completeMs > getCompleteTimeMs(partitionIndex)
        && !matchedPeers.getOrDefault(partitionIndex, Set.of()).contains(peer);
  }

  /** A backfill offers the whole copy, so it covers every later complete time of {@code peer}. */
  void requestBackfill(int partitionIndex, NodeId peer) {
    addMatchedPeer(partitionIndex, peer);
    requestBackfill(partitionIndex);
  }

  void requestBackfill(int partitionIndex) {
    if (!foreignPartitions.get(partitionIndex)
        && backfillRequests.put(partitionIndex, ++backfillRequestCount) == null) {
      blob.requestWrite();
    }
  }

  public boolean hasBackfillRequest(int partitionIndex) {
    return backfillRequests.containsKey(partitionIndex);
  }

  List<Map.Entry<Integer, Long>> listBackfillRequests() {
    return backfillRequests.entrySet().stream().map(Map.Entry::copyOf).toList();
  }

  /** Returns false if a later request has replaced {@code requestNumber}. */
  boolean finishBackfill(int partitionIndex, long requestNumber) {
    blob.requestWrite();
    return backfillRequests.remove(partitionIndex, requestNumber);
  }

  private Saved createSaved() {
    return new Saved(
        store.getDurablePosition(), new TreeMap<>(completeTimesMs), backfillRequests.keySet());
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
      } else if (!hasCheckedWatermarks && store.getWatermarkMs(index) == 0) {
        // The store clears the watermark when it loses data; a crash can keep the saved time.
        clearTimes(index);
      }
      if (!isForeign && foreignPartitions.get(index)) {
        // Handoff may have deleted what a sync fetched before the view was durable.
        generations.remove(index);
        cursors.remove(index);
      }
      foreignPartitions.set(index, isForeign);
    }
    appliedView = view;
  }

  private void resetPartition(int partitionIndex) {
    clearTimes(partitionIndex);
    resetPartitions.set(partitionIndex);
    matchedPeers.remove(partitionIndex);
    backfillRequests.remove(partitionIndex);
    generations.remove(partitionIndex);
    cursors.remove(partitionIndex);
    treeIdentities.remove(partitionIndex);
    resetListeners.forEach(listener -> listener.accept(partitionIndex));
  }

  private void clearTimes(int partitionIndex) {

    if (completeTimesMs.remove(partitionIndex) != 0) {
      blob.requestWrite();
    }
    if (store.getWatermarkMs(partitionIndex) != 0) {
      Futures.detachFuture(context.loop(), store.setWatermarkMs(partitionIndex, 0));
    }
  }
}
