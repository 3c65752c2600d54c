package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is readmitted into a partition whose replicas have never been its peers. */
class ReadmittedOriginalTest {
  private final ClusterDriver driver =
      new ClusterDriver(
          SimulatedCluster.builder()
              .nodeCount(6)
              .partitionCount(2)
              .setting("tombstone.grace_ms", "5000")
              .setting("node.absence_timeout_ms", "4000"));
  private final SimulatedCluster cluster = driver.cluster;
  private final SimulatedHost original = cluster.getHost(2);

  @Test
  void forcedRemovalsAfterReadmissionReportNoLoss() {
    cluster.runFor(Duration.ofSeconds(3));
    original.crash();

    checkForcedRemovalsAfterReadmission();
  }

  @Test
  void lateReportOfAStoppedCloneDoesNotTurnAForcedRemovalIntoALoss() {
    cluster.runFor(Duration.ofSeconds(3));
    original.crash();
    SimulatedHost clone = cluster.startClone(original, original.getDisk().getImage().copy());
    cluster.runUntil(
        () -> cluster.getView().hasAddressConflict(original.getDescriptor()),
        ClusterDriver.TIMEOUT);
    cluster.runFor(Duration.ofSeconds(10));
    clone.crash();

    checkForcedRemovalsAfterReadmission();
  }

  private void checkForcedRemovalsAfterReadmission() {
    NodeId node = original.getId();
    cluster.runUntil(() -> cluster.getView().getPeers(node).isEmpty(), ClusterDriver.TIMEOUT);
    cluster.runFor(Duration.ofSeconds(10));
    original.start();
    cluster.runFor(Duration.ofSeconds(10));
    if (cluster.getView().hasAddressConflict(original.getDescriptor())) {
      driver.runOperation(it -> it.replaceNode(node, null, true, false));
    }
    runAndConverge();
    assertThat(cluster.getView().getPeers(node))
        .containsExactlyInAnyOrder(cluster.getHost(3).getId(), cluster.getHost(4).getId());

    // The second transfer's target is a former peer, which has recorded the clone.
    for (SimulatedHost removed : List.of(cluster.getHost(3), cluster.getHost(4))) {
      removed.crash();
      driver.runOperation(it -> it.removeNode(removed.getId(), true, false, false));
      runAndConverge();
    }

    assertThat(original.getNode().getRepair().getCatchUp().getLossRecords().listLosses()).isEmpty();
  }

  private void runAndConverge() {
    cluster.runFor(Duration.ofSeconds(20));
    cluster.waitUntilConverged();
  }
}
