package dev.weir.core.cluster.absence;

import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.cluster.transfer.RestorationSpace;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates whether the targets of a placement goal have room for their new copies. */
final class SpaceCheck {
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
                maxBytes,
                report.diskBytes()
                    * estimateShare(report, placement, partitionCounts.getOrDefault(replica, 1)));
      }
    }
    return maxBytes;
  }

  /** The target stops at the limit if this is too low. See {@link PartitionSizeMeter}. */
  private static double estimateShare(
      MemberReport report, Placement placement, int partitionCount) {
    long totalSize = report.sizesByPartition().values().stream().mapToLong(Long::longValue).sum();
    return totalSize == 0
        ? 1.0 / partitionCount
        : (double) report.sizesByPartition().getOrDefault(placement.partitionIndex(), 0L)
            / totalSize;
  }

  /** Returns the transfers that restore an absent member's copies on a target without room. */
  static List<Transfer> listOverfillingTransfers(
      ClusterView view, Map<NodeId, MemberReport> reports) {
    return view.getTransferringPlacements().stream()
        .map(Placement::requireTransfer)
        .filter(
            transfer ->
                RestorationSpace.limitsTransfer(view, transfer)
                    && !canStore(reports.get(transfer.target()), 0))
        .toList();
  }

  private static boolean canStore(@Nullable MemberReport report, double addedBytes) {
    return report == null
        || (!report.diskLow()
            && RestorationSpace.canStore(report.diskBytes(), report.freeDiskBytes(), addedBytes));
  }
}
