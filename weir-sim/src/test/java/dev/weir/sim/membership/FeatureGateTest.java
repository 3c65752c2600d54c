package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.UpgradeStatus;
import dev.weir.core.ring.ProtocolState;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeatureGateTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(15);

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(5).previousRelease().build();
  private final SimulatedHost last = cluster.getHost(4);

  private static boolean isOpen(SimulatedHost host) {
    return host.getNode().getContext().features().isOpen();
  }

  private ClusterStatus getStatus() {
    return cluster.callNode(cluster.getHost(0), node -> node.getAdmin().getClusterStatus());
  }

  private void upgradeAllButLast() {
    for (SimulatedHost host : cluster.getHosts().subList(0, 4)) {
      host.upgrade();
      cluster.runFor(Duration.ofSeconds(5));
    }
    cluster.runFor(SETTLE_TIME);
  }

  @Test
  void isOpenInTheFirstViewOfANewCluster() {
    SimulatedCluster created = SimulatedCluster.builder().build();

    assertThat(created.getView().getEpoch()).isEqualTo(1);
    assertThat(created.getHosts()).allMatch(FeatureGateTest::isOpen);
  }

  @Test
  void staysClosedInANewClusterWithANodeOfThePreviousRelease() {
    SimulatedCluster mixed = SimulatedCluster.builder().previousRelease().buildUninitialized();
    mixed.getHosts().subList(0, 4).forEach(SimulatedHost::upgrade);
    mixed.callNode(mixed.getHost(0), node -> node.getOperations().initCluster(5, 8, false));
    mixed.waitUntilConverged();

    assertThat(mixed.getHosts()).noneMatch(FeatureGateTest::isOpen);
  }

  @Test
  void opensAfterTheLastMemberAndStatusNamesThatMember() {
    upgradeAllButLast();

    assertThat(cluster.getHosts()).noneMatch(FeatureGateTest::isOpen);
    assertThat(getStatus().upgrade()).isEqualTo(new UpgradeStatus(List.of("n4")));
    assertThat(getStatus().health()).isEmpty();
    assertThatThrownBy(() -> last.getNode().getContext().features().requireOpen("a restore"))
        .hasMessageContaining("a restore needs every member on this release");

    cluster.finishUpgrade();
    assertThat(getStatus().upgrade()).isNull();
  }

  @Test
  void protocol7StartsAfterTheLastMemberOfProtocol6() {
    SimulatedCluster mixed = SimulatedCluster.builder().previousRelease(6).build();
    mixed.getHosts().subList(0, 4).forEach(SimulatedHost::upgrade);
    mixed.runFor(SETTLE_TIME);

    assertThat(mixed.getHosts())
        .allMatch(FeatureGateTest::isOpen)
        .noneMatch(host -> host.getNode().getContext().protocol7Features().isOpen());
    assertThat(
            mixed.callNode(mixed.getHost(0), node -> node.getAdmin().getClusterStatus()).upgrade())
        .isEqualTo(new UpgradeStatus(List.of("n4")));

    mixed.finishUpgrade();
    assertThat(mixed.getView().getControl().protocol()).isEqualTo(ProtocolState.of(7));
  }

  @Test
  void waitsForAStoppedMemberUntilItIsRemoved() {
    upgradeAllButLast();
    last.crash();
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getView().getControl().protocol()).isEqualTo(ProtocolState.PREVIOUS);

    cluster.callNode(
        cluster.getHost(0),
        node -> node.getOperations().removeNode(last.getId(), true, true, false));
    cluster.runFor(SETTLE_TIME);

    assertThat(cluster.getHosts().subList(0, 4)).allMatch(FeatureGateTest::isOpen);
  }

  @Test
  void waitsForAMemberThatReturnedToThePreviousRelease() {
    upgradeAllButLast();
    last.crash();
    cluster.runFor(SETTLE_TIME);
    String leader =
        cluster
            .callNode(cluster.getHost(0), node -> node.getOperations().getQuorumStatus())
            .leader();
    SimulatedHost downgraded = cluster.getHost("n3".equals(leader) ? 2 : 3);
    last.start();
    downgraded.replaceDisk(new DiskImage());
    downgraded.setPreviousRelease(true);
    downgraded.start();
    cluster.runFor(SETTLE_TIME);
    last.upgrade();
    cluster.runFor(SETTLE_TIME);

    assertThat(cluster.getView().getControl().protocol()).isEqualTo(ProtocolState.PREVIOUS);
    assertThat(getStatus().upgrade())
        .isEqualTo(new UpgradeStatus(List.of(downgraded.getId().name())));
    cluster.finishUpgrade();
  }

  @Test
  void waitsUntilEveryMemberDurablyRefusesThePreviousProtocol() {
    upgradeAllButLast();
    cluster.getHost(3).getDisk().setStalledBlobPrefix("ring-");
    last.upgrade();
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getView().getControl().protocol()).isNotEqualTo(ProtocolState.PREVIOUS);
    assertThat(cluster.getHosts()).noneMatch(FeatureGateTest::isOpen);

    cluster.getHost(3).getDisk().setStalledBlobPrefix(null);
    cluster.runFor(SETTLE_TIME);
    assertThat(cluster.getHosts()).allMatch(FeatureGateTest::isOpen);
  }

  @Test
  void isOpenAfterARestartWithoutPeers() {
    cluster.finishUpgrade();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    last.start();

    assertThat(isOpen(last)).isTrue();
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
    assertThat(isOpen(last)).isFalse();

    cluster.getNetwork().setDeliveryListener((sender, receiver, frame) -> {});
    cluster.finishUpgrade();
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(last, "key")).containsExactly("value");
  }
}
