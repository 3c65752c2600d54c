package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.cluster.transfer.RestorationSpace;
import dev.weir.core.cluster.transfer.TransferReport;
import dev.weir.core.cluster.transfer.TransferReport.DiskUse;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.ZoneRedundancy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The reasons to refuse a change of the members, unless the operator accepts them. */
final class ChangeRisks {
  private final ClusterView view;
  private final MemberList members;
  private final PlacementGoal goal;

  /** The copies that each node gains, minus those that it gives up. */
  private final Map<NodeId, Integer> addedCounts = new TreeMap<>();

  /** The partitions that each node receives. */
  private final Map<NodeId, List<Placement>> incomingPartitions = new TreeMap<>();

  ChangeRisks(ClusterView view, MemberList members, PlacementGoal goal) {
    this.view = view;
    this.members = members;
    this.goal = goal;
    for (Placement placement : view.getPlacements()) {
      for (PlacementGoal.Step step : goal.listSteps(placement, members)) {
        addedCounts.merge(step.source(), -1, Integer::sum);
        addedCounts.merge(step.target(), 1, Integer::sum);
        incomingPartitions.computeIfAbsent(step.target(), node -> new ArrayList<>()).add(placement);
      }
    }
    incomingPartitions.keySet().removeIf(node -> addedCounts.getOrDefault(node, 0) <= 0);
  }

  /** Returns the nodes whose reports {@link #listRisks} uses. */
  Set<NodeId> listAffectedNodes() {
    Set<NodeId> nodes = new TreeSet<>(incomingPartitions.keySet());
    incomingPartitions.values().forEach(list -> list.forEach(it -> nodes.addAll(it.replicas())));
    nodes.removeIf(members::isBanned);
    return nodes;
  }

  List<String> listRisks(Map<NodeId, TransferReport> reports) {
    return Stream.of(checkSpace(reports), checkZones()).flatMap(Optional::stream).toList();
  }

  /** Returns the nodes that gain copies, but whose space is unknown. */
  List<NodeId> listUncheckedNodes(Map<NodeId, TransferReport> reports) {
    return incomingPartitions.keySet().stream().filter(node -> !reports.containsKey(node)).toList();
  }

  /** A node may get as full as one that it relieves, so that a full cluster can grow. */
  private Optional<String> checkSpace(Map<NodeId, TransferReport> reports) {
    Map<NodeId, Integer> partitionCounts = new HashMap<>();
    view.getPlacements()
        .forEach(it -> it.replicas().forEach(node -> partitionCounts.merge(node, 1, Integer::sum)));
    List<String> overfilled = new ArrayList<>();
    incomingPartitions.forEach(
        (target, placements) -> {
          double maxUsedShare = RestorationSpace.MAX_USED_SHARE;
          double copyBytesSum = 0;
          int reportCount = 0;
          for (NodeId holder : placements.stream().flatMap(it -> it.replicas().stream()).toList()) {
            TransferReport report = reports.get(holder);
            if (report != null) {
              DiskUse disk = report.disk();
              maxUsedShare =
                  Math.max(
                      maxUsedShare,
                      (double) disk.usedBytes() / Math.max(1, disk.getCapacityBytes()));
              copyBytesSum +=
                  (double) disk.usedBytes() / Objects.requireNonNull(partitionCounts.get(holder));
              reportCount++;
            }
          }
          TransferReport report = reports.get(target);
          if (report != null && reportCount > 0) {
            DiskUse disk = report.disk();
            // A new node's files are the overhead that the holders' bytes include too.
            long keptBytes = partitionCounts.containsKey(target) ? disk.usedBytes() : 0;
            long expectedBytes =
                keptBytes
                    + (long) (addedCounts.getOrDefault(target, 0) * copyBytesSum / reportCount);
            if (expectedBytes > maxUsedShare * disk.getCapacityBytes()) {
              overfilled.add(
                  "%s would use about %d of its %d MiB"
                      .formatted(target, expectedBytes >> 20, disk.getCapacityBytes() >> 20));
            }
          }
        });
    return overfilled.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the data does not fit, because a disk needs a fifth of its space free: "
                + overfilled.get(0)
                + (overfilled.size() > 1
                    ? ", and " + (overfilled.size() - 1) + " more nodes would be too full"
                    : ""));
  }

  private Optional<String> checkZones() {
    long exposedCount = ZoneRedundancy.countExposedPartitions(members, goal.placements());
    if (exposedCount == 0
        || ZoneRedundancy.countExposedPartitions(view.getMemberList(), view.getPlacements()) > 0) {
      return Optional.empty();
    }
    return Optional.of(
        ("zone redundancy ends, because the zones would have these numbers of nodes: %s. Then %d of %d"
                + " partitions have two replicas in one zone, and lose their quorum with it")
            .formatted(
                ZoneRedundancy.countNodesByZone(members), exposedCount, view.getPartitionCount()));
  }
}
