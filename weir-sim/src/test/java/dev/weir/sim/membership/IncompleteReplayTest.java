package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The proof that lets a node give up a block that its start has skipped. */
class IncompleteReplayTest {
  private final SimulatedCluster cluster =
      new ClusterDriver(SimulatedCluster.builder().nodeCount(3).partitionCount(1)).cluster;
  private final SimulatedHost damaged = cluster.getHosts().get(0);
  private final SimulatedHost peer = cluster.getHosts().get(1);

  @BeforeEach
  void skipBlock() {
    cluster.writeValue(damaged, "key0", "value");
    damaged.getDisk().setReplayIncomplete(true);
  }

  private List<String> listRisksAfterCatchUp() {
    cluster.runFor(Duration.ofSeconds(40));
    return cluster.callNode(
        damaged, node -> node.getLastCopyTracker().listRisks(cluster.getView(), damaged.getId()));
  }

  @Test
  void lostDiskStaysARiskUntilTheReplayIsComplete() {
    peer.replaceDisk(new DiskImage());
    peer.start();

    assertThat(listRisksAfterCatchUp()).singleElement().asString().contains("loss of copies");
    damaged.getDisk().setReplayIncomplete(false);
    assertThat(listRisksAfterCatchUp()).isEmpty();
  }

  @Test
  void powerLossOfAllHostsLeavesNoRisk() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().forEach(SimulatedHost::start);

    assertThat(listRisksAfterCatchUp()).isEmpty();
  }
}
