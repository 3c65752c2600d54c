package dev.weir.core.admin;

import dev.weir.core.admin.ClusterStatus.NodeRow;
import dev.weir.core.admin.ClusterStatus.NodeState;
import dev.weir.core.cluster.dataloss.DataLossSummary;
import dev.weir.core.cluster.health.DiskCondition;
import dev.weir.core.cluster.membership.Hosts;
import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code weir host can-stop}.
 *
 * <p>Invariant: a host may stop only if reports show that every quorum with one of its nodes holds
 * without them. A fault that shares no quorum with the host is no obstacle, since a large cluster
 * always has one. The reply reserves nothing.
 */
public record StopCheck(boolean canStop, String message, List<String> reasons) {
  private static final Set<NodeState> SERVING_STATES =
      EnumSet.of(NodeState.HEALTHY, NodeState.JOINING, NodeState.LEAVING);
  private static final Set<String> VOTING_ROLES = Set.of("leader", "follower");

  /**
   * {@code status} must have been collected after {@code startView} and before {@code view} was
   * read.
   */
  public static StopCheck evaluate(
      ClusterView startView, ClusterView view, ClusterStatus status, String hostId) {
    Set<NodeId> hostNodes = Set.copyOf(Hosts.requireMemberIds(view, hostId));
    Map<NodeId, NodeRow> rows = new TreeMap<>();
    status.nodes().forEach(row -> rows.put(new NodeId(row.name()), row));
    List<String> reasons = new ArrayList<>();
    if (!hasSameQuorums(startView, view, hostNodes)) {
      reasons.add("the ring changed during the check");
    } else {
      reasons.addAll(checkPartitions(view, rows, hostNodes));
      checkVoters(status.metadata(), rows, hostNodes).ifPresent(reasons::add);
    }
    return new StopCheck(
        reasons.isEmpty(),
        reasons.isEmpty()
            ? "host %s may stop".formatted(hostId)
            : "host %s may not stop: %s".formatted(hostId, String.join("; ", reasons)),
        List.copyOf(reasons));
  }

  /** A large cluster changes its view during most checks. */
  private static boolean hasSameQuorums(
      ClusterView first, ClusterView second, Set<NodeId> hostNodes) {
    return first.getMembers().equals(second.getMembers())
        && first.getControl().voters().equals(second.getControl().voters())
        && second.listChangedPlacements(first).stream()
            .allMatch(
                placement -> {
                  List<NodeId> before =
                      first.getPlacement(placement.partitionIndex()).listQuorumMembers();
                  List<NodeId> after = placement.listQuorumMembers();
                  return before.containsAll(after) || after.stream().noneMatch(hostNodes::contains);
                });
  }

  private static List<String> checkPartitions(
      ClusterView view, Map<NodeId, NodeRow> rows, Set<NodeId> hostNodes) {
    Function<NodeId, NodeRow> getRow = node -> Objects.requireNonNull(rows.get(node));
    Predicate<NodeId> isServing = node -> SERVING_STATES.contains(getRow.apply(node).state());
    Set<NodeId> relatedNodes = new TreeSet<>(hostNodes);
    Set<String> causes = new TreeSet<>();
    int blockedCount = 0;
    for (Placement placement : view.getPlacements()) {
      List<NodeId> members = placement.listQuorumMembers();
      List<NodeId> others = members.stream().filter(node -> !hostNodes.contains(node)).toList();
      if (others.size() == members.size()) {
        continue;
      }
      relatedNodes.addAll(others);
      if (!placement.isQuorum(
          others.stream().filter(isServing).mapToInt(placement::getOwnerBit).sum())) {
        blockedCount++;
        others.stream()
            .filter(isServing.negate())
            .forEach(node -> causes.add(node + " is " + getRow.apply(node).state().getLabel()));
        if (members.size() - others.size() > 1) {
          causes.add("the host has several of their replicas");
        }
      }
    }
    if (blockedCount > 0) {
      return List.of(
          "%d partitions would have no healthy quorum, because %s"
              .formatted(blockedCount, DataLossSummary.formatList(causes)));
    }

    return hostNodes.stream().allMatch(isServing)
        ? new CopyChecks(
                relatedNodes.stream()
                    .map(getRow)
                    .map(NodeRow::report)
                    .filter(Objects::nonNull)
                    .toList())
            .listLagCauses()
        : listPeerLagCauses(view, getRow, hostNodes, isServing);
  }

  /**
   * Copies lag as a consequence of an impaired node, and its restart may be the remedy. So only the
   * lag between the other replicas counts.
   */
  private static List<String> listPeerLagCauses(
      ClusterView view,
      Function<NodeId, NodeRow> getRow,
      Set<NodeId> hostNodes,
      Predicate<NodeId> isServing) {
    Set<String> pairs = new TreeSet<>();
    for (Placement placement : view.getPlacements()) {
      List<NodeId> members = placement.listQuorumMembers();
      if (Collections.disjoint(members, hostNodes)) {
        continue;
      }
      List<NodeId> serving = members.stream().filter(isServing).toList();
      for (NodeId node : serving) {
        NodeReport report = Objects.requireNonNull(getRow.apply(node).report());
        serving.stream()
            .filter(
                peer ->
                    report.copies().laggingPeers().contains(peer)
                        || report.unreachablePeers().contains(peer))
            .forEach(peer -> pairs.add(node + " from " + peer));
      }
    }
    return pairs.isEmpty()
        ? List.of()
        : List.of(
            "replicas may lack writes that others have: " + DataLossSummary.formatList(pairs));
  }

  private static Optional<String> checkVoters(
      @Nullable QuorumStatus quorum, Map<NodeId, NodeRow> rows, Set<NodeId> hostNodes) {
    if (quorum == null || !quorum.available()) {
      return Optional.of("the metadata log has no leader, so the ring may be outdated");
    }
    long remainingCount =
        quorum.voters().stream()
            .filter(voter -> VOTING_ROLES.contains(voter.role()))
            .map(voter -> new NodeId(voter.name()))
            .filter(node -> !hostNodes.contains(node) && completesSyncs(rows.get(node)))
            .count();
    return 2 * remainingCount > quorum.voters().size()
        ? Optional.empty()
        : Optional.of(
            "only %d of the metadata log's %d voters would remain"
                .formatted(remainingCount, quorum.voters().size()));
  }

  private static boolean completesSyncs(@Nullable NodeRow row) {
    NodeReport report = row == null ? null : row.report();
    return report != null && DiskCondition.of(report.store()).completesSyncs();
  }
}
