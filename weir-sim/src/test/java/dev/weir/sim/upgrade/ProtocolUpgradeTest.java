package dev.weir.sim.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.ProtocolState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolUpgradeTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(15);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(5).previousRelease().build();
  private final SimulatedHost last = cluster.getHost(4);

  private ProtocolState getProtocol() {
    return cluster.getView().getControl().protocol();
  }

  private ClusterStatus getStatus() {
    return cluster.callNode(cluster.getHost(0), node -> node.getAdmin().getClusterStatus());
  }

  private void upgradeAllButLast() {
    cluster.getHosts().subList(0, 4).forEach(SimulatedHost::upgrade);
    cluster.runFor(SETTLE_TIME);
  }

  @Test
  void firstViewOfANewClusterHasTheCurrentProtocol() {
    SimulatedCluster created = SimulatedCluster.builder().build();

    assertThat(created.getView().getEpoch()).isEqualTo(1);
    assertThat(created.getView().getControl().protocol()).isEqualTo(ProtocolState.CURRENT);
  }

  @Test
  void upgradeFinishesWithTheLastMember() {
    upgradeAllButLast();

    assertThat(getProtocol()).isEqualTo(ProtocolState.of(7));
    assertThat(getStatus().upgrade().pendingNodes()).containsExactly("n4");
    cluster.finishUpgrade();
    assertThat(getStatus().upgrade()).isNull();
  }

  @Test
  void upgradeWaitsForAStoppedMemberUntilItIsRemoved() {
    upgradeAllButLast();
    last.crash();
    cluster.runFor(SETTLE_TIME);
    assertThat(getProtocol()).isEqualTo(ProtocolState.of(7));

    cluster.callNode(
        cluster.getHost(0),
        node -> node.getOperations().removeNode(last.getId(), true, true, false));
    cluster.runFor(SETTLE_TIME);

    assertThat(getProtocol()).isEqualTo(ProtocolState.CURRENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 9})
  void zonesKeepTheirCopiesAndWritesDuringLongPauses(int nodeCount) {
    SimulatedCluster zoned =
        SimulatedCluster.builder()
            .nodeCount(nodeCount)
            .zoneCount(3)
            .partitionCount(8)
            .setting("node.absence_timeout_ms", "15000")
            .previousRelease()
            .build();
    List<String> zones =
        zoned.getHosts().stream().map(host -> host.getDescriptor().zone()).distinct().toList();
    List<List<NodeId>> replicas =
        zoned.getView().getPlacements().stream().map(Placement::replicas).toList();

    for (String zone : zones) {
      zoned.getHosts().stream()
          .filter(host -> host.getDescriptor().zone().equals(zone))
          .forEach(SimulatedHost::upgrade);
      zoned.runFor(Duration.ofSeconds(90));
      zoned.getHosts().forEach(host -> zoned.writeValue(host, zone + host.getId(), "value"));
      if (zone.equals(zones.get(1))) {
        assertThat(
                zoned
                    .callNode(zoned.getHost(0), node -> node.getAdmin().getClusterStatus())
                    .upgrade()
                    .message())
            .endsWith("Next: upgrade all nodes of zone '" + zones.get(2) + "' together.");
      }
    }
    zoned.waitUntilConverged();

    assertThat(zoned.getView().getControl().protocol()).isEqualTo(ProtocolState.CURRENT);
    assertThat(zoned.getView().getPlacements()).extracting(Placement::replicas).isEqualTo(replicas);
    for (String zone : zones) {
      for (SimulatedHost host : zoned.getHosts()) {
        assertThat(zoned.readValues(host, zone + host.getId())).containsExactly("value");
      }
    }
  }

  @Test
  void nodeOfThePreviousReleaseNeverBecomesOverdue() {
    SimulatedCluster mixed =
        SimulatedCluster.builder()
            .nodeCount(5)
            .setting("node.absence_timeout_ms", "15000")
            .previousRelease()
            .build();

    mixed.getHosts().subList(0, 4).forEach(SimulatedHost::upgrade);
    mixed.runFor(Duration.ofMinutes(2));

    assertThat(mixed.getView().getControl().absence().absences())
        .singleElement()
        .matches(absence -> absence.phase() == Absence.Phase.WAITING && !absence.withdrawn());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void previousReleaseReceivesNothingOnAnOldOrEmptyDirectory(boolean isEmpty) {
    DiskImage image = isEmpty ? new DiskImage() : last.getDisk().getImage().copy();
    cluster.finishUpgrade();
    last.replaceDisk(image);
    cluster.runFor(Duration.ofMillis(10));
    cluster
        .getNetwork()
        .setDeliveryListener(
            (sender, receiver, frame) -> assertThat(last.getId()).isNotIn(sender, receiver));
    last.setPreviousRelease(true);
    last.start();
    cluster.runFor(SETTLE_TIME);
    cluster.writeValue(cluster.getHost(0), "key", "value");

    cluster.getNetwork().setDeliveryListener((sender, receiver, frame) -> {});
    cluster.finishUpgrade();
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(last, "key")).containsExactly("value");
  }
}
