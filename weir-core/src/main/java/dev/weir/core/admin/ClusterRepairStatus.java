package dev.weir.core.admin;

import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.RepairStatus;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/** Repair counters, cumulative since each process started and summed over the reachable nodes. */
public record ClusterRepairStatus(
    boolean running,
    long treesRebuilt,
    long keysRepaired,
    long keysScanned,
    long bytesReceived,
    long hintKeyCount,
    List<TaskStatus> tasks,
    List<NodeRow> nodes,
    List<NodeId> unreachableNodes) {

  public record NodeRow(String name, long hintKeyCount, RepairStatus repair) {}

  static ClusterRepairStatus sumReports(FanOut.Result<NodeReport> fanOut, QuorumStatus quorum) {
    Collection<NodeReport> reports = fanOut.responses().values();
    return new ClusterRepairStatus(
        reports.stream().anyMatch(report -> report.repair().running()),
        sumCounter(reports, RepairStatus::treesRebuilt),
        sumCounter(reports, RepairStatus::keysRepaired),
        sumCounter(reports, RepairStatus::keysScanned),
        sumCounter(reports, RepairStatus::bytesReceived),
        reports.stream().mapToLong(NodeReport::hintKeyCount).sum(),
        TaskStatus.listTasks(reports, quorum),
        reports.stream()
            .map(report -> new NodeRow(report.name(), report.hintKeyCount(), report.repair()))
            .toList(),
        fanOut.unreachableNodes());
  }

  private static long sumCounter(
      Collection<NodeReport> reports, ToLongFunction<RepairStatus> counter) {
    return reports.stream().map(NodeReport::repair).mapToLong(counter).sum();
  }
}
