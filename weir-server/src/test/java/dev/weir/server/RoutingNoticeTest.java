package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.protocol.RoutingNotice;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What the unordered connections of a node see during its removal or isolation, in simulated time.
 */
class RoutingNoticeTest {
  @Test
  void announcesItsRemovalAndThenAnswersOnlyWithMoved() throws IOException {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(4).build();
    SimulatedHost host = cluster.getHost(0);
    try (var port = new SimulatedClientPort(cluster);
        var client = new RespTestClient(port.openSocket());
        var oldClient = new RespTestClient(port.openSocket());
        var idleClient = new RespTestClient(port.openSocket())) {
      client.call("CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1");
      for (RespTestClient each : List.of(client, oldClient, idleClient)) {
        each.call("KV.UNORDERED");
      }

      // Without a delay, the empty partitions move within one tick.
      cluster.getHosts().forEach(each -> each.getDisk().setSyncLatency(Duration.ofMillis(40)));
      var unused =
          cluster.submitCall(
              cluster.getHost(1),
              node -> node.getOperations().removeNode(host.getId(), false, false));
      assertThat(client.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 1L));
      assertThat(host.getView().getOwnedPartitions(host.getId())).isNotEmpty();
      cluster.runUntil(() -> host.getView().isBanned(host.getId()), Duration.ofMinutes(2));

      assertThat(client.callForList("KV.PUT", "key", "value").get(1))
          .asString()
          .startsWith("-MOVED");
      assertThatThrownBy(() -> oldClient.call("KV.PUT", "key", "value"))
          .isInstanceOf(EOFException.class);
      cluster.runFor(Duration.ofSeconds(16));
      assertThat(idleClient.callForList("KV.PUT", "key", "value").get(1))
          .asString()
          .startsWith("-MOVED");
    }
  }

  @Test
  void announcesTheStartAndTheEndOfItsIsolation() throws IOException {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(4).build();
    try (var port = new SimulatedClientPort(cluster);
        var client = new RespTestClient(port.openSocket())) {
      client.call("CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1");
      client.call("KV.UNORDERED");

      cluster.isolateHost(cluster.getHost(0));
      assertThat(client.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 1L));
      try (var newClient = new RespTestClient(port.openSocket())) {
        newClient.call("CLIENT", "SETINFO", RoutingNotice.CLIENT_FIELD, "1");
        newClient.appendCommand("KV.UNORDERED").call("PING");
        assertThat(newClient.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 1L));
      }
      cluster.getNetwork().heal();
      assertThat(client.readReply()).isEqualTo(List.of(RoutingNotice.INDEX, 0L));
    }
  }
}
