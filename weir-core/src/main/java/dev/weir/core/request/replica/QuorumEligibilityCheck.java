package dev.weir.core.request.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.OperationException;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that this node's copy of a partition counts in a quorum, for requests that span many keys.
 * Each check throws {@link OperationException}. Thread ownership: the event loop.
 */
public record QuorumEligibilityCheck(
    NodeId selfId, Topology topology, Replica replica, IntPredicate countsWithAllReplicas) {
  /**
   * As {@link #checkReadable}, but also accepts a copy with {@link
   * ReplicaProtocol.ReadStatus#NEEDS_ALL_REPLICAS}, and then returns true.
   */
  public boolean checkMergeable(NodeId sender, int partitionIndex, long placementEpoch) {
    checkOwnership(sender, partitionIndex);
    if (needsAllReplicas(partitionIndex, placementEpoch)) {
      return true;
    }
    checkReadable(sender, partitionIndex, placementEpoch);
    return false;
  }

  public boolean needsAllReplicas(int partitionIndex, long placementEpoch) {
    return replica.getQuorumEpoch(partitionIndex) != placementEpoch
        && !topology.isUnrecorded(selfId)
        && countsWithAllReplicas.test(partitionIndex)
        && isUnfencedAt(topology.getView(), partitionIndex, placementEpoch)
        && isUnfencedAt(topology.getDurableView(), partitionIndex, placementEpoch);
  }

  private static boolean isUnfencedAt(
      @Nullable ClusterView view, int partitionIndex, long placementEpoch) {
    return view != null
        && view.getPlacement(partitionIndex).epoch() == placementEpoch
        && !view.getPlacement(partitionIndex).isFenced();
  }

  /** The copy must pass before and after a read, or the result could lack acknowledged writes. */
  public void checkReadable(NodeId sender, int partitionIndex, long placementEpoch) {
    checkOwnership(sender, partitionIndex);
    if (replica.getQuorumEpoch(partitionIndex) != placementEpoch) {
      topology.onEpochMismatch(sender);
      throw new OperationException(
          "node %s is not caught up at placementEpoch=%d".formatted(selfId, placementEpoch));
    }
  }

  public void checkOwnership(NodeId sender, int partitionIndex) {
    ClusterView view = topology.getView();
    if (view == null
        || partitionIndex >= view.getPartitionCount()
        || view.isBanned(sender)
        || view.isBanned(selfId)
        || !view.getPlacement(partitionIndex).isOwner(selfId)) {
      topology.onEpochMismatch(sender);
      throw new OperationException("node %s has another ring".formatted(selfId));
    }
  }
}
