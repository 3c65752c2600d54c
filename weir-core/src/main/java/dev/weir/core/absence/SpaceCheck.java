package dev.weir.core.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.transfer.PlacementGoal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates whether the targets of a placement goal have room for their new copies. */
final class SpaceCheck {
  /** Of a node's used and free bytes together. Cleaning, hints and new writes need the room. */
  private static final double MAX_USED_SHARE = 0.8;

  private SpaceCheck() {}

  /** A target without a report receives nothing until it answers, and passes. */
  static boolean hasSpace(ClusterView view, PlacementGoal goal, Map<NodeId, MemberReport> reports) {
    Map<NodeId, Integer> partitionCounts = new HashMap<>();
    for (Placement placement : view.getPlacements()) {
      placement.replicas().forEach(node -> partitionCounts.merge(node, 1, Integer::sum));
    }
    Map<NodeId, Double> incomingBytes = new HashMap<>();
    for (Placement next : goal.placements()) {
      Placement current = view.getPlacement(next.partitionIndex());
      for (NodeId target : next.replicas()) {
        if (!current.isReplica(target)) {
          incomingBytes.merge(
              target, estimateCopyBytes(current, reports, partitionCounts), Double::sum);
        }
      }
    }
    return incomingBytes.entrySet().stream()
        .allMatch(entry -> canStore(reports.get(entry.getKey()), entry.getValue()));
  }

  private static double estimateCopyBytes(
      Placement placement,
      Map<NodeId, MemberReport> reports,
      Map<NodeId, Integer> partitionCounts) {
    double maxBytes = 0;
    for (NodeId replica : placement.replicas()) {
      MemberReport report = reports.get(replica);
      if (report != null) {
        maxBytes =
            Math.max(
                maxBytes, (double) report.diskBytes() / partitionCounts.getOrDefault(replica, 1));
      }
    }
    return maxBytes;
  }

  private static boolean canStore(@Nullable MemberReport report, double addedBytes) {
    return report == null
        || (!report.diskLow()
            && report.diskBytes() + addedBytes
                <= MAX_USED_SHARE * (report.diskBytes() + report.freeDiskBytes()));
  }
}
