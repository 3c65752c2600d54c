package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers a copy to the other replicas if it may hold a write below their watermark that they
 * lack, as an old disk can. No comparison by write time reaches such a write.
 *
 * <p>Thread ownership: the event loop.
 */
public final class OldWritePush {
  private static final long ROUND_INTERVAL_MS = 2_000;
  private static final int PARALLEL_PARTITION_COUNT = 2;

  private final RepairContext context;
  private final Deliveries deliveries;
  private boolean isRoundRunning;

  public OldWritePush(RepairContext context, Deliveries deliveries) {
    this.context = context;
    this.deliveries = deliveries;
  }

  public void start() {
    context.loop().scheduleRepeating(ROUND_INTERVAL_MS, this::runRound);
  }

  private void runRound() {
    if (isRoundRunning) {
      return;
    }
    isRoundRunning = true;
    Futures.detachFuture(
        context.loop(),
        Futures.forEachItem(
                context.loop(),
                context.partitions().listBackfillRequests(),
                PARALLEL_PARTITION_COUNT,
                request -> Futures.toOptional(context.loop(), offerPartition(request)))
            .thenRun(() -> isRoundRunning = false));
  }

  /** Returns whether the request is finished. */
  private CompletableFuture<Boolean> offerPartition(Map.Entry<Integer, Long> request) {
    int partitionIndex = request.getKey();
    List<NodeId> replicas = context.getOtherReplicas(partitionIndex);
    if (!replicas.stream().allMatch(context.isPeerUsable())) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.forEachItem(
            context.loop(),
            replicas,
            1,
            replica ->
                deliveries.deliverCopy(
                    replica, context.getPlacement(partitionIndex), WorkClass.COMPARISON))
        .thenApply(
            result -> context.partitions().finishBackfill(partitionIndex, request.getValue()));
  }
}
