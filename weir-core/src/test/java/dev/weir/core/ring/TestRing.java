package dev.weir.core.ring;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A ring whose membership changes take effect at once, with measures of its quality. */
final class TestRing {
  private final int zoneCount;
  private final int nodesPerHost;
  private int nextNodeIndex;
  private ClusterView view;

  TestRing(int nodeCount, int zoneCount, int nodesPerHost, int partitionCount) {
    this.zoneCount = zoneCount;
    this.nodesPerHost = nodesPerHost;
    var memberList = new MemberList(RingOrder.arrangeNodes(createNodes(nodeCount)), List.of());
    List<Placement> placements = PlacementSolver.forNewCluster(memberList, partitionCount).solve();
    view = new ClusterView(1, 1, memberList, ControlState.EMPTY, placements);
  }

  private List<NodeDescriptor> createNodes(int count) {
    return IntStream.generate(() -> nextNodeIndex++)
        .limit(count)
        .mapToObj(
            index ->
                new NodeDescriptor(
                    new NodeId("n" + index),
                    "host" + index / nodesPerHost,
                    7400,
                    "zone" + index / nodesPerHost % zoneCount))
        .toList();
  }

  ClusterView getView() {
    return view;
  }

  /** Returns the number of moved replicas. */
  int addNodes(int count) {
    return changeMembers(RingOrder.insertNodes(view, createNodes(count)));
  }

  int removeNode(NodeId node) {
    return changeMembers(
        view.getMembers().stream()
            .map(it -> it.id().equals(node) ? new Member(it.descriptor(), MemberState.LEAVING) : it)
            .toList());
  }

  int changeMembers(List<Member> members) {
    var memberList = new MemberList(members, List.of());
    List<Placement> goal = PlacementSolver.forChange(memberList, view.getPlacements()).solve();
    int movedCount = 0;
    for (Placement next : goal) {
      Placement previous = view.getPlacement(next.partitionIndex());
      movedCount += (int) next.replicas().stream().filter(it -> !previous.isReplica(it)).count();
    }
    view = new ClusterView(1, 1, memberList.getMembers(MemberState.ACTIVE), List.of(), goal);
    return movedCount;
  }

  double getMeanLoad() {
    return 3.0 * view.getPartitionCount() / view.getMembers().size();
  }

  /** Summarizes, over all members, how often {@code selector} names each. */
  IntSummaryStatistics countOccurrences(Function<Placement, List<NodeId>> selector) {
    Map<NodeId, Integer> counts = new HashMap<>();
    for (Placement placement : view.getPlacements()) {
      selector.apply(placement).forEach(node -> counts.merge(node, 1, Integer::sum));
    }
    return view.getMembers().stream()
        .mapToInt(member -> counts.getOrDefault(member.id(), 0))
        .summaryStatistics();
  }

  IntSummaryStatistics countPeers() {
    return view.getMembers().stream()
        .mapToInt(member -> view.getPeers(member.id()).size())
        .summaryStatistics();
  }
}
