package dev.weir.core.admin;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.VersionRange;
import dev.weir.core.ring.ClusterView;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An unfinished rolling upgrade. It is no health check, because each of its steps waits for a
 * healthy cluster.
 *
 * @param pendingNodes the members that run an earlier release or sent no report. Without any, the
 *     upgrade finishes by itself.
 */
public record UpgradeStatus(List<String> pendingNodes) {
  /** Returns null once the upgrade has finished. */
  static @Nullable UpgradeStatus of(ClusterView view, Map<NodeId, NodeReport> reports) {
    if (view.getControl().protocol().isCurrent()) {
      return null;
    }
    return new UpgradeStatus(
        view.getMemberList().getSortedUnbannedIds().stream()
            .filter(node -> !isUpgraded(reports.get(node)))
            .map(NodeId::name)
            .toList());
  }

  private static boolean isUpgraded(@Nullable NodeReport report) {
    return report != null && report.protocolVersion() >= VersionRange.SUPPORTED.max();
  }
}
