package dev.weir.core.replication;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.catchup.InSyncReporter;
import dev.weir.core.replication.catchup.LossDetection;
import dev.weir.core.replication.exchange.Exchange;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.pull.Deliveries;
import dev.weir.core.replication.pull.OfferReceiver;
import dev.weir.core.replication.pull.OldWritePush;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PartitionStates;
import dev.weir.core.replication.pull.PullSource;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.pull.RepairCounters;
import dev.weir.core.replication.pull.SkippedWriteMerger;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.watermark.CollectionHolds;
import dev.weir.core.replication.watermark.Watermarks;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Setting;
import dev.weir.core.store.StoreStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A node's anti-entropy: the continuous exchange, catch-up, the watermark and operator repairs.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Repair {
  public static final List<Setting<?>> SETTINGS =
      List.of(
          ClusterMonotonicClock.GRACE,
          ClusterMonotonicClock.COUNT_DOWNTIME,
          Exchange.FAR_BEHIND_KEY_COUNT);

  private final RepairContext context;
  private final PartitionPuller sync;
  private final LossDetection lossDetection;
  private final Deliveries deliveries;
  private final CatchUp catchUp;
  private final InSyncReporter inSyncReporter;
  private final Watermarks watermarks;

  private final Exchange exchange;
  private final ManualRepair manualRepair;
  private final CatchUpMeter catchUpMeter;

  /** {@code isPeerUsable} is false for a peer that is unreachable or cooling down. */
  public Repair(
      NodeContext node,
      Topology topology,
      Scheduler scheduler,
      Handoff handoff,
      Predicate<NodeId> isPeerUsable) {
    context =
        new RepairContext(
            node,
            topology,
            scheduler,
            isPeerUsable,
            new PartitionStates(node, topology),
            new RepairCounters());
    sync = new PartitionPuller(context);
    lossDetection = new LossDetection(context);
    catchUp = new CatchUp(context, sync, lossDetection);
    deliveries = new Deliveries(context, sync);

    inSyncReporter = new InSyncReporter(context, sync, catchUp);
    watermarks = new Watermarks(context, sync, catchUp, handoff);
    exchange = new Exchange(context, sync, catchUp, watermarks);

    manualRepair = new ManualRepair(context, sync);
    catchUpMeter = new CatchUpMeter(context, catchUp, exchange);
  }

  /** Must run before any component that deletes the data of a partition that the node has left. */
  public void start() {
    context.partitions().start();
    new PullSource(context, catchUp::isCaughtUp, catchUp::isCopyLost, catchUp::isSynced).start();
    sync.start();
    lossDetection.start();
    deliveries.start();
    new OfferReceiver(context, sync, deliveries).start();
    catchUp.start();
    context.store().setCatchUpCheck(this::needsMissingWrites);

    watermarks.start();
    exchange.start();
    catchUpMeter.start();
    new OldWritePush(context, deliveries).start();
    new SkippedWriteMerger(context, sync, catchUp::isCaughtUp).start();
  }

  /** A replica owes reads every acknowledged write, also after a pause that kept it caught up. */
  private boolean needsMissingWrites(int partitionIndex) {
    return context.getOwnedPartitions().contains(partitionIndex)
        && (!catchUp.isCaughtUp(partitionIndex)
            || context.getPlacement(partitionIndex).isReplica(context.node().selfId()));
  }

  public CollectionHolds getCollectionHolds() {
    return watermarks.getHolds();
  }

  /** See {@link Watermarks#mayHoldSkippedLastCopy}. */
  public boolean mayHoldSkippedLastCopy() {
    return watermarks.mayHoldSkippedLastCopy();
  }

  /** See {@link Watermarks#setUnconfirmedPartnerCheck}. */
  public void setUnconfirmedPartnerCheck(BooleanSupplier check) {
    watermarks.setUnconfirmedPartnerCheck(check);
  }

  public Deliveries getDeliveries() {
    return deliveries;
  }

  public PartitionPuller getPuller() {
    return sync;
  }

  /** See {@link Exchange#getSyncLagsMs}. */
  public Map<NodeId, Long> getSyncLagsMs() {
    return exchange.getSyncLagsMs();
  }

  /** See {@link Exchange#getSyncLagMs}. */
  public long getSyncLagMs(int partitionIndex, NodeId peer) {
    return exchange.getSyncLagMs(partitionIndex, peer);
  }

  /**
   * Returns whether this replica has all that {@code peer} had of the partition at {@code nanos}.
   */
  public boolean hasSyncedSince(int partitionIndex, NodeId peer, long nanos) {
    return exchange.getSyncLagMs(partitionIndex, peer)
        < TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - nanos);
  }

  /** Returns whether this node may hold old writes that no other replica has found yet. */
  public boolean hasPendingBackfill(int partitionIndex) {
    return context.partitions().hasBackfillRequest(partitionIndex);
  }

  /** See {@link Exchange#isBehind()}. */
  public boolean isBehind() {
    return exchange.isBehind();
  }

  /** See {@link Exchange#isFarBehind}. */
  public boolean isFarBehind() {
    return exchange.isFarBehind();
  }

  /** Returns false for a peer that is unreachable or cooling down. */
  public boolean isPeerUsable(NodeId peer) {
    return context.isPeerUsable().test(peer);
  }

  /**
   * Returns whether a copy that may have no space to catch up can serve a read of all replicas. It
   * must hold no value whose replacement another replica has collected.
   */
  public boolean countsWithAllReplicas(int partitionIndex) {
    if (!exchange.hasReachedPeerWatermarks(partitionIndex)
        || !catchUp.lacksOnlySyncs(partitionIndex)) {
      return false;
    }
    StoreStatus status = context.store().getStatus();
    return status.diskLow() || status.hasFullDisk();
  }

  public long getCompleteTimeMs(int partitionIndex) {
    return context.partitions().getCompleteTimeMs(partitionIndex);
  }

  public InSyncReporter getInSyncReporter() {
    return inSyncReporter;
  }

  public LossDetection getLossDetection() {
    return lossDetection;
  }

  public CatchUp getCatchUp() {
    return catchUp;
  }

  /**
   * Starts a sync of every owned partition from both other replicas, and returns at once.
   *
   * @param isFull whether to rebuild each tree from the data first, and compare by key hash
   */
  public void startRepair(boolean isFull) {
    manualRepair.startRepair(isFull);
  }

  /**
   * Checks that each owned partition holds, or has replaced, every write that its other replicas
   * hold now. It repairs nothing, and allows for writes in flight.
   */
  public CompletableFuture<VerifyResult> verifyReplicas() {
    List<Integer> partitionIndexes = context.getOwnedPartitions();
    List<VerifyResult.Failure> failures = new ArrayList<>();
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    for (NodeId peer : context.getPeers()) {
      List<Integer> sharedIndexes =
          partitionIndexes.stream()
              .filter(index -> context.getOtherReplicas(index).contains(peer))
              .toList();
      for (var check : sync.verifyAgainst(peer, sharedIndexes).entrySet()) {
        checks.add(
            check
                .getValue()
                .exceptionally(
                    failure -> {
                      String reason =
                          String.valueOf(context.loop().failIfUnexpected(failure).getMessage());
                      failures.add(new VerifyResult.Failure(check.getKey(), peer.name(), reason));
                      return null;
                    }));
      }
    }
    return Futures.collectResults(checks)
        .thenApply(
            results -> {
              failures.sort(Comparator.comparingInt(VerifyResult.Failure::partitionIndex));
              return new VerifyResult(partitionIndexes.size(), failures);
            });
  }

  /** Returns the most bytes that this node has awaited from one source. */
  public long getPeakUnacknowledgedBytes() {
    return sync.getPeakUnacknowledgedBytes();
  }

  public RepairStatus getStatus() {
    RepairCounters counters = context.counters();
    long oldestWatermarkMs =
        context.getOwnedPartitions().stream()
            .mapToLong(context.store()::getWatermarkMs)
            .min()
            .orElse(0);
    return new RepairStatus(
        manualRepair.isRunning(),
        counters.treesRebuilt,
        counters.keysRepaired,
        counters.keysScanned,
        counters.bytesReceived,
        counters.bytesSent,
        manualRepair.getPendingPartitionCount(),
        manualRepair.getFailedPartitionCount(),
        catchUp.countPartitionsNotCaughtUp(),
        exchange.countDivergentBuckets(),
        oldestWatermarkMs,
        watermarks.getLagMs(oldestWatermarkMs),
        manualRepair.getProgress(),
        manualRepair.getLastError(),
        catchUpMeter.sampleProgress());
  }
}
