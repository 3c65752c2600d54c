package dev.weir.core.repair.watermark;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.catchup.CatchUp;
import dev.weir.core.repair.sync.PartitionStates;
import dev.weir.core.repair.sync.PartitionSync;
import dev.weir.core.repair.sync.RepairContext;
import dev.weir.core.repair.sync.SyncOptions;
import dev.weir.core.repair.sync.SyncQueue;
import dev.weir.core.repair.sync.SyncResult;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.Setting;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.tree.HashTree;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Advances the watermarks of the owned partitions, in four ordered steps.
 *
 * <ol>
 *   <li>Every member reports that it holds no hint below a time H, at least the grace period ago.
 *       Each write stamped below H is then on at least one replica.
 *   <li>A replica that knows H syncs from both others, and raises its seal and its complete time to
 *       H. A restored disk may have added a write below H to some replicas, but now adds no more.
 *   <li>Once all three are complete up to H, each syncs from both others again, which spreads such
 *       writes, and raises its settled time to H.
 *   <li>The watermark rises to the least of the three settled times.
 * </ol>
 *
 * <p>A replica that is rolled back loses its seal, and repeats step 2. Its sync from a peer that
 * has begun step 3 finds that peer's common time, and discards what the peer lacks. A peer that
 * begins step 3 later fetches what the replica holds.
 *
 * <p>Nothing advances during a transfer, or without three caught-up replicas.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Watermarks {
  /** The minimum exceeds a write's deadline plus the clock skew that goes uncorrected. */
  public static final Setting<Long> GRACE =
      Setting.ofLong("tombstone.grace_ms", 600_000, 5_000, 365L * 24 * 3_600_000);

  /** What another replica reported; see {@link PartitionStates}. */
  public record PeerTimes(long completeMs, long settledMs, long watermarkMs) {}

  private static final PeerTimes NO_TIMES = new PeerTimes(0, 0, 0);
  private static final long MIN_ROUND_INTERVAL_MS = 500;
  private static final long MAX_ROUND_INTERVAL_MS = 10_000;

  /** One owned partition since its placement last changed, which was at {@code sinceViewEpoch}. */
  private record Ownership(
      Placement placement, long sinceViewEpoch, Map<NodeId, PeerTimes> peerTimes) {}

  private final RepairContext context;
  private final PartitionStates partitions;
  private final PartitionSync sync;
  private final CatchUp catchUp;
  private final SyncQueue queue;
  private final HorizonAggregator aggregator;
  private final long roundIntervalMs;

  /** The least gain for which a partition is synced. */
  private final long stepMs;

  private final Map<Integer, Ownership> ownerships = new HashMap<>();
  private final Set<Integer> syncingPartitions = new HashSet<>();

  public Watermarks(RepairContext context, PartitionSync sync, CatchUp catchUp) {
    long graceMs = context.node().settings().get(GRACE);
    this.context = context;
    this.partitions = context.partitions();
    this.sync = sync;
    this.catchUp = catchUp;
    this.queue = sync.createQueue();
    this.aggregator = new HorizonAggregator(context, graceMs);
    this.roundIntervalMs =
        Math.max(MIN_ROUND_INTERVAL_MS, Math.min(MAX_ROUND_INTERVAL_MS, graceMs / 20));
    this.stepMs = graceMs / 4;
    partitions.addResetListener(ownerships::remove);
  }

  public void start() {
    aggregator.start();
    context.loop().scheduleRepeating(roundIntervalMs, this::runRound);
  }

  /** Takes note of what another replica of an owned partition reported in an exchange. */
  public void recordPeerTimes(
      int partitionIndex, NodeId peer, long placementEpoch, PeerTimes times) {
    ClusterView view = context.topology().getView();
    if (view == null || view.getPlacement(partitionIndex).epoch() != placementEpoch) {
      return;
    }
    Ownership ownership = getOwnership(view, partitionIndex);
    PeerTimes previous = ownership.peerTimes().put(peer, times);
    if (times.watermarkMs() <= partitions.getSettledTimeMs(partitionIndex)) {
      Futures.detachFuture(
          context.loop(), partitions.raiseWatermark(partitionIndex, times.watermarkMs()));
    }
    if (!times.equals(previous)) {
      advancePartition(view, ownership);
    }
  }

  private void runRound() {
    aggregator.runRound();
    ClusterView view = context.topology().getView();
    if (view != null) {
      for (int partitionIndex : context.getOwnedPartitions()) {
        advancePartition(view, getOwnership(view, partitionIndex));
      }
    }
  }

  /** Replicas follow the highest complete time, because step 3 needs them to reach a common one. */
  private void advancePartition(ClusterView view, Ownership ownership) {
    int partitionIndex = ownership.placement().partitionIndex();
    if (!canAdvance(ownership.placement())) {
      return;
    }
    long settledMs = partitions.getSettledTimeMs(partitionIndex);
    long watermarkMs =
        Math.min(settledMs, summarizePeers(ownership, PeerTimes::settledMs).getMin());
    Futures.detachFuture(context.loop(), partitions.raiseWatermark(partitionIndex, watermarkMs));
    if (syncingPartitions.contains(partitionIndex)) {
      return;
    }
    PartitionStates.Times times = partitions.getTimes(partitionIndex);
    long sealMs = partitions.getSealTimeMs(partitionIndex);
    long completeMs = partitions.getCompleteTimeMs(partitionIndex);
    LongSummaryStatistics peerCompleteMs = summarizePeers(ownership, PeerTimes::completeMs);
    long horizonMs = getHorizonMs(view, ownership);
    if (sealMs > completeMs) { // The store sync of step 2 failed.
      runStep(partitionIndex, times.raiseCompleteTime(sealMs));
    } else if (settledMs < completeMs && peerCompleteMs.getMin() >= completeMs) {
      runStep(partitionIndex, settlePartition(ownership, times, completeMs));
    } else if (peerCompleteMs.getMax() > completeMs) {
      runStep(partitionIndex, completePartition(ownership, times, 0));
    } else if (settledMs == completeMs && horizonMs - completeMs >= stepMs) {
      // On a bucket boundary, so that collection never changes a bucket that is still compared.
      long targetMs = horizonMs & -HashTree.BUCKET_WIDTH_MS;
      runStep(partitionIndex, completePartition(ownership, times, targetMs));
    }
  }

  private LongSummaryStatistics summarizePeers(
      Ownership ownership, ToLongFunction<PeerTimes> field) {
    return context.getOtherReplicas(ownership.placement().partitionIndex()).stream()
        .map(replica -> ownership.peerTimes().getOrDefault(replica, NO_TIMES))
        .mapToLong(field)
        .summaryStatistics();
  }

  /** Returns 0 unless the cluster's horizon was computed under the current placement. */
  private long getHorizonMs(ClusterView view, Ownership ownership) {
    HintHorizon horizon = aggregator.getClusterHorizon();
    return horizon != null
            && horizon.minViewEpoch() >= ownership.sinceViewEpoch()
            && horizon.maxViewEpoch() <= view.getEpoch()
        ? horizon.timeMs()
        : 0;
  }

  private void runStep(int partitionIndex, CompletableFuture<Void> step) {
    syncingPartitions.add(partitionIndex);
    Futures.detachFuture(
        context.loop(),
        step.whenComplete((result, failure) -> syncingPartitions.remove(partitionIndex)));
  }

  /** A sync from a replica also makes this copy complete up to that replica's complete time. */
  private CompletableFuture<Void> completePartition(
      Ownership ownership, PartitionStates.Times times, long horizonMs) {
    return syncFromReplicas(ownership)
        .thenCompose(
            sourceCompleteMs ->
                isCurrent(ownership)
                    ? times.raiseCompleteTime(Math.max(horizonMs, sourceCompleteMs.getMax()))
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> settlePartition(
      Ownership ownership, PartitionStates.Times times, long completeMs) {
    times.raiseCommonTime(completeMs);
    return syncFromReplicas(ownership)
        .thenAccept(
            sourceCompleteMs -> {
              if (isCurrent(ownership) && sourceCompleteMs.getMin() >= completeMs) {
                times.raiseSettledTime(completeMs);
              }
            });
  }

  /** Returns the complete times that the other replicas had when their syncs began. */
  private CompletableFuture<LongSummaryStatistics> syncFromReplicas(Ownership ownership) {
    int partitionIndex = ownership.placement().partitionIndex();
    SyncOptions options =
        SyncOptions.of(WorkClass.EXCHANGE).withCancellation(() -> !isCurrent(ownership));
    var sourceCompleteMs = new LongSummaryStatistics();
    return Futures.forEachItem(
            context.loop(),
            context.getOtherReplicas(partitionIndex),
            1,
            source ->
                queue
                    .submitSync(
                        partitionIndex,
                        source,
                        () -> sync.syncFrom(partitionIndex, source, options))
                    .thenAccept(
                        result -> {
                          checkSource(source, result, ownership.placement());
                          sourceCompleteMs.accept(result.sourceCompleteMs());
                        }))
        .thenApply(result -> sourceCompleteMs);
  }

  private static void checkSource(NodeId source, SyncResult result, Placement placement) {
    if (!result.wasSourceCaughtUp() || result.sourcePlacementEpoch() != placement.epoch()) {
      throw new OperationException(
          "node %s is not caught up at placementEpoch=%d of partitionIndex=%d"
              .formatted(source, placement.epoch(), placement.partitionIndex()));
    }
  }

  private boolean canAdvance(Placement placement) {
    int partitionIndex = placement.partitionIndex();
    return placement.transfer() == null
        && catchUp.isCaughtUp(partitionIndex)
        && !partitions.isAdopting(partitionIndex)
        && context.getOtherReplicas(partitionIndex).size() == placement.replicas().size() - 1;
  }

  @SuppressWarnings("ReferenceEquality") // A reset replaces the record with an equal one.
  private boolean isCurrent(Ownership ownership) {
    int partitionIndex = ownership.placement().partitionIndex();
    return ownerships.get(partitionIndex) == ownership
        && hasSameOwners(ownership.placement(), context.getPlacement(partitionIndex));
  }

  private Ownership getOwnership(ClusterView view, int partitionIndex) {
    Placement placement = view.getPlacement(partitionIndex);
    Ownership ownership = ownerships.get(partitionIndex);
    if (ownership == null || !hasSameOwners(ownership.placement(), placement)) {
      ownership = new Ownership(placement, view.getEpoch(), new HashMap<>());
      ownerships.put(partitionIndex, ownership);
    }
    return ownership;
  }

  /** A transfer that began and ended between the two placements has raised the epoch. */
  private static boolean hasSameOwners(Placement first, Placement second) {
    return first.epoch() == second.epoch() && Objects.equals(first.transfer(), second.transfer());
  }
}
