package dev.weir.core.repair.watermark;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.HashTree;
import dev.weir.core.repair.catchup.CatchUp;
import dev.weir.core.repair.sync.AsyncLoops;
import dev.weir.core.repair.sync.PartitionStates;
import dev.weir.core.repair.sync.PartitionSync;
import dev.weir.core.repair.sync.RepairContext;
import dev.weir.core.repair.sync.SyncOptions;
import dev.weir.core.repair.sync.SyncQueue;
import dev.weir.core.repair.sync.SyncResult;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.runtime.Setting;
import dev.weir.core.scheduler.WorkClass;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Advances the watermarks of the owned partitions, in three ordered steps.
 *
 * <ol>
 *   <li>Every member reports that it holds no hint below a time H, at least the grace period ago.
 *       Each write stamped below H is then on at least one replica.
 *   <li>A replica that knows H syncs from both others, and raises its complete time to H.
 *   <li>The watermark rises to the least of the three complete times.
 * </ol>
 *
 * <p>Nothing advances during a transfer, or without three caught-up replicas.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Watermarks {
  /** The minimum exceeds a write's deadline plus the clock skew that goes uncorrected. */
  public static final Setting<Long> GRACE =
      Setting.ofLong("tombstone.grace_ms", 600_000, 5_000, 365L * 24 * 3_600_000);

  private static final long MIN_ROUND_INTERVAL_MS = 500;
  private static final long MAX_ROUND_INTERVAL_MS = 10_000;

  /** One owned partition since its placement last changed, which was at {@code sinceViewEpoch}. */
  private record Ownership(
      Placement placement, long sinceViewEpoch, Map<NodeId, Long> peerCompleteTimesMs) {}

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
      int partitionIndex, NodeId peer, long placementEpoch, long watermarkMs, long completeTimeMs) {
    ClusterView view = context.topology().getView();
    if (view == null || view.getPlacement(partitionIndex).epoch() != placementEpoch) {
      return;
    }
    Ownership ownership = getOwnership(view, partitionIndex);
    ownership.peerCompleteTimesMs().put(peer, completeTimeMs);
    long localCompleteMs = partitions.getCompleteTimeMs(partitionIndex);
    long newWatermarkMs = watermarkMs <= localCompleteMs ? watermarkMs : 0;
    if (canAdvance(ownership.placement())) {
      long leastCompleteMs = localCompleteMs;
      for (NodeId replica : context.getOtherReplicas(partitionIndex)) {
        leastCompleteMs =
            Math.min(leastCompleteMs, ownership.peerCompleteTimesMs().getOrDefault(replica, 0L));
      }
      newWatermarkMs = Math.max(newWatermarkMs, leastCompleteMs);
    }
    AsyncLoops.detachFuture(
        context.loop(), partitions.raiseWatermark(partitionIndex, newWatermarkMs));
  }

  private void runRound() {
    aggregator.runRound();
    ClusterView view = context.topology().getView();
    if (view == null) {
      return;
    }
    HintHorizon horizon = aggregator.getClusterHorizon();
    for (int partitionIndex : context.getOwnedPartitions()) {
      Ownership ownership = getOwnership(view, partitionIndex);
      if (horizon != null
          && horizon.minViewEpoch() >= ownership.sinceViewEpoch()
          && horizon.maxViewEpoch() <= view.getEpoch()
          && horizon.timeMs() - partitions.getCompleteTimeMs(partitionIndex) >= stepMs
          && canAdvance(ownership.placement())
          && syncingPartitions.add(partitionIndex)) {
        // On a bucket boundary, so that collection never changes a bucket that is still compared.
        long targetMs = horizon.timeMs() & -HashTree.BUCKET_WIDTH_MS;
        AsyncLoops.detachFuture(
            context.loop(),
            completePartition(ownership, targetMs)
                .whenComplete((result, failure) -> syncingPartitions.remove(partitionIndex)));
      }
    }
  }

  private CompletableFuture<Void> completePartition(Ownership ownership, long targetMs) {
    int partitionIndex = ownership.placement().partitionIndex();
    SyncOptions options =
        SyncOptions.of(WorkClass.EXCHANGE).withCancellation(() -> !isCurrent(ownership));
    List<NodeId> sources = context.getOtherReplicas(partitionIndex);
    return AsyncLoops.forEachItem(
            context.loop(),
            sources,
            1,
            source ->
                queue
                    .submitSync(
                        partitionIndex,
                        source,
                        () -> sync.syncFrom(partitionIndex, source, options))
                    .thenAccept(result -> checkSource(source, result, ownership.placement())))
        .thenRun(
            () -> {
              if (isCurrent(ownership)) {
                partitions.raiseCompleteTime(partitionIndex, targetMs);
              }
            });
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
