package dev.weir.core.absence;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.transfer.PlacementGoal;
import java.util.HashMap;
import java.util.List;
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
                maxBytes,
                report.diskBytes()
                    * estimateShare(report, placement, partitionCounts.getOrDefault(replica, 1)));
      }
    }
    return maxBytes;
  }

  /**
   * The store does not know a partition's bytes, so {@link #listOverfillingTransfers} corrects
   * this.
   */
  private static double estimateShare(
      MemberReport report, Placement placement, int partitionCount) {
    long keyCount =
        report.keyCountsByPartition().values().stream().mapToLong(Long::longValue).sum();
    return keyCount == 0
        ? 1.0 / partitionCount
        : (double) report.keyCountsByPartition().getOrDefault(placement.partitionIndex(), 0L)
            / keyCount;
  }

  /** Returns the transfers that restore an absent member's copies on a target without room. */
  static List<Transfer> listOverfillingTransfers(
      ClusterView view, Map<NodeId, MemberReport> reports) {
    return view.getTransferringPlacements().stream()
        .map(Placement::requireTransfer)
        .filter(
            transfer ->
                view.getMemberList().hasState(transfer.source(), MemberState.ABSENT)
                    && !canStore(reports.get(transfer.target()), 0))
        .toList();
  }

  private static boolean canStore(@Nullable MemberReport report, double addedBytes) {
    return report == null
        || (!report.diskLow()
            && report.diskBytes() + addedBytes
                <= MAX_USED_SHARE * (report.diskBytes() + report.freeDiskBytes()));
  }
}
