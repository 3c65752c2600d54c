package dev.weir.core.ring;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Orders members on a circle. A partition's replicas lie close together on it, so neighbours should
 * differ in host and zone.
 */
public final class RingOrder {
  /** In units of the mean load: what an adjacent node of the same zone or host costs a gap. */
  private static final double SAME_ZONE_COST = 0.6;

  private static final double SAME_HOST_COST = 0.6;

  private RingOrder() {}

  /** Returns {@code nodes} as active members, with zones and hosts interleaved evenly. */
  public static List<Member> arrangeNodes(Collection<NodeDescriptor> nodes) {
    List<NodeDescriptor> byName =
        nodes.stream().sorted(Comparator.comparing(NodeDescriptor::id)).toList();
    return interleaveGroups(
            interleaveGroups(byName, new HostMap(nodes)::getHostId), NodeDescriptor::zone)
        .stream()
        .map(node -> new Member(node, MemberState.ACTIVE))
        .toList();
  }

  /** Spaces the nodes of each group evenly, and keeps their order within the group. */
  private static List<NodeDescriptor> interleaveGroups(
      List<NodeDescriptor> nodes, Function<NodeDescriptor, String> getGroup) {
    Map<String, List<NodeDescriptor>> groups = new TreeMap<>();
    for (NodeDescriptor node : nodes) {
      groups.computeIfAbsent(getGroup.apply(node), name -> new ArrayList<>()).add(node);
    }
    List<Map.Entry<Double, NodeDescriptor>> positions = new ArrayList<>();
    int groupIndex = 0;
    for (List<NodeDescriptor> group : groups.values()) {
      double phase = (groupIndex++ + 0.5) / groups.size();
      for (int i = 0; i < group.size(); i++) {
        positions.add(Map.entry((i + phase) / group.size(), group.get(i)));
      }
    }
    positions.sort(Map.Entry.comparingByKey());
    return positions.stream().map(Map.Entry::getValue).toList();
  }

  /** Returns the members of {@code view} with each of {@code nodes} where the load is highest. */
  public static List<Member> insertNodes(ClusterView view, List<NodeDescriptor> nodes) {
    Map<NodeId, Integer> loads = new HashMap<>();
    for (Placement placement : view.getPlacements()) {
      placement.getNextReplicas().forEach(replica -> loads.merge(replica, 1, Integer::sum));
    }
    List<Member> members = new ArrayList<>(view.getMembers());
    var hosts =
        new HostMap(
            Stream.concat(members.stream().map(Member::descriptor), nodes.stream()).toList());
    double meanLoad = (double) Placement.REPLICA_COUNT * view.getPartitionCount() / members.size();
    for (NodeDescriptor node : nodes) {
      members.add(
          findBestGap(members, hosts, loads, meanLoad, node), new Member(node, MemberState.ACTIVE));
    }
    return members;
  }

  private static int findBestGap(
      List<Member> members,
      HostMap hosts,
      Map<NodeId, Integer> loads,
      double meanLoad,
      NodeDescriptor node) {
    int count = members.size();
    double[] surpluses = new double[count];
    double[] costs = new double[count];
    for (int i = 0; i < count; i++) {
      Member member = members.get(i);
      boolean sharesZone = member.descriptor().zone().equals(node.zone());
      boolean sharesHost = hosts.getHostId(member.descriptor()).equals(hosts.getHostId(node));
      double capacity = member.state() == MemberState.ACTIVE ? 1 : 0;
      // With three zones only nodes of the same zone can hand over replicas.
      surpluses[i] =
          (loads.getOrDefault(member.id(), 0) / meanLoad - capacity) * (sharesZone ? 1 : 0.3);
      costs[i] = (sharesZone ? SAME_ZONE_COST : 0) + (sharesHost ? SAME_HOST_COST : 0);
    }
    int reach = Math.min(2 * NodeLayout.DEFAULT_SPAN, count / 2);
    int bestGap = count;
    double bestScore = Double.NEGATIVE_INFINITY;
    for (int gap = count; gap > 0; gap--) {
      double score = 0;
      for (int distance = 1; distance <= reach; distance++) {
        int before = Math.floorMod(gap - distance, count);
        int after = (gap + distance - 1) % count;
        score += (surpluses[before] + surpluses[after]) * (reach + 1 - distance) / reach;
        score -= (costs[before] + costs[after]) / distance;
      }
      if (score > bestScore) {
        bestScore = score;
        bestGap = gap;
      }
    }
    return bestGap;
  }
}
