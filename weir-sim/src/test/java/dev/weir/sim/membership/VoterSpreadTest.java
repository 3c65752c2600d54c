package dev.weir.sim.membership;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

  @Test
  void candidatesWithStalledDisksCauseNoEndlessChanges() {
    List<SimulatedHost> zoneHosts = Stream.of(0, 3, 6).map(cluster::getHost).toList();
    zoneHosts.forEach(host -> host.getLoop().pause());
    cluster.runUntil(
        () -> Collections.disjoint(driver.getVoters(), zoneHosts), ClusterDriver.TIMEOUT);
    zoneHosts.forEach(host -> host.getDisk().setCondition(Condition.STALLED));

    zoneHosts.forEach(host -> host.getLoop().resume());
    cluster.runFor(ClusterDriver.TIMEOUT);

    assertRingIsStable();
  }

  @Test
  void candidateWithAStalledDiskDoesNotBlockAReplacement() {
    cluster.getHost(5).getDisk().setCondition(Condition.STALLED);

    cluster.getHost(2).crash();
    cluster.runFor(ClusterDriver.TIMEOUT);

    assertThat(driver.getVoters()).doesNotContain(cluster.getHost(2), cluster.getHost(5));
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
