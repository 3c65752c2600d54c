package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node starts on an empty or corrupt disk. No directory is rolled back or cloned. */
class ErasedDiskTest {
  private static final int NODE_COUNT = 5;

  @Test
  void clusterBecomesHealthyIfTheDiskIsErasedAfterARingChange() {
    checkEachNode(Duration.ofSeconds(20), (cluster, host) -> host.replaceDisk(new DiskImage()));
  }

  @Test
  void clusterBecomesHealthyIfTheDiskIsErasedDuringARingChange() {
    checkEachNode(Duration.ZERO, (cluster, host) -> host.replaceDisk(new DiskImage()));
  }

  @Test
  void clusterBecomesHealthyIfARecoveryFindsCorruptionDuringARingChange() {
    checkEachNode(
        Duration.ZERO,
        (cluster, host) -> {
          String key =
              IntStream.range(0, 100)
                  .mapToObj(index -> "key-" + index)
                  .filter(it -> cluster.getReplicas(it).contains(host))
                  .findFirst()
                  .orElseThrow();
          host.getStore().corruptKey(cluster.getPlacement(key).partitionIndex(), Key.of(key));
          host.cutPower();
        });
  }

  @Test
  void clusterBecomesHealthyIfOnlyALatePeerKnowsTheLastProcessOfTheErasedDisk() {
    SimulatedCluster cluster =
        SimulatedCluster.builder().nodeCount(NODE_COUNT).partitionCount(16).build();
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedHost erased = cluster.getHost(0);
    SimulatedHost latePeer = cluster.getHost(1);
    cluster.isolateHost(erased);
    cluster.getNetwork().unblockLink(erased.getId(), latePeer.getId());
    cluster.getNetwork().unblockLink(latePeer.getId(), erased.getId());
    erased.crash();
    erased.start();
    cluster.runFor(Duration.ofSeconds(3));

    erased.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    cluster.isolateHost(latePeer);
    erased.start();
    cluster.runFor(Duration.ofSeconds(15));
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(listHealthChecks(cluster, erased)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"repair-checked-peers", "repair-"})
  void clusterBecomesHealthyIfTheErasedNodeStopsBeforeItsBlobsAreDurable(String blobPrefix) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(NODE_COUNT).build();
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedHost erased = cluster.getHost(0);
    erased.replaceDisk(new DiskImage());
    cluster.isolateHost(erased);
    erased.getDisk().setStalledBlobPrefix(blobPrefix);
    erased.start();
    cluster.runFor(Duration.ofSeconds(1));

    erased.cutPower();
    erased.getDisk().setStalledBlobPrefix(null);
    cluster.getNetwork().heal();
    erased.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(listHealthChecks(cluster, erased)).isEmpty();
  }

  private static List<HealthCheck> listHealthChecks(SimulatedCluster cluster, SimulatedHost host) {
    return cluster.callNode(host, node -> node.getAdmin().getClusterStatus()).health();
  }

  private static void checkEachNode(
      Duration eraseDelay, BiConsumer<SimulatedCluster, SimulatedHost> diskFault) {
    for (int nodeIndex = NODE_COUNT - 1; nodeIndex >= 0; nodeIndex--) {
      SimulatedCluster cluster =
          SimulatedCluster.builder()
              .seed(nodeIndex)
              .nodeCount(NODE_COUNT)
              .partitionCount(16)
              .build();
      cluster.runFor(Duration.ofSeconds(5));
      IntStream.range(0, 100)
          .forEach(it -> cluster.writeValue(cluster.getHost(0), "key-" + it, "1"));
      SimulatedHost added = cluster.addHost();
      cluster.runFor(Duration.ofSeconds(3));
      cluster.callNode(
          cluster.getHost(0),
          node -> node.getOperations().addNodes(List.of(added.getId()), /* dryRun= */ false));
      cluster.runFor(eraseDelay);
      SimulatedHost erased = cluster.getHost(nodeIndex);

      diskFault.accept(cluster, erased);
      erased.start();
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(listHealthChecks(cluster, erased))
          .as("nodeIndex=%d", nodeIndex)
          .extracting(HealthCheck::code)
          .isEmpty();
    }
  }
}
