package dev.weir.core.cluster.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides from one poll which former holders have no last copy of a write, and can acknowledge no
 * more. Each acknowledged write is on two hosts, so the proof may omit the listed nodes of one. See
 * journal/bounded-holders.md and model/holders.pml.
 */
final class ReleaseProof {
  private ReleaseProof() {}

  /** Returns the placements of {@code view} whose former holders can be released. */
  static List<Placement> listReleasablePlacements(
      ClusterView view, Map<NodeId, MemberReport> reports) {
    List<Placement> releasable = new ArrayList<>();
    findOmittedNodes(view, reports)
        .forEach(
            (partitionIndex, omitted) -> {
              Placement placement = view.getPlacement(partitionIndex);
              if (!placement.formerHolders().nodes().isEmpty()
                  && canOmitNodes(view, omitted)
                  && !omitsRequiredReplica(placement, omitted)) {
                releasable.add(placement);
              }
            });
    return releasable;
  }

  /** Returns false once each partition has all earlier writes on replicas of several hosts. */
  static boolean hasSameHostCopies(ClusterView view, Map<NodeId, MemberReport> reports) {
    if (!view.getHolders().mayHaveSameHostCopies()) {
      return false;
    }
    Map<Integer, List<NodeId>> omittedByPartition = findOmittedNodes(view, reports);
    return !view.getPlacements().stream()
        .allMatch(
            placement -> {
              List<NodeId> omitted = omittedByPartition.get(placement.partitionIndex());
              return omitted != null
                  && omitted.stream().allMatch(view::isBanned)
                  && spansSeveralHosts(view, placement);
            });
  }

  private static boolean spansSeveralHosts(ClusterView view, Placement placement) {
    List<NodeId> replicas = placement.replicas().stream().filter(it -> !view.isBanned(it)).toList();
    return replicas.stream().skip(1).anyMatch(node -> !view.sharesHost(replicas.get(0), node));
  }

  /** Returns, for each partition with a current report, the listed nodes that are not covered. */
  private static Map<Integer, List<NodeId>> findOmittedNodes(
      ClusterView view, Map<NodeId, MemberReport> reports) {
    Map<Integer, Map<NodeId, HolderReport.Partition>> reportsByPartition = new TreeMap<>();
    reports.forEach(
        (node, report) -> {
          for (HolderReport.Partition partition : report.holders().partitions()) {
            Placement placement = view.getPlacement(partition.partitionIndex());
            if (partition.viewEpoch() == placement.formerHolders().viewEpoch()
                && partition.placementEpoch() == placement.epoch()) {
              reportsByPartition
                  .computeIfAbsent(partition.partitionIndex(), index -> new HashMap<>())
                  .put(node, partition);
            }
          }
        });
    Map<Integer, List<NodeId>> omittedByPartition = new TreeMap<>();
    reportsByPartition.forEach(
        (partitionIndex, reportsByNode) -> {
          Set<NodeId> covered = new HashSet<>(reportsByNode.keySet());
          reportsByNode.values().forEach(it -> it.unsyncedReplicas().forEach(covered::remove));
          omittedByPartition.put(
              partitionIndex,
              view.getHolders().getListedNodes(view.getPlacement(partitionIndex)).stream()
                  .filter(node -> !covered.contains(node))
                  .toList());
        });
    return omittedByPartition;
  }

  /** The writes of a withdrawn replica must reach both others. */
  private static boolean omitsRequiredReplica(Placement placement, List<NodeId> omitted) {
    List<NodeId> former = placement.formerHolders().nodes();
    return former.stream().anyMatch(placement::isReplica)
        && omitted.stream().anyMatch(node -> placement.isReplica(node) && !former.contains(node));
  }

  /**
   * An operator has given up the writes that are only on banned nodes. A write that is also on an
   * unbanned node of another host counts as given up only with {@link Absence#lossAccepted}.
   */
  private static boolean canOmitNodes(ClusterView view, List<NodeId> nodes) {
    List<NodeId> unbanned = nodes.stream().filter(node -> !view.isBanned(node)).toList();
    return (nodes.stream()
                .filter(view::isBanned)
                .allMatch(
                    node ->
                        unbanned.stream()
                            .allMatch(other -> view.getHolders().areOnOneHost(node, other)))
            || unbanned.stream().allMatch(node -> isLossAccepted(view, node)))
        && unbanned.stream().allMatch(node -> view.getMember(node) != null)
        && unbanned.stream()
            .skip(1)
            .allMatch(node -> view.getHolders().areOnOneHost(unbanned.get(0), node));
  }

  private static boolean isLossAccepted(ClusterView view, NodeId node) {
    return view.getControl().absence().findAbsence(node).filter(Absence::lossAccepted).isPresent();
  }

  /** Returns whether a member that no partition lists may still have a write's last copy. */
  static boolean hasUnboundedHints(ClusterView view, Map<NodeId, MemberReport> reports) {
    return view.getControl().absence().unboundedHints()
        && !view.getMemberList().getSortedUnbannedIds().stream()
            .map(reports::get)
            .allMatch(
                it ->
                    it != null
                        && it.holders().upgradeDelivered()
                        && it.durableEpoch() == view.getEpoch());
  }
}
