package dev.weir.core.absence;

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
    Map<Integer, Map<NodeId, HolderReport.Partition>> reportsByPartition = new TreeMap<>();
    reports.forEach(
        (node, report) -> {
          for (HolderReport.Partition partition : report.holders().partitions()) {
            Placement placement = view.getPlacement(partition.partitionIndex());
            if (partition.viewEpoch() == placement.formerHolders().viewEpoch()
                && partition.placementEpoch() == placement.epoch()
                && !placement.formerHolders().nodes().isEmpty()) {
              reportsByPartition
                  .computeIfAbsent(partition.partitionIndex(), index -> new HashMap<>())
                  .put(node, partition);
            }
          }
        });
    List<Placement> releasable = new ArrayList<>();
    reportsByPartition.forEach(
        (partitionIndex, reportsByNode) -> {
          Set<NodeId> covered = new HashSet<>(reportsByNode.keySet());
          reportsByNode.values().forEach(it -> it.unsyncedReplicas().forEach(covered::remove));
          Placement placement = view.getPlacement(partitionIndex);
          List<NodeId> omitted =
              view.getHolders().getListedNodes(placement).stream()
                  .filter(node -> !covered.contains(node))
                  .toList();
          if (canOmitNodes(view, omitted) && !omitsRequiredReplica(placement, omitted)) {
            releasable.add(placement);
          }
        });
    return releasable;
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
        && unbanned.stream().skip(1).allMatch(node -> view.sharesHost(unbanned.get(0), node));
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
