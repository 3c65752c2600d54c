package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.HealthCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node's old disk restarts beside its empty replacement, and reaches only one peer. */
class OldDiskAfterErasureTest {
  private static final String KEY = "key";

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(5).partitionCount(16).build();
  private final SimulatedHost original = cluster.getReplicas(KEY).get(0);
  private final SimulatedHost latePeer = cluster.getFallbacks(KEY).get(0);
  private final SimulatedHost observer = cluster.getReplicas(KEY).get(2);

  @BeforeEach
  void restartOldDiskBesideItsReplacement() {
    cluster.runFor(Duration.ofSeconds(5));
    original.crash();
    SimulatedHost replacement = cluster.startClone(original, new DiskImage());
    List.of(original, latePeer).forEach(cluster::isolateHost);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.callNode(
        observer,
        node ->
            node.getOperations()
                .replaceNode(original.getId(), null, /* acceptDataLoss= */ true, false));
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(cluster.getView().hasAddressConflict(replacement.getDescriptor())).isFalse();

    cluster.getNetwork().unblockLink(original.getAddress(), latePeer.getAddress());
    cluster.getNetwork().unblockLink(latePeer.getAddress(), original.getAddress());
    original.start();
    cluster.runFor(Duration.ofSeconds(10));
  }

  @Test
  void lossOfBothCopiesOfTheirWriteIsReported() {
    DiskImage peerImage = latePeer.getDisk().getImage().copy();
    assertThat(cluster.writeValue(latePeer, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    List.of(original, latePeer).forEach(SimulatedHost::cutPower);
    latePeer.replaceDisk(peerImage);
    cluster.getNetwork().heal();
    latePeer.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.readValues(observer, KEY)).isEmpty();
    assertThat(listHealthCodes()).contains(HealthCode.POSSIBLE_DATA_LOSS);
  }

  @Test
  void peerKeepsTheirWriteAndRevealsTheProcess() {
    assertThat(cluster.writeValue(latePeer, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    original.cutPower();
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.readValues(observer, KEY)).containsExactly("value");
    assertThat(listHealthCodes()).containsExactly(HealthCode.POSSIBLE_DATA_LOSS);
  }

  private List<HealthCode> listHealthCodes() {
    return cluster.callNode(observer, node -> node.getAdmin().getClusterStatus()).health().stream()
        .map(HealthCheck::code)
        .toList();
  }
}
