package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.ClusterStatus.NodeState;
import dev.weir.core.admin.StopCheck;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.Absence.Phase;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every consumer of a node's condition draws the same conclusion from a fault. */
class WorkingNodeTest {
  enum Fault {
    BLOCKED_READS,
    STALLED_DISK,
    FAILING_DISK,
    CRASH
  }

  private AbsenceFixture fixture;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @EnumSource(Fault.class)
  void impairedNodeIsNoCopyAndIsRestored(Fault fault) {
    startCluster(SimulatedCluster.builder().nodeCount(4));
    SimulatedHost impaired = cluster.getHost(3);
    SimulatedHost other = cluster.getHost(2);
    switch (fault) {
      case BLOCKED_READS -> impaired.getDisk().setFault("has waited over 20 s for a disk read");
      case STALLED_DISK -> impaired.getDisk().setCondition(Condition.STALLED);
      case FAILING_DISK -> impaired.getDisk().setCondition(Condition.FAILING);
      case CRASH -> impaired.crash();
    }
    fixture.driver.writeKeys(20, "value");
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(checkStop(other).message()).contains("may not stop", impaired.getId() + " is ");
    assertThat(fixture.getStatus().nodes())
        .filteredOn(row -> row.name().equals(impaired.getId().name()))
        .singleElement()
        .matches(row -> row.state() != NodeState.HEALTHY);
    fixture.driver.expectFailure(REFUSED, it -> it.removeNode(other.getId(), true, true));
    fixture.waitForPhase(impaired, Absence.Phase.RESTORED);
  }

  @Test
  void impairedHostMayStopOnlyIfTheOtherReplicasReachEachOther() {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    SimulatedHost impaired = cluster.getHost(0);
    impaired.getDisk().setFault("cannot write a checkpoint");
    assertThat(checkStop(impaired).reasons()).isEmpty();
    impaired.getDisk().setSyncLatency(Duration.ofMillis(100));
    fixture.driver.writeKeys(20, "value");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(checkStop(impaired).reasons()).isEmpty();

    blockLinks(cluster.getHost(1), cluster.getHost(2));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(checkStop(impaired).message()).contains("n1 from n2", "n2 from n1");
  }

