package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node starts on an empty disk. No directory is rolled back or cloned. */
class ErasedDiskTest {
  private static final int NODE_COUNT = 5;

  @Test
  void clusterBecomesHealthyIfTheDiskIsErasedAfterARingChange() {
    checkEachNode(Duration.ofSeconds(20));
  }

  @Test
  void clusterBecomesHealthyIfTheDiskIsErasedDuringARingChange() {
    checkEachNode(Duration.ZERO);
  }

  private static void checkEachNode(Duration eraseDelay) {
    for (int nodeIndex = NODE_COUNT - 1; nodeIndex >= 0; nodeIndex--) {
      SimulatedCluster cluster =
          SimulatedCluster.builder()
              .seed(nodeIndex)
              .nodeCount(NODE_COUNT)
              .partitionCount(16)
              .build();
      cluster.runFor(Duration.ofSeconds(5));
      SimulatedHost added = cluster.addHost();
      cluster.runFor(Duration.ofSeconds(3));
      cluster.callNode(
          cluster.getHost(0),
          node -> node.getOperations().addNodes(List.of(added.getId()), /* dryRun= */ false));
      cluster.runFor(eraseDelay);
      SimulatedHost erased = cluster.getHost(nodeIndex);

      erased.replaceDisk(new DiskImage());
      erased.start();
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(cluster.callNode(erased, node -> node.getAdmin().getClusterStatus()).health())
          .as("nodeIndex=%d", nodeIndex)
          .extracting(HealthCheck::code)
          .isEmpty();
    }
  }
}
