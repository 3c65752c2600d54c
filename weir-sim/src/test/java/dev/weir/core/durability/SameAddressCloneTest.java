package dev.weir.core.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.LogPosition;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The simulator has one process per address, so the original sends its clone's position report. */
class SameAddressCloneTest {
  private static final long REPORT_TIMEOUT_MS = 1_000;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost original = cluster.getHost(0);
  private final SimulatedHost partner = cluster.getHost(1);
  private final SimulatedHost observer = cluster.getHost(2);

  @Test
  void lossOfTheCloneAndAnotherDiskIsReported() {
    loseClone(/* erasesPartner= */ true);

    assertThat(listLosses()).hasSize(cluster.getView().getPartitionCount());
  }

  @Test
  void lossOfTheCloneBesideARebootIsNotReported() {
    loseClone(/* erasesPartner= */ false);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void repairedLossOfTheCloneDoesNotCountWithALaterLoss() {
    loseClone(/* erasesPartner= */ false);

    partner.replaceDisk(new DiskImage());
    startAndConverge(partner);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  @ExpectedToFail("ME-76")
  void lossIsReportedIfTheOriginalHasRepairedAnEarlierLoss() {
    cluster.runFor(Duration.ofSeconds(2));
    original.replaceDisk(new DiskImage());
    startAndConverge(original);

    lossOfTheCloneAndAnotherDiskIsReported();
  }

  private void loseClone(boolean erasesPartner) {
    cluster.runFor(Duration.ofSeconds(10));
    partner.cutPower();
    if (erasesPartner) {
      partner.replaceDisk(new DiskImage());
    }
    NodeContext context = original.getNode().getContext();
    var report =
        new PositionRegistry.Report(
            context.lineage().id() + 1,
            new LogPosition(context.store().getDurablePosition().incarnation() + 1, 1),
            List.of());
    cluster.callNode(
        original,
        node ->
            context
                .rpc()
                .call(observer.getId(), PositionRegistry.REPORT, report, REPORT_TIMEOUT_MS));
    cluster.runFor(Duration.ofSeconds(2));
    startAndConverge(partner);
  }

  private void startAndConverge(SimulatedHost host) {
    host.start();
    cluster.runFor(Duration.ofSeconds(20));
    cluster.waitUntilConverged();
  }

  private List<DataLoss> listLosses() {
    return observer.getNode().getRepair().getCatchUp().getLossRecords().listLosses();
  }
}
