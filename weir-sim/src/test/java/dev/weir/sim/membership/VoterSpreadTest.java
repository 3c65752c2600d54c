package dev.weir.sim.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterSpreadTest {
  private static final Duration PHASE_TIME = Duration.ofSeconds(40);

  private final ClusterDriver driver =
      new ClusterDriver(SimulatedCluster.builder().nodeCount(9).zoneCount(3));
  private final SimulatedCluster cluster = driver.cluster;

  @ParameterizedTest
  @ValueSource(strings = {"z0", "z1", "z2"})
  void votersReturnToAZoneAfterItsOutage(String zone) {
    List<SimulatedHost> zoneHosts =
        cluster.getHosts().stream().filter(it -> it.getDescriptor().zone().equals(zone)).toList();
    zoneHosts.forEach(SimulatedHost::cutPower);
    cluster.runUntil(
        () -> Collections.disjoint(driver.getVoters(), zoneHosts), ClusterDriver.TIMEOUT);
    assertThat(countVotersByZone()).containsExactlyInAnyOrder(3L, 2L);
    assertRingIsStable();

    zoneHosts.forEach(SimulatedHost::start);
    cluster.runFor(PHASE_TIME);

    assertThat(countVotersByZone()).containsExactlyInAnyOrder(2L, 2L, 1L);
    assertRingIsStable();
  }

  private void assertRingIsStable() {
    long epoch = cluster.getView().getEpoch();
    cluster.runFor(PHASE_TIME);
    assertThat(cluster.getView().getEpoch()).isEqualTo(epoch);
  }

  private Collection<Long> countVotersByZone() {
    return driver.getVoters().stream()
        .collect(groupingBy(host -> host.getDescriptor().zone(), counting()))
        .values();
  }
}