  @Test
  void nodeInACrashLoopIsRestored() {
    startCluster(SimulatedCluster.builder().nodeCount(4));
    SimulatedHost crashing = getFollower();
    for (int crashCount = 0; crashCount < 10; crashCount++) {
      crashing.crash();
      cluster.runFor(Duration.ofSeconds(2));
      crashing.start();
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(cluster.getView().getOverdueNodes()).containsExactly(crashing.getId());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneBrokenLinkOfThePollMakesNoNodeAbsent(int distanceFromLeader) {
    startCluster(SimulatedCluster.builder().nodeCount(8));
    List<Member> members = cluster.getView().getMembers();
    int index =
        cluster.getView().getMemberList().getIndex(fixture.driver.waitForLeader().getId())
            + distanceFromLeader;
    blockLinks(
        cluster.getHost(members.get(index % 8).id()),
        cluster.getHost(members.get((index + 1) % 8).id()));

    cluster.runFor(Duration.ofSeconds(12));

    assertThat(cluster.getView().getControl().absence().absences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void brokenLinkBetweenTwoHostsMakesNoNodeAbsent(int hostIndex) {
    startCluster(SimulatedCluster.builder().nodeCount(8).nodesPerHost(2));
    int otherIndex = (hostIndex + 1) % 4;

    verifyNoAbsenceAfterRestart(
        fixture.getHosts(2 * hostIndex, 2 * hostIndex + 1),
        fixture.getHosts(2 * otherIndex, 2 * otherIndex + 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void brokenLinkBetweenTwoZonesMakesNoNodeAbsent(int zoneIndex) {
    startCluster(SimulatedCluster.builder().nodeCount(9).zoneCount(3));
    int otherIndex = (zoneIndex + 1) % 3;

    verifyNoAbsenceAfterRestart(
        fixture.getHosts(zoneIndex, zoneIndex + 3, zoneIndex + 6),
        fixture.getHosts(otherIndex, otherIndex + 3, otherIndex + 6));
  }

  /** Blocks all links between the two groups, and restarts the last node of {@code second}. */
  private void verifyNoAbsenceAfterRestart(List<SimulatedHost> first, List<SimulatedHost> second) {
    first.forEach(left -> second.forEach(right -> blockLinks(left, right)));
    SimulatedHost restarted = second.get(second.size() - 1);
    restarted.crash();
    cluster.runFor(Duration.ofSeconds(2));
    restarted.start();

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getView().getControl().absence().absences()).isEmpty();
  }

  /** The peer is the leader, a relay of a detour, the node's parent in the poll's tree, or none. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void nodeWithOneLinkIsRestoredAndStaysAbsent(int peerDistanceFromLeader) {
    startCluster(SimulatedCluster.builder().nodeCount(5));
    List<Member> members = cluster.getView().getMembers();
    int leaderIndex =
        cluster.getView().getMemberList().getIndex(fixture.driver.waitForLeader().getId());
    SimulatedHost host = cluster.getHost(members.get((leaderIndex + 4) % 5).id());
    SimulatedHost peer =
        cluster.getHost(members.get((leaderIndex + peerDistanceFromLeader) % 5).id());
    cluster.getHosts().stream()
        .filter(it -> it != host && it != peer)
        .forEach(it -> blockLinks(host, it));

    fixture.waitForPhase(host, Phase.FENCED);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getView().getControl().absence().absences())
        .extracting(Absence::node, Absence::phase)
        .containsExactly(tuple(host.getId(), Phase.FENCED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterMayRebootOnceTheExclusionOfAnotherIsComplete(boolean isDiskStalled) {
    fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(4), Duration.ofMinutes(10));
    cluster = fixture.cluster;
    fixture.driver.writeKeys(20, "value");
    SimulatedHost leader = fixture.driver.waitForLeader();
    List<SimulatedHost> followers =
        fixture.driver.getVoters().stream().filter(host -> host != leader).toList();
    SimulatedHost failed = followers.get(0);
    if (isDiskStalled) {
      failed.getDisk().setCondition(Condition.STALLED);
    } else {
      failed.cutPower();
    }
    cluster.runUntil(
        () ->
            cluster.getView().getOwnedPartitions(failed.getId()).stream()
                .allMatch(
                    index -> cluster.getView().getPlacement(index).inSync().isExclusionComplete()),
        ClusterDriver.TIMEOUT);

    followers.get(1).cutPower();
    followers.get(1).start();
    cluster.runFor(Duration.ofSeconds(15));

    for (int index = 0; index < 20; index++) {
      assertThat(cluster.readValues(leader, "key" + index)).containsExactly("value");
    }
  }

  /** Returns the host whose syncs take {@code syncLatency}, after at most a minute of writes. */
  private SimulatedHost writeBesideSlowDisk(Duration syncLatency) {
    startCluster(
        SimulatedCluster.builder()
            .nodeCount(4)
            .setting("scheduler.floor_bytes_per_second", "65536"));
    SimulatedHost slow = getFollower();
    SimulatedHost coordinator = fixture.driver.waitForLeader();
    slow.getDisk().setSyncLatency(syncLatency);
    for (int index = 0;
        index < 300 && cluster.getView().getFences().fencedNodes().isEmpty();
        index++) {
      cluster.submitWrite(coordinator, "key" + index, "x".repeat(200_000));
      cluster.runFor(Duration.ofMillis(200));
    }
    return slow;
  }

  @Test
  void slowDiskKeepsUpInBatches() {
    SimulatedHost slow = writeBesideSlowDisk(Duration.ofMillis(300));

    assertThat(cluster.getView().getFences().fencedNodes()).isEmpty();
    assertThat(slow.getNode().getRepair().getSyncLagsMs().values())
        .isNotEmpty()
        .allMatch(lagMs -> lagMs < 15_000);
  }

  @Test
  void nodeThatCannotKeepUpIsRestoredUntilItsDiskRecovers() {
    SimulatedHost slow = writeBesideSlowDisk(Duration.ofSeconds(2));
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getView().getFences().fencedNodes()).containsExactly(slow.getId());
    slow.getDisk().setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY);
    cluster.runUntil(
        () -> !cluster.getView().getOwnedPartitions(slow.getId()).isEmpty(), ClusterDriver.TIMEOUT);
  }

  @Test
  void nodeLeavesBesideAnotherDegradedReplica() {
    startCluster(SimulatedCluster.builder().nodeCount(5));
    fixture.driver.writeKeys(1, "value");
    List<SimulatedHost> degraded = cluster.getReplicas("key0").subList(0, 2);
    degraded.forEach(host -> host.getDisk().setFault("cannot write a checkpoint"));
    degraded.forEach(host -> fixture.waitForPhase(host, Absence.Phase.WAITING));

    fixture.driver.runOperation(it -> it.removeNode(degraded.get(0).getId(), false, false));

    cluster.runUntil(
        () -> !cluster.getReplicas("key0").contains(degraded.get(0)), Duration.ofSeconds(30));
  }

  @Test
  void transientImpairmentDoesNotSuspendTheRestorationOfADeadNode() {
    fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(6), Duration.ofSeconds(40));
    cluster = fixture.cluster;
    SimulatedHost dead = cluster.getHost(5);
    SimulatedHost impaired = cluster.getHost(4);
    dead.cutPower();
    cluster.runFor(Duration.ofSeconds(10));
    impaired.getDisk().setFault("has waited over 20 s for a disk read");
    fixture.waitForPhase(impaired, Absence.Phase.WAITING);
    impaired.getDisk().setFault(null);

    cluster.runUntil(
        () -> cluster.getView().getOwnedPartitions(dead.getId()).isEmpty(), Duration.ofSeconds(35));
  }

  @Test
  void slowerNodeIsReadmittedAfterAnOutage() {
    fixture = new AbsenceFixture(SimulatedCluster.builder().nodeCount(4), Duration.ofSeconds(40));
    cluster = fixture.cluster;
    SimulatedHost slow = getFollower();
    slow.getDisk().setSyncLatency(Duration.ofMillis(100));
    slow.crash();
    fixture.waitForPhase(slow, Absence.Phase.FENCED);

    slow.start();

    cluster.runUntil(
        () -> !cluster.getView().getOwnedPartitions(slow.getId()).isEmpty(),
        Duration.ofSeconds(40));
  }

  private SimulatedHost getFollower() {
    return cluster.getHost(fixture.driver.waitForLeader() == cluster.getHost(3) ? 2 : 3);
  }

  private void blockLinks(SimulatedHost first, SimulatedHost second) {
    cluster.getNetwork().blockLink(first.getId(), second.getId());
    cluster.getNetwork().blockLink(second.getId(), first.getId());
  }

  private void startCluster(SimulatedCluster.Builder builder) {
    fixture = new AbsenceFixture(builder);
    cluster = fixture.cluster;
    cluster.runFor(Duration.ofSeconds(6));
  }

  private StopCheck checkStop(SimulatedHost host) {
    SimulatedHost observer = cluster.getHost(0);
    ClusterView startView = observer.getView();
    ClusterStatus status = cluster.callNode(observer, node -> node.getAdmin().getClusterStatus());
    return StopCheck.evaluate(
        startView,
        observer.getView(),
        status,
        startView.getHostId(startView.getMember(host.getId())));
  }
}
