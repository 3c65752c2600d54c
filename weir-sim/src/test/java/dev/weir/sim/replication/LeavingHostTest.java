package dev.weir.sim.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two hosts have two nodes each, and the only node of the third has one partition left. */
class LeavingHostTest {
  private static final List<String> KEYS =
      IntStream.range(0, 50).mapToObj(it -> "key" + it).toList();

  private final RepairFixture fixture =
      new RepairFixture(
          SimulatedCluster.builder().nodesPerHost(2).setting("transfer.stall_timeout_ms", "off"));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost leaving = cluster.getHost(4);

  @BeforeEach
  void startRemoval() {
    cluster.callNode(fixture.first, node -> node.getOperations().hangTransfers(leaving.getId(), 1));
    cluster.callNode(
        fixture.first, node -> node.getOperations().removeNode(leaving.getId(), false, false));
    fixture.runSeconds(30);
    assertThat(cluster.getView().getOwnedPartitions(leaving.getId())).hasSize(1);
  }

  @Test
  void oneHostAcknowledgesNoWrite() {
    assertOneHostAcknowledgesNoWrite();
  }

  @Test
  void oneHostAcknowledgesNoWriteAfterTheLastTransfer() {
    finishLastTransfer();

    assertOneHostAcknowledgesNoWrite();
  }

  @Test
  void nodeWithoutAPartitionStoresTheSecondCopyAndStillDeparts() {
    finishLastTransfer();

    assertLeavingNodeStoresTheSecondCopyAndDeparts();
  }

  @Test
  void additionCancelsTheRemovalOfADrainingNode() {
    finishLastTransfer();
    fixture.waitUntil(() -> cluster.getView().countHosts() == 2, Duration.ofSeconds(60));
    assertThat(cluster.getView().isBanned(leaving.getId())).isFalse();
    assertThat(leaving.getStore().getPartitionsWithData()).isEmpty();

    cluster.callNode(
        fixture.first, node -> node.getOperations().addNodes(List.of(leaving.getId()), false));
    fixture.runSeconds(30);

    assertThat(cluster.getView().getOwnedPartitions(leaving.getId())).isNotEmpty();
  }

  private void finishLastTransfer() {
    cluster.callNode(fixture.first, node -> node.getOperations().healTransfers());
    fixture.waitUntil(
        () -> fixture.first.getView().getOwnedPartitions(leaving.getId()).isEmpty(),
        Duration.ofSeconds(60));
  }

  private void assertOneHostAcknowledgesNoWrite() {
    stopSecondHost();
    leaving.crash();

    for (String key : KEYS) {
      assertThat(writeKey(key).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void leavingNodeStoresTheSecondCopyAndStillDeparts() {
    assertLeavingNodeStoresTheSecondCopyAndDeparts();
  }

  private void assertLeavingNodeStoresTheSecondCopyAndDeparts() {
    stopSecondHost();
    for (String key : KEYS) {
      writeKey(key).getResult();
      assertThat(cluster.getDurableValues(leaving, key)).containsExactly("value");
    }

    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(10);
    cluster.callNode(fixture.first, node -> node.getOperations().healTransfers());
    fixture.waitUntil(() -> cluster.getView().isBanned(leaving.getId()), Duration.ofSeconds(60));
    for (String key : KEYS) {
      for (SimulatedHost replica : cluster.getReplicas(key)) {
        assertThat(cluster.getDurableValues(replica, key)).containsExactly("value");
      }
    }
  }

  private void stopSecondHost() {
    cluster.getHosts().subList(2, 4).forEach(SimulatedHost::crash);
  }

  private Response<WriteOutcome> writeKey(String key) {
    var request =
        new WriteRequest(
            Key.of(key), "value".getBytes(UTF_8), "writer".getBytes(UTF_8), 1, null, 0);
    return cluster.waitForResponse(cluster.submitWrite(fixture.first, request));
  }
}
