package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnorderedFloodTest {
  @Test
  void floodWithoutBackpressureLeavesAdmissionForAnotherClient() throws IOException {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .nodeCount(3)
            .setting(Coordinator.MAX_REQUEST_COUNT.name(), "256")
            .build();
    try (var port = new SimulatedClientPort(cluster);
        var flood = new RespTestClient(port.openSocket());
        var vehicle = new RespTestClient(port.openSocket())) {
      flood.call("KV.UNORDERED");
      for (int index = 0; index < 400; index++) {
        flood.appendCommand("KV.PUT", "key" + index, "v");
      }
      flood.flush();
      port.runFor(Duration.ofNanos(300_000));
      assertThat(cluster.getHost(0).getNode().getCoordinator().getInFlightCount())
          .isGreaterThan(200);

      assertThat(vehicle.call("KV.PUT", "vehicle", "v")).asString().endsWith("OK");
    }
  }
}
