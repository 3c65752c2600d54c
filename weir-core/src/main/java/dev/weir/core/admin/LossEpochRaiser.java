package dev.weir.core.admin;

import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.context.NodeContext;
import dev.weir.core.replication.catchup.LossRecords;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;

/**
 * Asks the metadata leader for a loss epoch above each acknowledged data loss of this node's
 * partitions. Their watermarks wait for it.
 *
 * <p>Thread ownership: the event loop.
 */
public final class LossEpochRaiser {
  private static final long INTERVAL_MS = 500;

  private final NodeContext context;
  private final Topology topology;
  private final ClusterOperations operations;
  private final LossRecords losses;
  private boolean isRaising;

  public LossEpochRaiser(
      NodeContext context, Topology topology, ClusterOperations operations, LossRecords losses) {
    this.context = context;
    this.topology = topology;
    this.operations = operations;
    this.losses = losses;
  }

  public void start() {
    context.loop().scheduleRepeating(INTERVAL_MS, this::raiseEpoch);
  }

  private void raiseEpoch() {
    ClusterView view = topology.getView();
    if (view == null || isRaising) {
      return;
    }
    long requiredEpoch = losses.getRequiredLossEpoch();
    if (requiredEpoch > view.getControl().lossEpoch()) {
      isRaising = true;
      Futures.detachFuture(
          context.loop(),
          operations
              .raiseLossEpoch(requiredEpoch)
              .whenComplete((result, failure) -> isRaising = false));
    }
  }
}
