package dev.weir.core.replication.pull;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What all repair components share.
 *
 * @param isPeerUsable false for a peer that is unreachable or cooling down
 */
public record RepairContext(
    NodeContext node,
    Topology topology,
    Scheduler scheduler,
    Predicate<NodeId> isPeerUsable,
    PartitionStates partitions,
    RepairCounters counters) {

  public EventLoop loop() {
    return node.loop();
  }

  public Store store() {
    return node.store();
  }

  /** Returns the placement in the latest view, or throws {@link OperationException}. */
  public Placement getPlacement(int partitionIndex) {
    ClusterView view = topology.getView();
    if (view == null || partitionIndex < 0 || partitionIndex >= view.getPartitionCount()) {
      throw new OperationException(
          "node " + node.selfId() + " knows no partitionIndex=" + partitionIndex);
    }
    return view.getPlacement(partitionIndex);
  }

  public List<Integer> getOwnedPartitions() {
    ClusterView view = topology.getView();
    return view == null ? List.of() : view.getOwnedPartitions(node.selfId());
  }

  public List<NodeId> getPeers() {
    ClusterView view = topology.getView();
    return view == null ? List.of() : view.getPeers(node.selfId());
  }

  /** Returns the partition's replicas, without this node and without banned nodes. */
  public List<NodeId> getOtherReplicas(int partitionIndex) {
    ClusterView view = topology.getView();
    if (view == null) {
      return List.of();
    }
    // Several timers call this for every partition, and a stream would dominate their cost.
    List<NodeId> others = new ArrayList<>(Placement.REPLICA_COUNT);
    for (NodeId replica : view.getPlacement(partitionIndex).replicas()) {
      if (!replica.equals(node.selfId()) && !view.isBanned(replica)) {
        others.add(replica);
      }
    }
    return others;
  }
}
