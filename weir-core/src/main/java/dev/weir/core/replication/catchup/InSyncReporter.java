package dev.weir.core.replication.catchup;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PartitionPuller;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.InSyncChange.Kind;
import dev.weir.core.ring.InSyncState;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A replica's part in an exclusion. It syncs from the other in-sync replica, and sends that report,
 * the claims of {@link CatchUp} and this node's readmissions to the metadata leader. No client
 * request waits for it. See journal/in-sync-replicas.md.
 *
 * <p>Thread ownership: the event loop.
 */
public final class InSyncReporter {
  private static final long TICK_MS = 100;
  private static final long SYNC_RETRY_DELAY_MS = 500;

  private final RepairContext context;
  private final PartitionPuller sync;
  private final CatchUp catchUp;

  /** By partition: the placement epoch at which this process has synced from a caught-up source. */
  private final Map<Integer, Long> syncedEpochs = new HashMap<>();

  private final Set<Integer> syncingPartitions = new HashSet<>();
  private boolean isSending;

  public InSyncReporter(RepairContext context, PartitionPuller sync, CatchUp catchUp) {
    this.context = context;
    this.sync = sync;
    this.catchUp = catchUp;
  }

  /** {@code isWorking} is this node's answer to the poll by which the leader excludes members. */
  public void start(
      BooleanSupplier isWorking, Function<List<InSyncChange>, CompletableFuture<?>> commitChanges) {
    context
        .loop()
        .scheduleRepeating(
            TICK_MS,
            () -> {
              List<InSyncChange> changes = advanceExclusions();
              if (!changes.isEmpty() && !isSending && isWorking.getAsBoolean()) {
                isSending = true;
                Futures.detachFuture(
                    context.loop(),
                    commitChanges
                        .apply(changes)
                        .whenComplete((result, failure) -> isSending = false));
              }
            });
  }

  /** Starts the missing syncs, and returns the changes that the view lacks. */
  private List<InSyncChange> advanceExclusions() {
    NodeId selfId = context.node().selfId();
    List<InSyncChange> changes = new ArrayList<>();
    for (int partitionIndex : context.getOwnedPartitions()) {
      Placement placement = context.getPlacement(partitionIndex);
      InSyncState state = placement.inSync();
      if (state.excluded() == null) {
        continue;
      }
      if (state.isExcluded(selfId) && catchUp.isCaughtUp(partitionIndex)) {
        changes.add(InSyncChange.of(Kind.READMIT, placement));
      } else if (state.isExcluded(selfId) || state.syncedReplicas().contains(selfId)) {
        catchUp.findPendingClaim(placement).ifPresent(changes::add);
      } else if (syncedEpochs.getOrDefault(partitionIndex, -1L) == placement.epoch()) {
        changes.add(InSyncChange.of(Kind.REPORT_SYNC, placement));
      } else {
        context.getOtherReplicas(partitionIndex).stream()
            .filter(replica -> !state.isExcluded(replica))
            .forEach(source -> startSync(placement, source));
      }
    }
    return changes;
  }

  /** A source with this epoch on disk acknowledges no more writes with the excluded replica. */
  private void startSync(Placement placement, NodeId source) {
    int partitionIndex = placement.partitionIndex();
    if (!syncingPartitions.add(partitionIndex)) {
      return;
    }
    PullOptions options =
        PullOptions.of(WorkClass.CATCH_UP)
            .withMinPlacementEpoch(placement.epoch())
            .withCancellation(
                () -> context.getPlacement(partitionIndex).epoch() != placement.epoch());
    CompletableFuture<Boolean> isSynced =
        sync.syncFrom(partitionIndex, source, options)
            .thenCompose(
                result ->
                    catchUp
                        .getLossRecords()
                        .exchangeRecords(partitionIndex, source)
                        .thenApply(exchanged -> result.wasSourceCaughtUp()));
    Futures.detachFuture(
        context.loop(),
        Futures.toOptional(context.loop(), isSynced)
            .thenCompose(
                outcome -> {
                  if (outcome.orElse(false)) {
                    syncedEpochs.put(partitionIndex, placement.epoch());
                  }
                  return context.loop().delayMillis(SYNC_RETRY_DELAY_MS);
                })
            .thenRun(() -> syncingPartitions.remove(partitionIndex)));
  }
}
