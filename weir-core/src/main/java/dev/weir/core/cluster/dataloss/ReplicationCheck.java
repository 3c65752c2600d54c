package dev.weir.core.cluster.dataloss;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes whose copies in one partition this node does not know to be replicated.
 *
 * <p>Thread ownership: the event loop.
 */
record ReplicationCheck(NodeId selfId, Repair repair, Handoff handoff) {
  /**
   * Returns this node unless it has passed on its data, and the replicas from which it has yet to
   * pull. {@code getStartNanos} gives the time from which each node's data counts, or null if that
   * time has not come.
   */
  List<NodeId> listUnreplicatedNodes(
      ClusterView view, Placement placement, Function<NodeId, @Nullable Long> getStartNanos) {
    List<NodeId> nodes = placement.isReplica(selfId) ? placement.replicas() : List.of(selfId);
    return nodes.stream()
        .filter(
            node ->
                !view.isBanned(node) && !isReplicated(placement, node, getStartNanos.apply(node)))
        .toList();
  }

  private boolean isReplicated(Placement placement, NodeId node, @Nullable Long startNanos) {
    // A transfer target acknowledges writes, but neither hands them off nor is compared with a
    // replica.
    if (startNanos == null || placement.isTransferTarget(node)) {
      return false;
    }
    if (!node.equals(selfId)) {
      return repair.hasSyncedSince(placement.partitionIndex(), node, startNanos);
    }
    return placement.isReplica(selfId)
        ? !repair.hasPendingBackfill(placement.partitionIndex())
        : handoff.requestDeliveryToHolders(placement, startNanos);
  }
}
