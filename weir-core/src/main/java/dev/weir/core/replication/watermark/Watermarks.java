package dev.weir.core.replication.watermark;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PartitionStates;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.PullResult;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.tree.HashTree;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Advances the watermarks of the owned partitions. Invariant: a watermark passes the horizon of a
 * write that is or will be acknowledged only when all three replicas durably hold that write, or
 * what replaced it.
 *
 * <ol>
 *   <li>Every member reports that it refuses writes with a horizon below a time T, and has
 *       delivered its hints of such writes. Each of them is then on at least one replica.
 *   <li>A replica that knows T syncs from both others, and is then complete to T.
 *   <li>The watermark rises to the least of the three complete times.
 * </ol>
 *
 * <p>Nothing advances during a transfer, or without three caught-up replicas. Neither does it after
 * an unacknowledged data loss, since a restore may still bring the lost writes. It resumes once
 * every member has a later loss epoch, whose floors do not cover them.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Watermarks {
  private static final long MIN_ROUND_INTERVAL_MS = 500;
  private static final long MAX_ROUND_INTERVAL_MS = 10_000;
  private static final long CLOCK_POLL_INTERVAL_MS = 20;

  /** A report moves one level of the tree, and needs no disk write. */
  private static final int REPORTS_PER_ROUND = 5;

  /**
   * One owned partition since its placement or the loss epoch last changed, at {@code
   * sinceViewEpoch}.
   */
  private record Ownership(
      Placement placement,
      long lossEpoch,
      long sinceViewEpoch,
      long sinceNanos,
      Map<NodeId, Long> peerCompleteTimesMs) {}

  private final RepairContext context;
  private final PartitionStates partitions;
  private final PartitionPuller sync;
  private final CatchUp catchUp;
  private final HorizonAggregator aggregator;
  private final Purger purger;
  private final long roundIntervalMs;

  /** Complete times are multiples of this, and so of the width of a time bucket. */
  private final long stepMs;

  private final Map<Integer, Ownership> ownerships = new HashMap<>();
  private final Set<Integer> syncingPartitions = new HashSet<>();
  private BooleanSupplier hasUnconfirmedPartner = () -> false;

  public Watermarks(RepairContext context, PartitionPuller sync, CatchUp catchUp, Handoff handoff) {
    long graceMs = context.node().settings().get(ClusterMonotonicClock.GRACE);
    this.context = context;
    this.partitions = context.partitions();
    this.sync = sync;
    this.catchUp = catchUp;
    this.aggregator = new HorizonAggregator(context, handoff, this::hasUndeliveredSkippedWrites);
    this.roundIntervalMs =
        Math.max(MIN_ROUND_INTERVAL_MS, Math.min(MAX_ROUND_INTERVAL_MS, graceMs / 20));
    this.stepMs = (graceMs / 4) & -HashTree.BUCKET_WIDTH_MS;
    this.purger = new Purger(context, sync, catchUp, roundIntervalMs, stepMs);
    partitions.addResetListener(ownerships::remove);
  }

  public void start() {
    aggregator.start();
    long reportIntervalMs = Math.max(MIN_ROUND_INTERVAL_MS, roundIntervalMs / REPORTS_PER_ROUND);
    scheduleWithBackoff(MIN_ROUND_INTERVAL_MS, reportIntervalMs, aggregator::reportFloors);
    scheduleWithBackoff(MIN_ROUND_INTERVAL_MS, roundIntervalMs, this::runRound);
    raiseFirstWriteHorizon();
  }

  /** After an outage of all nodes, the cluster is degraded until about four rounds have run. */
  private void scheduleWithBackoff(long delayMs, long maxDelayMs, Runnable task) {
    context
        .loop()
        .scheduleMillis(
            delayMs,
            () -> {
              task.run();
              scheduleWithBackoff(Math.min(maxDelayMs, delayMs + delayMs / 8), maxDelayMs, task);
            });
  }

  /**
   * A peer may raise its floor before this node's first round, and would then refuse its writes.
   */
  private void raiseFirstWriteHorizon() {
    if (context.node().stamps().hasHeardFromPeer()) {
      purger.raiseWriteHorizon();
    } else {
      context.loop().scheduleMillis(CLOCK_POLL_INTERVAL_MS, this::raiseFirstWriteHorizon);
    }
  }

  /**
   * A skipped write can be the last copy of a {@code HINTED} write of any partition, so it counts
   * as an undelivered hint while this node has an unacknowledged data loss, or may still find one.
   * A replica has the loss records of a partition once it is caught up.
   *
   * <p>A node without partitions has no catch-up that would end the loss of its disk. It finds a
   * lost partner in that partner's queries.
   */
  public boolean mayHoldSkippedLastCopy() {
    if (!context.store().hasSkippedWrites()) {
      return false;
    }
    if (context.topology().getView() != null && context.getOwnedPartitions().isEmpty()) {
      return !catchUp.getLossRecords().listLosses().isEmpty();
    }
    return catchUp.hasOpenLoss()
        || context.getOwnedPartitions().stream()
            .filter(index -> context.getPlacement(index).isReplica(context.node().selfId()))
            .anyMatch(index -> !catchUp.isCaughtUp(index));
  }

  /** {@code check} tells whether a write that this disk has lost may be on only one other node. */
  public void setUnconfirmedPartnerCheck(BooleanSupplier check) {
    hasUnconfirmedPartner = check;
  }

  /** The loss of an unconfirmed partner's disk is a data loss that this node has yet to find. */
  private boolean hasUndeliveredSkippedWrites() {
    return mayHoldSkippedLastCopy()
        || (context.store().hasSkippedWrites() && hasUnconfirmedPartner.getAsBoolean());
  }

  public CollectionHolds getHolds() {
    return aggregator.holds;
  }

  /** Records the complete time that another replica of an owned partition reported. */
  public void recordCompleteTime(
      int partitionIndex, NodeId peer, long placementEpoch, long completeMs) {
    ClusterView view = context.topology().getView();
    if (view == null || view.getPlacement(partitionIndex).epoch() != placementEpoch) {
      return;
    }
    Ownership ownership = getOwnership(view, partitionIndex);
    partitions.recordPeerCompleteTime(partitionIndex, peer, completeMs);
    Long previousMs = ownership.peerCompleteTimesMs().put(peer, completeMs);
    if (previousMs == null || previousMs != completeMs) {
      advancePartition(view, ownership);
    }
  }

  /** Returns the age of {@code watermarkMs} on the stamp clock; for 0, that of its ownership. */
  public long getLagMs(long watermarkMs) {
    if (watermarkMs != 0) {
      return Math.max(0, context.node().stamps().getMillis() - watermarkMs);
    }
    long nowNanos = context.loop().getNanos();
    return ownerships.values().stream()
        .filter(it -> context.store().getWatermarkMs(it.placement().partitionIndex()) == 0)
        .mapToLong(it -> TimeUnit.NANOSECONDS.toMillis(nowNanos - it.sinceNanos()))
        .max()
        .orElse(0);
  }

  private void runRound() {
    aggregator.saveFloors();
    ClusterView view = context.topology().getView();
    if (view != null) {
      for (int partitionIndex : context.getOwnedPartitions()) {
        advancePartition(view, getOwnership(view, partitionIndex));
      }
      purger.runRound(view, aggregator.getSavedHorizonFloorMs());
    }
  }

  private void advancePartition(ClusterView view, Ownership ownership) {
    int partitionIndex = ownership.placement().partitionIndex();
    if (!canAdvance(ownership)) {
      return;
    }
    long completeMs = partitions.getCompleteTimeMs(partitionIndex);
    long watermarkMs = completeMs;
    for (NodeId replica : context.getOtherReplicas(partitionIndex)) {
      watermarkMs =
          Math.min(watermarkMs, ownership.peerCompleteTimesMs().getOrDefault(replica, 0L));
    }
    partitions.raiseWatermark(partitionIndex, watermarkMs);
    long targetMs = getDeliveredMs(view, ownership) / stepMs * stepMs;
    if (targetMs > completeMs && syncingPartitions.add(partitionIndex)) {
      Futures.detachFuture(
          context.loop(),
          syncFromReplicas(ownership)
              .thenRun(
                  () -> {
                    if (isCurrent(ownership)) {
                      partitions.raiseCompleteTime(partitionIndex, targetMs);
                    }
                  })
              .whenComplete((result, failure) -> syncingPartitions.remove(partitionIndex)));
    }
  }

  /** Returns 0 unless the cluster's floors were computed under the current placement. */
  private long getDeliveredMs(ClusterView view, Ownership ownership) {
    MemberTimeBounds floors = aggregator.getClusterFloors();
    return floors != null
            && floors.minViewEpoch() >= ownership.sinceViewEpoch()
            && floors.maxViewEpoch() <= view.getEpoch()
        ? floors.deliveredMs()
        : 0;
  }

  private CompletableFuture<Void> syncFromReplicas(Ownership ownership) {
    int partitionIndex = ownership.placement().partitionIndex();
    PullOptions options =
        PullOptions.of(WorkClass.WATERMARK).withCancellation(() -> !isCurrent(ownership));
    return Futures.forEachItem(
        context.loop(),
        context.getOtherReplicas(partitionIndex),
        1,
        source ->
            sync.syncFrom(partitionIndex, source, options)
                .thenAccept(result -> checkSource(source, result, ownership.placement())));
  }

  static void checkSource(NodeId source, PullResult result, Placement placement) {
    if (!result.wasSourceCaughtUp() || result.sourcePlacementEpoch() != placement.epoch()) {
      throw new OperationException(
          "node %s is not caught up at placementEpoch=%d of partitionIndex=%d"
              .formatted(source, placement.epoch(), placement.partitionIndex()));
    }
  }

  private boolean canAdvance(Ownership ownership) {
    Placement placement = ownership.placement();
    int partitionIndex = placement.partitionIndex();
    return placement.transfer() == null
        && catchUp.isCaughtUp(partitionIndex)
        && !catchUp.getLossRecords().hasLoss(partitionIndex)
        && catchUp.getLossRecords().listLossPeriods(partitionIndex).stream()
            .allMatch(it -> it.precedesEpoch(ownership.lossEpoch()))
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
    long lossEpoch = view.getControl().lossEpoch();
    if (ownership == null
        || ownership.lossEpoch() != lossEpoch
        || !hasSameOwners(ownership.placement(), placement)) {
      ownership =
          new Ownership(
              placement, lossEpoch, view.getEpoch(), context.loop().getNanos(), new HashMap<>());
      ownerships.put(partitionIndex, ownership);
    }
    return ownership;
  }

  /** A transfer that began and ended between the two placements has raised the epoch. */
  private static boolean hasSameOwners(Placement first, Placement second) {
    return first.epoch() == second.epoch() && Objects.equals(first.transfer(), second.transfer());
  }
}
