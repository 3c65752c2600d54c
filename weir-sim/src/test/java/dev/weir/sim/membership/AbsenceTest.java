package dev.weir.sim.membership;

import static dev.weir.core.ring.AutomaticAction.Kind.NODE_READMITTED;
import static dev.weir.core.ring.AutomaticAction.Kind.RESTORATION_FINISHED;
import static dev.weir.core.ring.AutomaticAction.Kind.RESTORATION_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.ring.Absence.Obstacle;
import dev.weir.core.ring.Absence.Phase;
import dev.weir.core.ring.AutomaticAction;
import dev.weir.core.ring.Transfer;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AbsenceTest {
  private static final int KEY_COUNT = 100;
  private static final Duration TIMEOUT = AbsenceFixture.TIMEOUT;

  @Test
  void restoresTheCopiesOfTwoUnrelatedDeadNodes() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(9));
    fixture.driver.writeKeys(KEY_COUNT, "value");
    List<SimulatedHost> dead = fixture.getHosts(1, 4);
    assertThat(fixture.cluster.getView().getPeers(dead.get(0).getId()))
        .doesNotContain(dead.get(1).getId());

    dead.forEach(SimulatedHost::cutPower);
    fixture.cluster.runFor(TIMEOUT.minusSeconds(1));
    assertThat(fixture.getStatus().automaticActions()).isEmpty();
    dead.forEach(host -> fixture.waitForPhase(host, Phase.RESTORED));

    for (int i = 0; i < KEY_COUNT; i++) {
      String key = "key" + i;
      assertThat(fixture.cluster.getReplicas(key))
          .doesNotContainAnyElementsOf(dead)
          .allSatisfy(
              host ->
                  assertThat(fixture.cluster.getDurableValues(host, key)).containsExactly("value"));
    }
    fixture.cluster.runFor(TIMEOUT);
    assertThat(fixture.getStatus().health())
        .extracting(HealthCheck::code)
        .containsExactly(HealthCode.NODE_ABSENT, HealthCode.NODE_ABSENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningNodeRejoins(boolean hasEmptyDisk) {
    var fixture = new AbsenceFixture(SimulatedCluster.builder());
    SimulatedHost host = fixture.cluster.getHost(1);
    fixture.driver.writeKeys(KEY_COUNT, "old");
    host.cutPower();
    fixture.waitForPhase(host, Phase.FENCED);
    fixture.driver.writeKeys(KEY_COUNT, "new");

    if (hasEmptyDisk) {
      host.replaceDisk(new DiskImage());
    }
    host.start();

    fixture.driver.verifyKeys(KEY_COUNT, "new");
    assertThat(fixture.cluster.getView().getOwnedPartitions(host.getId())).hasSizeGreaterThan(15);
    fixture.cluster.runFor(TIMEOUT);
    assertThat(fixture.getStatus().health()).isEmpty();
    assertThat(fixture.getStatus().automaticActions())
        .extracting(AutomaticAction::kind)
        .containsExactly(
            RESTORATION_STARTED,
            RESTORATION_FINISHED,
            AutomaticAction.Kind.NODE_FENCED,
            NODE_READMITTED);
  }

  @Test
  void returningNodeDeliversTheLastCopyOfAWrite() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(9));
    SimulatedCluster cluster = fixture.cluster;
    SimulatedHost replica = cluster.getReplicas("key0").get(0);
    SimulatedHost fallback = cluster.getFallbacks("key0").get(0);
    fixture.isolateHosts(List.of(replica, fallback));
    cluster.writeValue(replica, "key0", "value");
    replica.cutPower();
    fallback.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    fallback.start();
    fixture.waitForPhase(replica, Phase.RESTORING);
    cluster.runUntil(() -> !cluster.getReplicas("key0").contains(replica), ClusterDriver.TIMEOUT);

    replica.start();

    fixture.driver.verifyKeys(1, "value");
  }

  @Test
  void restoresTheCopiesOfAFailedDisk() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder());
    fixture.cluster.getHost(1).getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    fixture.waitForPhase(fixture.cluster.getHost(1), Phase.RESTORED);
  }

  @Test
  void nodeThatCrashesAfterEveryStartStaysAbsent() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder());
    SimulatedHost host = fixture.cluster.getHost(1);
    for (int i = 0; i < 4; i++) {
      host.crash();
      fixture.cluster.runFor(TIMEOUT.dividedBy(2));
      host.start();
      fixture.cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(fixture.getStatus().automaticActions())
        .extracting(AutomaticAction::kind)
        .containsExactly(
            RESTORATION_STARTED, RESTORATION_FINISHED, AutomaticAction.Kind.NODE_FENCED);
  }

  @Test
  void newLeaderKeepsTheStartOfAnAbsence() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(9));
    SimulatedHost dead = fixture.cluster.getHost(8);
    dead.crash();
    fixture.cluster.runFor(TIMEOUT.minusSeconds(5));

    SimulatedHost leader = fixture.driver.waitForLeader();
    leader.crash();
    leader.start();
    fixture.cluster.runFor(Duration.ofSeconds(15));

    assertThat(fixture.cluster.getView().getOwnedPartitions(dead.getId())).isEmpty();
  }

  @Test
  void zoneOutageMovesNoCopyUntilATimeoutAfterItsEnd() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(10).zoneCount(5));
    List<SimulatedHost> zone = fixture.getHosts(1, 6);
    zone.forEach(SimulatedHost::cutPower);
    fixture.waitForObstacle(zone.get(0), Obstacle.ZONE_ABSENT);
    assertThat(fixture.getStatus().health())
        .anyMatch(check -> check.message().contains("suspended because a whole zone is absent"));

    zone.get(1).start();
    fixture.waitForObstacle(zone.get(0), Obstacle.RECENT_OUTAGE);
    fixture.cluster.runFor(TIMEOUT.minusSeconds(5));
    assertThat(fixture.cluster.getView().getControl().nextTransferId()).isOne();

    fixture.waitForPhase(zone.get(0), Phase.RESTORED);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "7, 2"})
  void movesNoCopyWhileOverAQuarterOfTheHostsAreAbsent(int nodeCount, int deadCount) {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(nodeCount));
    fixture.cluster.getHosts().subList(1, 1 + deadCount).forEach(SimulatedHost::cutPower);

    fixture.waitForObstacle(fixture.cluster.getHost(1), Obstacle.MANY_HOSTS_ABSENT);
    fixture.cluster.runFor(TIMEOUT);

    assertThat(fixture.cluster.getView().getControl().nextTransferId()).isOne();
  }

  @Test
  void waitsUntilTheTargetsHaveSpace() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder());
    SimulatedHost dead = fixture.cluster.getHost(1);
    fixture.cluster.getHosts().forEach(host -> host.getDisk().setSpace(70L << 30, 30L << 30));
    dead.cutPower();
    fixture.waitForObstacle(dead, Obstacle.NO_SPACE);
    assertThat(fixture.cluster.getView().getControl().nextTransferId()).isOne();

    fixture.cluster.getHosts().forEach(host -> host.getDisk().setSpace(50L << 30, 50L << 30));

    fixture.waitForPhase(dead, Phase.RESTORED);
  }

  @Test
  void restorationCountsOneLargePartitionInFull() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(4));
    SimulatedCluster cluster = fixture.cluster;
    fixture.driver.writeKeys(1, "value");
    cluster.getReplicas("key0").forEach(host -> host.getDisk().setSpace(90L << 30, 900L << 30));
    cluster.getFallbacks("key0").get(0).getDisk().setSpace(0, 100L << 30);
    SimulatedHost dead = cluster.getReplicas("key0").get(0);
    dead.cutPower();

    fixture.waitForObstacle(dead, Obstacle.NO_SPACE);

    assertThat(cluster.getView().getControl().nextTransferId()).isOne();
  }

  @Test
  void restorationMeasuresAPartitionOfManySmallValues() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(4));
    SimulatedCluster cluster = fixture.cluster;
    fixture.driver.writeKeys(40, "x".repeat(50_000));
    for (int i = 0; i < 300; i++) {
      cluster.writeValue(cluster.getHost(0), "{tag}" + i, "x");
    }
    cluster.getHosts().forEach(host -> host.getDisk().setSpace(40L << 30, 60L << 30));
    cluster.getFallbacks("{tag}").get(0).getDisk().setSpace(50L << 30, 50L << 30);
    SimulatedHost dead = cluster.getReplicas("{tag}").get(0);
    dead.cutPower();

    fixture.waitForObstacle(dead, Obstacle.NO_SPACE);
    fixture.waitForPhase(dead, Phase.FENCED);

    assertThat(cluster.readValues(cluster.getReplicas("{tag}").get(0), "{tag}0"))
        .containsExactly("x");
  }

  /** One page lists all keys, and no poll reaches the target. */
  @Test
  void targetStopsAtTheSpaceLimitWithoutTheLeader() {
    var fixture =
        new AbsenceFixture(
            SimulatedCluster.builder()
                .nodeCount(4)
                .setting("scheduler.max_bytes_per_second", "4000000"));
    SimulatedCluster cluster = fixture.cluster;
    int keyCount = 60;
    for (int i = 0; i < keyCount; i++) {
      cluster.writeValue(cluster.getHost(0), "{tag}" + i, "x".repeat(1_000_000));
    }
    cluster.waitUntilConverged();
    SimulatedHost target = cluster.getFallbacks("{tag}").get(0);
    int partitionIndex = cluster.getPlacement("{tag}").partitionIndex();
    cluster.getReplicas("{tag}").get(0).cutPower();
    cluster.runUntil(
        () -> target.getStore().getKeyCount(partitionIndex) > 0, ClusterDriver.TIMEOUT);

    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != 90 && id != 91);
    target.getDisk().setSpace(81L << 30, 19L << 30);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(target.getStore().getKeyCount(partitionIndex)).isLessThan(keyCount / 3);
  }

  @Test
  void restorationStopsWhenItsTargetPassesTheSpaceLimit() {
    var fixture =
        new AbsenceFixture(
            SimulatedCluster.builder()
                .nodeCount(4)
                .setting("scheduler.max_bytes_per_second", "65536"));
    SimulatedCluster cluster = fixture.cluster;
    SimulatedHost dead = cluster.getHost(1);
    fixture.driver.writeKeys(40, "x".repeat(50_000));
    dead.cutPower();
    fixture.waitForPhase(dead, Phase.RESTORING);
    cluster.getHosts().forEach(host -> host.getDisk().setSpace(81L << 30, 19L << 30));

    fixture.waitForObstacle(dead, Obstacle.NO_SPACE);
    cluster.getHosts().forEach(host -> host.getDisk().setSpace(50L << 30, 50L << 30));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getView().getTransferringPlacements()).isEmpty();

    fixture.waitForPhase(dead, Phase.RESTORED);
  }

  @Test
  void lastRunningReplicaGetsASecondCopyAndNoQuorum() {
    var fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(9));
    SimulatedCluster cluster = fixture.cluster;
    fixture.driver.writeKeys(KEY_COUNT, "value");
    List<SimulatedHost> replicas = cluster.getReplicas("key0");
    replicas.subList(0, 2).forEach(SimulatedHost::crash);
    cluster.runUntil(() -> cluster.getPlacement("key0").transfer() != null, ClusterDriver.TIMEOUT);
    Transfer transfer = cluster.getPlacement("key0").requireTransfer();
    cluster.runFor(Duration.ofSeconds(45));

    assertThat(cluster.getPlacement("key0").transfer()).isEqualTo(transfer);
    assertThat(cluster.getDurableValues(cluster.getHost(transfer.target()), "key0"))
        .containsExactly("value");

    replicas.get(0).start();
    fixture.waitForPhase(replicas.get(1), Phase.RESTORED);
    assertThat(cluster.readValues(replicas.get(2), "key0")).containsExactly("value");
  }
}
