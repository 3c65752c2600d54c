package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.ring.Absence.Phase;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbsenceFenceTest {
  private static final String KEY = "key0";

  private final AbsenceFixture fixture =
      new AbsenceFixture(SimulatedCluster.builder().nodeCount(8));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost replica = cluster.getReplicas(KEY).get(0);
  private final SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);

  @Test
  void nothingWaitsForTwoNodesThatDiedOneAfterTheOther() {
    fixture.driver.writeKeys(20, "value");
    for (SimulatedHost host : List.of(replica, fallback)) {
      host.cutPower();
      fixture.waitForPhase(host, Phase.FENCED);
    }
    long fenceTimeMs = cluster.getSimulator().getWallClockMillis();
    SimulatedHost rebooted = cluster.getReplicas(KEY).get(0);
    rebooted.cutPower();
    rebooted.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(rebooted.getStore().getWatermarkMs(cluster.getPlacement(KEY).partitionIndex()))
        .isGreaterThan(fenceTimeMs);
    assertThat(fixture.getStatus().health())
        .extracting(HealthCheck::code)
        .containsOnly(HealthCode.NODE_ABSENT);
    assertThat(
            cluster
                .callNode(
                    rebooted, node -> node.getAdmin().verifyReplicas(cluster.getView(), 30_000))
                .problems())
        .isEmpty();
    for (SimulatedHost host : List.of(replica, fallback)) {
      fixture.driver.runOperation(it -> it.removeNode(host.getId(), true, false));
      fixture.driver.waitUntilDeleted(host);
    }
    fixture.driver.verifyKeys(20, "value");
  }

  @Test
  void addressChangeNeedsNoOperatorBesideAFencedNode() {
    fallback.crash();
    fixture.waitForPhase(fallback, Phase.FENCED);
    replica.crash();

    SimulatedHost moved = cluster.startClone(replica, replica.getDisk().getImage().copy());

    cluster.runUntil(
        () -> !cluster.getView().hasAddressConflict(moved.getDescriptor()), ClusterDriver.TIMEOUT);
  }

  @Test
  void rebootOfAnAbsentNodeDoesNotPreventItsOwnRemoval() {
    fallback.cutPower();
    fixture.waitForPhase(fallback, Phase.FENCED);
    fallback.start();
    cluster.runFor(Duration.ofSeconds(3));
    fallback.crash();
    cluster.runFor(AbsenceFixture.TIMEOUT.multipliedBy(3));

    fixture.driver.runOperation(it -> it.removeNode(fallback.getId(), true, false));
    fixture.driver.waitUntilDeleted(fallback);
  }

  @Test
  void allNodesOfAHostAreFencedTogether() {
    var shared = new AbsenceFixture(SimulatedCluster.builder().nodeCount(10).nodesPerHost(2));
    shared.getHosts(2, 3).forEach(SimulatedHost::cutPower);

    shared.getHosts(2, 3).forEach(host -> shared.waitForPhase(host, Phase.FENCED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithTheLastCopyOfAWriteIsNotFenced(boolean isOtherDiskErased) {
    fixture.isolateHosts(List.of(replica, fallback));
    cluster.writeValue(replica, KEY, "value");
    List.of(replica, fallback).forEach(SimulatedHost::crash);
    cluster.getNetwork().heal();
    if (isOtherDiskErased) {
      fallback.replaceDisk(new DiskImage());
      fallback.start();
    }
    cluster.runFor(AbsenceFixture.TIMEOUT.multipliedBy(3));

    assertThat(cluster.getReplicas(KEY)).doesNotContain(replica);
    assertThat(cluster.getView().getFences().fencedNodes()).isEmpty();
    fixture.driver.expectFailure(REFUSED, it -> it.removeNode(replica.getId(), true, false));
    List.of(replica, fallback).forEach(SimulatedHost::start);
    fixture.driver.verifyKeys(1, "value");
  }

  @Test
  void fencedNodeWithAnOldViewDoesNotCountItsOwnCopy() {
    fixture.isolateHosts(List.of(replica));
    fixture.waitForPhase(replica, Phase.FENCED);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNetwork().heal();
    fixture.isolateHosts(List.of(replica, fallback));

    var response = cluster.waitForResponse(cluster.submitWrite(replica, KEY, "value"));

    assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("value");
    assertThat(cluster.getDurableValues(fallback, KEY)).containsExactly("value");
    assertThat(response.isSuccess()).isFalse();
  }

  /** Some member is fenced throughout. The first may have kept running during the reboot. */
  @Test
  void clocksAreConfirmedOnceEachMemberHasReportedSinceARebootOfAll() {
    SimulatedHost observer = cluster.getReplicas(KEY).get(1);
    fallback.cutPower();
    fixture.waitForPhase(fallback, Phase.FENCED);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().stream().filter(host -> host != fallback).forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(30));
    replica.cutPower();
    fixture.waitForPhase(replica, Phase.FENCED);
    assertThat(observer.getNode().getContext().stamps().isConfirmed()).isFalse();

    fallback.start();

    cluster.runUntil(observer.getNode().getContext().stamps()::isConfirmed, Duration.ofSeconds(30));
  }
}
