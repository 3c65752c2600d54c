package dev.weir.core.admin;

import dev.weir.core.cluster.dataloss.DataLossSummary;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.VersionRange;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Placement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An unfinished upgrade.
 *
 * @param pendingNodes the members that run an earlier release or sent no report. Without any, the
 *     upgrade finishes by itself.
 * @param message names the next step
 */
public record UpgradeStatus(List<String> pendingNodes, String message) {
  /** Returns null once the upgrade has finished. */
  static @Nullable UpgradeStatus of(ClusterView view, Map<NodeId, NodeReport> reports) {
    if (view.getControl().protocol().isCurrent()) {
      return null;
    }
    List<NodeDescriptor> members =
        view.getMembers().stream()
            .filter(member -> !view.isBanned(member.id()))
            .map(Member::descriptor)
            .toList();
    List<NodeDescriptor> pending =
        members.stream().filter(node -> !isUpgraded(reports.get(node.id()))).toList();
    return new UpgradeStatus(
        listNames(pending),
        "An upgrade is under way: %d of %d nodes run this release. %s"
            .formatted(
                members.size() - pending.size(),
                members.size(),
                describeNextStep(members, pending)));
  }

  private static String describeNextStep(
      List<NodeDescriptor> members, List<NodeDescriptor> pending) {
    if (pending.isEmpty()) {
      return "The metadata log is recording that.";
    }
    Set<String> startedZones =
        members.stream()
            .filter(node -> !pending.contains(node))
            .map(NodeDescriptor::zone)
            .collect(Collectors.toSet());
    List<NodeDescriptor> unfinished =
        pending.stream().filter(node -> startedZones.contains(node.zone())).toList();
    boolean hasZones =
        members.stream().map(NodeDescriptor::zone).distinct().count() >= Placement.REPLICA_COUNT;
    if (!hasZones || !unfinished.isEmpty()) {
      return "Next: start this release on %s now, or remove a node that will not return."
          .formatted(DataLossSummary.formatList(listNames(hasZones ? unfinished : pending)));
    }
    List<String> zones =
        pending.stream().map(node -> "zone '" + node.zone() + "'").distinct().sorted().toList();
    return zones.size() == 1
        ? "Next: upgrade all nodes of %s together.".formatted(zones.get(0))
        : ("Next: upgrade all nodes of %s together, the one with the most metadata voters first."
                + " `weir status --json` on one of its nodes lists them.")
            .formatted(String.join(" or ", zones));
  }

  private static List<String> listNames(List<NodeDescriptor> nodes) {
    return nodes.stream().map(node -> node.id().name()).sorted().toList();
  }

  private static boolean isUpgraded(@Nullable NodeReport report) {
    return report != null && report.protocolVersion() >= VersionRange.SUPPORTED.max();
  }
}
