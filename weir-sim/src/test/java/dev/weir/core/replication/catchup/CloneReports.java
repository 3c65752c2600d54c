package dev.weir.core.replication.catchup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.LogPosition;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.List;

/** The simulator has one process per address, so the original sends its clone's position report. */
final class CloneReports {
  private static final long REPORT_TIMEOUT_MS = 1_000;

  private CloneReports() {}

  /**
   * Calls with equal {@code cloneNumber}, which is not 0, describe the same process. A negative one
   * has an earlier incarnation than the original, as under a slow clock.
   */
  static void sendReport(
      SimulatedCluster cluster,
      SimulatedHost original,
      SimulatedHost receiver,
      int cloneNumber,
      long offset) {
    NodeContext context = original.getNode().getContext();
    var report =
        new PositionRegistry.Report(
            context.lineage().id() + cloneNumber,
            new LogPosition(
                context.store().getDurablePosition().incarnation() + cloneNumber, offset),
            List.of());
    cluster.callNode(
        original,
        node ->
            context
                .rpc()
                .call(receiver.getId(), PositionRegistry.REPORT, report, REPORT_TIMEOUT_MS));
  }
}
