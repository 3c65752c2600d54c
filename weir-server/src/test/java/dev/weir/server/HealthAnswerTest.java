package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.protocol.RoutingNotice;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares what node 0 reports with what a write through it gets. */
class HealthAnswerTest {
  private static final Duration DETECTION_TIME = Duration.ofMillis(4_200);

  private SimulatedCluster cluster;
  private SimulatedClientPort port;
  private RespTestClient client;

  private void startCluster(SimulatedCluster.Builder builder) throws IOException {
    cluster = builder.build();
    port = new SimulatedClientPort(cluster);
    client = new RespTestClient(port.openSocket());
  }

  @AfterEach
  void closePort() {
    port.close();
  }

  private void isolateAllExcept(Set<SimulatedHost> survivors) {
    cluster.getHosts().stream().filter(it -> !survivors.contains(it)).forEach(cluster::isolateHost);
  }

  private String getClusterInfo() throws IOException {
    return client.callForText("CLUSTER", "INFO");
  }

  private void assertStateStaysOk() throws IOException {
    for (int count = 0; count < 200; count++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(getClusterInfo()).contains("cluster_state:ok");
    }
  }

  @Test
  void idleClusterStaysOkWithOneNodeDown() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    assertStateStaysOk();
    cluster.isolateHost(cluster.getHost(1));

    assertStateStaysOk();
    assertThat(getClusterInfo()).contains("cluster_slots_ok:16384\r");
  }

  @Test
  void failsWithoutAWriteQuorumAndRecoversWithoutTraffic() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    cluster.isolateHost(cluster.getHost(0));
    cluster.runFor(DETECTION_TIME);

    assertThat(getClusterInfo())
        .contains("cluster_state:fail", "cluster_slots_ok:0\r", "cluster_slots_fail:16384\r");
    assertThat(client.callForText("KV.PUT", "k", "v")).startsWith("-UNAVAILABLE");
    assertThat(client.call("PING")).isEqualTo("+PONG");
    assertThat(client.callForList("KV.GET", "k", "STALE").get(2)).isEqualTo("STALE");

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(getClusterInfo()).contains("cluster_state:ok");
  }

  @Test
  void javaClientOfRelease030ConnectsWithoutAWriteQuorum() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    cluster.isolateHost(cluster.getHost(0));
    cluster.runFor(DETECTION_TIME);

    client
        .appendCommand("CLUSTER", "INFO")
        .appendCommand("CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1")
        .appendCommand("KV.UNORDERED")
        .flush();

    assertThat(client.readReply()).asString().contains("cluster_state:ok");
    assertThat(List.of(client.readReply(), client.readReply())).containsOnly("+OK");
    assertThat(client.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 1L));
  }

  @Test
  void staysOkWhileOnlyAHolderThatIsNoPeerCanStoreTheSecondCopy() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(24));
    SimulatedHost self = cluster.getHost(0);
    List<NodeId> peers = cluster.getView().getPeers(self.getId());
    String key =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "k" + index)
            .filter(it -> cluster.getReplicas(it).contains(self))
            .findFirst()
            .orElseThrow();
    SimulatedHost survivor =
        cluster.getFallbacks(key).stream()
            .filter(it -> !peers.contains(it.getId()))
            .findFirst()
            .orElseThrow();
    isolateAllExcept(Set.of(self, survivor));

    assertStateStaysOk();
    assertThat(getClusterInfo()).contains("cluster_slots_ok:0\r", "cluster_slots_pfail:16384\r");
    assertThat(client.call("KV.PUT", key, "v")).isEqualTo("+HINTED");
  }

  @Test
  void failsIfTheReachableNodesAreUnrelated() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(24));
    SimulatedHost self = cluster.getHost(0);
    Set<NodeId> related = cluster.getView().getHolders().findRelatedNodes(self.getId());
    SimulatedHost survivor =
        cluster.getHosts().stream()
            .filter(it -> !related.contains(it.getId()))
            .findFirst()
            .orElseThrow();
    isolateAllExcept(Set.of(self, survivor));
    cluster.runFor(DETECTION_TIME);

    assertThat(getClusterInfo()).contains("cluster_state:fail");
    assertThat(client.callForText("KV.PUT", "k", "v")).startsWith("-UNAVAILABLE");
  }

  @Test
  void failsIfTheReachableNodesShareOneHost() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(6).nodesPerHost(2));
    NodeId selfId = cluster.getHost(0).getId();
    isolateAllExcept(
        cluster.getHosts().stream()
            .filter(it -> cluster.getView().sharesHost(selfId, it.getId()))
            .collect(Collectors.toSet()));
    cluster.runFor(DETECTION_TIME);

    assertThat(getClusterInfo()).contains("cluster_state:fail");
    assertThat(client.callForText("KV.PUT", "k", "v")).startsWith("-UNAVAILABLE");
  }

  @Test
  void isolatedNodeGivesUpItsRangesAndReportsNoQuorum() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(6));
    cluster.isolateHost(cluster.getHost(0));
    cluster.runFor(DETECTION_TIME);

    assertThat(client.callForText("CLUSTER", "NODES"))
        .containsPattern("myself,master .* connected\n");
    assertThat(getClusterInfo()).contains("cluster_state:fail", "cluster_slots_fail:16384");
  }

  @Test
  void lastRunningNodeReportsAllOthersAsFailed() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(6));
    cluster.getHosts().subList(1, 6).forEach(SimulatedHost::crash);

    assertLastNodesAreReportedAsFailed(5);
  }

  @Test
  void reportsASilentNodeAsFailedAlthoughItKeepsItsRanges() throws IOException {
    startCluster(SimulatedCluster.builder().nodeCount(5));
    isolateAllExcept(Set.of(cluster.getHost(0), cluster.getHost(1)));

    assertLastNodesAreReportedAsFailed(3);
  }

  private void assertLastNodesAreReportedAsFailed(int failedCount) throws IOException {
    cluster.runFor(DETECTION_TIME);
    assertThat(
            client
                .callForText("CLUSTER", "NODES")
                .lines()
                .skip(cluster.getHosts().size() - failedCount))
        .hasSize(failedCount)
        .allMatch(line -> line.contains(" master,fail ") && line.contains(" disconnected"))
        .anyMatch(line -> line.contains(" disconnected "));
    assertThat(client.callForList("CLUSTER", "SHARDS").toString().split("health, failed"))
        .hasSize(failedCount + 1);
  }
}
