package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.Deliveries;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers the copy of a transfer target to the replicas, on request. It counts towards {@code
 * HINTED}, but no quorum read includes it before the fence.
 *
 * <p>Thread ownership: the event loop.
 */
public final class TargetDelivery {
  private record Confirmation(long placementEpoch, long startNanos) {}

  private final NodeContext context;
  private final Deliveries deliveries;
  private final Map<Integer, Confirmation> confirmations = new HashMap<>();
  private final Set<Integer> runningIndexes = new HashSet<>();

  public TargetDelivery(NodeContext context, Deliveries deliveries) {
    this.context = context;
    this.deliveries = deliveries;
  }

  /** Returns whether a quorum has every write that this target had at {@code nanos}. */
  public boolean hasDeliveredSince(Placement placement, long nanos) {
    Confirmation last = confirmations.get(placement.partitionIndex());
    return last != null
        && last.placementEpoch() == placement.epoch()
        && last.startNanos() - nanos > 0;
  }

  /** Starts a delivery, unless one is running. */
  public void requestDelivery(Placement placement) {
    int partitionIndex = placement.partitionIndex();
    if (!runningIndexes.add(partitionIndex)) {
      return;
    }
    var confirmation = new Confirmation(placement.epoch(), context.loop().getNanos());
    int[] ownerMask = {placement.getOwnerBit(context.selfId())};
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeId replica : placement.replicas()) {
      calls.add(
          deliveries
              .deliverCopy(replica, placement, WorkClass.HANDOFF)
              .thenRun(
                  () -> {
                    ownerMask[0] |= placement.getOwnerBit(replica);
                    if (placement.isQuorum(ownerMask[0])) {
                      confirmations.put(partitionIndex, confirmation);
                    }
                  }));
    }
    Futures.detachFuture(
        context.loop(),
        Futures.awaitAll(calls)
            .whenComplete((result, failure) -> runningIndexes.remove(partitionIndex)));
  }
}
