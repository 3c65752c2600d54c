package dev.weir.core.replication.watermark;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.StoreStatus;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Lets the store drop the keys of which everything has expired, while an overdue member stops the
 * watermark and the disk runs short of space. See journal/purge.md and model/purge.pml.
 *
 * <p>Invariant: below the purge time of a partition, this node durably refuses new writes, and its
 * copy has merged every write that got {@code OK}. So no purged marker covers a write that this
 * node accepts later, and none had a value of a quorum left to replace.
 *
 * <p>Thread ownership: the event loop.
 */
final class Purger {
  private final RepairContext context;
  private final PartitionPuller sync;
  private final CatchUp catchUp;
  private final OptionalLong timeoutMs;
  private final long stepMs;

  /** Every running member has raised its horizon by then, so the floor refuses no write. */
  private final long floorDelayMs;

  private final Set<Integer> syncingPartitions = new HashSet<>();

  Purger(
      RepairContext context,
      PartitionPuller sync,
      CatchUp catchUp,
      long roundIntervalMs,
      long stepMs) {
    this.stepMs = stepMs;
    this.context = context;
    this.sync = sync;
    this.catchUp = catchUp;
    this.timeoutMs = context.node().settings().get(Absence.TIMEOUT_MS);
    this.floorDelayMs = 2 * (roundIntervalMs + ClusterMonotonicClock.FLOOR_LAG_MS);
    context.partitions().addResetListener(index -> context.store().setPurgeTimeMs(index, 0));
  }

  /** This needs no view, so that no floor refuses the writes of a node whose view is late. */
  void raiseWriteHorizon() {
    if (isEnabled()) {
      context.node().stamps().raiseWriteHorizon(computeHorizonMs());
    }
  }

  private boolean isEnabled() {
    return timeoutMs.isPresent();
  }

  private long computeHorizonMs() {
    return context.node().stamps().getTrailingHorizonMs() - timeoutMs.orElseThrow();
  }

  /** The store has merged every write that this node accepted below {@code savedFloorMs}. */
  void runRound(ClusterView view, long savedFloorMs) {
    raiseWriteHorizon();
    if (!isEnabled()
        || view.getOverdueNodes().isEmpty()
        || view.getControl().absence().purgeHeld()) {
      return;
    }
    context
        .node()
        .stamps()
        .raiseHorizonFloor((computeHorizonMs() - floorDelayMs) / stepMs * stepMs);
    boolean isScarce = isDiskSpaceScarce();
    long purgeTimeMs = savedFloorMs / stepMs * stepMs;
    for (int partitionIndex : context.getOwnedPartitions()) {
      long previousTimeMs = context.store().getPurgeTimeMs(partitionIndex);
      // Replicas that paused their purges at different times would never have equal trees.
      boolean hasStarted = previousTimeMs > context.store().getWatermarkMs(partitionIndex);
      if ((isScarce || hasStarted) && purgeTimeMs > previousTimeMs && canPurge(partitionIndex)) {
        advancePartition(view, partitionIndex, purgeTimeMs);
      }
    }
  }

  /**
   * A purge can let a replaced value return, so it waits until the store has taken two thirds of
   * the space that it can use. The room that it must keep free, which grows with its index, counts
   * as taken. The last third lasts until the purged keys have left the disk.
   */
  private boolean isDiskSpaceScarce() {
    StoreStatus status = context.store().getStatus();
    return status.diskLow()
        || context.store().getClientQuotaBytes()
            < (status.diskBytes() + status.freeDiskBytes()) / 3;
  }

  /** After a data loss, a restore may bring values that the expired writes have replaced. */
  private boolean canPurge(int partitionIndex) {
    return catchUp.isCaughtUp(partitionIndex) && !catchUp.getLossRecords().hasLoss(partitionIndex);
  }

  private void advancePartition(ClusterView view, int partitionIndex, long timeMs) {
    List<NodeId> sources =
        context.getOtherReplicas(partitionIndex).stream()
            .filter(node -> !view.getOverdueNodes().contains(node))
            .toList();
    if (sources.isEmpty() || !syncingPartitions.add(partitionIndex)) {
      return;
    }
    Placement placement = view.getPlacement(partitionIndex);
    long generation = context.partitions().getGeneration(partitionIndex);
    Futures.detachFuture(
        context.loop(),
        Futures.forEachItem(
                context.loop(),
                sources,
                1,
                source ->
                    sync.syncFrom(partitionIndex, source, PullOptions.of(WorkClass.WATERMARK))
                        .thenAccept(result -> Watermarks.checkSource(source, result, placement)))
            .thenRun(
                () -> {
                  if (context.partitions().getGeneration(partitionIndex) == generation
                      && canPurge(partitionIndex)) {
                    context.store().setPurgeTimeMs(partitionIndex, timeMs);
                  }
                })
            .whenComplete((result, failure) -> syncingPartitions.remove(partitionIndex)));
  }
}
