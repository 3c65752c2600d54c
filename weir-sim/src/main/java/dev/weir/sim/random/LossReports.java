package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.replication.catchup.LossRecords;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.List;

/** Checks the nodes' reports of lost data against the injected faults. */
final class LossReports {
  private final SimulatedCluster cluster;
  private final DataLossLog dataLosses;
  private long lastWarningNanos = -1;

  LossReports(SimulatedCluster cluster, DataLossLog dataLosses) {
    this.dataLosses = dataLosses;
    this.cluster = cluster;
  }

  /**
   * One node at most loses data at a time, so {@code DATA_LOSS} is always false. A warning of a
   * possible loss must name a node that was cloned or looks rolled back.
   */
  void checkReports() {
    for (SimulatedHost host : cluster.getHosts()) {
      if (host.isRunning() && !getRecords(host).listLosses().isEmpty()) {
        failRun(host, "DATA_LOSS", getRecords(host).listLosses());
      }
    }
    checkWarnings();
  }

  /** Returns whether a node has had a true warning at or after {@code sinceNanos}. */
  boolean hasWarnedSince(long sinceNanos) {
    checkWarnings();
    return lastWarningNanos >= sinceNanos;
  }

  private void checkWarnings() {
    for (SimulatedHost host : cluster.getHostsAndClones()) {
      List<DataLoss> warnings =
          host.isRunning() ? getRecords(host).listPossibleLosses() : List.of();
      if (!warnings.stream().flatMap(it -> it.nodes().stream()).allMatch(this::mayBeNamed)) {
        failRun(host, "POSSIBLE_DATA_LOSS", warnings);
      } else if (!warnings.isEmpty()) {
        lastWarningNanos = cluster.getSimulator().getNanos();
      }
    }
  }

  private boolean mayBeNamed(NodeId node) {
    return cluster.getHostsAndClones().stream()
        .filter(host -> host.getId().equals(node))
        .anyMatch(host -> !cluster.getHosts().contains(host) || mayLookRolledBack(host));
  }

  /** An erased disk needs a peer's old disk (ME-89). */
  private boolean mayLookRolledBack(SimulatedHost host) {
    return dataLosses.getLastLossNanos(host) >= 0 && dataLosses.hasHadRollback();
  }

  private void failRun(SimulatedHost host, String code, List<DataLoss> losses) {
    cluster
        .getSimulator()
        .fail("node %s reports a false %s: %s".formatted(host, code, losses), null);
  }

  private static LossRecords getRecords(SimulatedHost host) {
    return host.getNode().getRepair().getLossDetection().getRecords();
  }
}
