package dev.weir.core.cluster.absence;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence.Obstacle;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Recognizes an outage that is too large to restore, and that is expected to end. */
final class OutageRule {
  private static final double MAX_ABSENT_HOST_SHARE = 0.25;
  private static final double ROUNDING_MARGIN = 1e-9;

  private OutageRule() {}

  /** A host counts by the share of its nodes that are absent. A zone of one node is only a node. */
  static Optional<Obstacle> findOutage(MemberList memberList, Set<NodeId> absentNodes) {
    List<NodeDescriptor> nodes =
        memberList.getMembers().stream()
            .filter(member -> !memberList.isBanned(member.id()))
            .map(Member::descriptor)
            .toList();
    if (groupNodes(nodes, NodeDescriptor::zone).stream()
        .anyMatch(zone -> zone.size() > 1 && absentNodes.containsAll(zone))) {
      return Optional.of(Obstacle.ZONE_ABSENT);
    }
    double absentShare =
        groupNodes(nodes, memberList.getHosts()::getHostId).stream()
            .mapToDouble(
                host -> (double) host.stream().filter(absentNodes::contains).count() / host.size())
            .average()
            .orElse(0);
    return absentShare > MAX_ABSENT_HOST_SHARE + ROUNDING_MARGIN
        ? Optional.of(Obstacle.MANY_HOSTS_ABSENT)
        : Optional.empty();
  }

  /** Returns whether {@code next} spreads 3 copies as widely as {@code current} does. */
  static boolean keepsEnoughHosts(MemberList current, MemberList next) {
    return next.getMembers(MemberState.ACTIVE).size() >= Placement.REPLICA_COUNT
        && countActiveHosts(next) >= Math.min(Placement.REPLICA_COUNT, countActiveHosts(current));
  }

  private static int countActiveHosts(MemberList memberList) {
    return groupNodes(
            memberList.getMembers(MemberState.ACTIVE).stream().map(Member::descriptor).toList(),
            memberList.getHosts()::getHostId)
        .size();
  }

  private static Collection<List<NodeId>> groupNodes(
      List<NodeDescriptor> nodes, Function<NodeDescriptor, String> getDomain) {
    return nodes.stream()
        .collect(
            Collectors.groupingBy(
                getDomain, Collectors.mapping(NodeDescriptor::id, Collectors.toList())))
        .values();
  }
}
