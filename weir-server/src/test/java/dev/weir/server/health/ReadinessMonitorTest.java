package dev.weir.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.HostIdentity;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessMonitorTest {
  @ParameterizedTest
  @CsvSource({"first, NO_WRITE_QUORUM", "second, READY"})
  void countsThePresentHostsWithoutAMetadataQuorum(String secondBootId, Readiness expected) {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHost(0).setHostIdentity(new HostIdentity("", "first"));
    cluster.getHost(1).setHostIdentity(new HostIdentity("", secondBootId));
    cluster.getHosts().subList(0, 2).forEach(SimulatedHost::start);
    ReadinessMonitor monitor =
        cluster.callNode(
            cluster.getHost(0),
            node ->
                CompletableFuture.completedFuture(
                    new ReadinessMonitor(node, () -> false, () -> false, id -> false)));

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(monitor.getReadiness()).isEqualTo(expected);
  }
}
