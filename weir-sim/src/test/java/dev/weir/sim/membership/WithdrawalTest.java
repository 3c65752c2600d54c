package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.ring.Absence.Phase;
import dev.weir.core.ring.Holders;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WithdrawalTest {
  private static final String KEY = "key0";

  /** Those of Raft, of ring commands and of the poll. */
  private static final Set<Integer> LEADER_MESSAGE_IDS = Set.of(25, 28, 90, 91);

  private final AbsenceFixture fixture =
      new AbsenceFixture(SimulatedCluster.builder().nodeCount(5), Duration.ofSeconds(70));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost replica = cluster.getReplicas(KEY).get(0);
  private final SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);

  private void waitForWithdrawal(SimulatedHost host) {
    cluster.runUntil(
        () -> cluster.getView().getHolders().isWithdrawn(cluster.getPlacement(KEY), host.getId()),
        ClusterDriver.TIMEOUT);
  }

  /** The spare hints for the dead node stay on the fallbacks throughout the reboots. */
  @Test
  void rollingRebootBeforeTheRestorationDoesNotPreventTheFence() {
    SimulatedHost dead = cluster.getHost(4);
    dead.cutPower();
    cluster.runFor(Duration.ofSeconds(2));
    fixture.driver.writeKeys(20, "value");
    cluster.runFor(Duration.ofSeconds(23));
    for (SimulatedHost host : fixture.getHosts(0, 1, 2, 3)) {
      host.cutPower();
      host.start();
      cluster.runUntil(
          () -> !host.getNode().getLastCopyTracker().isTrackingLoss(), Duration.ofSeconds(15));
    }
    assertThat(cluster.getView().getOverdueNodes()).isEmpty();

    fixture.waitForPhase(dead, Phase.FENCED);
    long fenceTimeMs = cluster.getSimulator().getWallClockMillis();
    int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
    SimulatedHost owner = cluster.getReplicas(KEY).get(0);
    cluster.runUntil(
        () -> owner.getStore().getWatermarkMs(partitionIndex) > fenceTimeMs,
        Duration.ofSeconds(30));
    // A reboot may hide a rollback, as in the next test.
    fixture.driver.expectFailure(REFUSED, it -> it.removeNode(dead.getId(), true, false));
    fixture.driver.runOperation(it -> it.removeNode(dead.getId(), true, true, false));
    fixture.driver.verifyKeys(20, "value");
  }

  /** To the other nodes, this history equals a reboot of the fallback beside a dead replica. */
  @Test
  void nodeThatWroteUnobservedIsNotRemovedAfterARollbackOfItsPartner() {
    fenceReplicaWithLastCopy();

    fixture.driver.expectFailure(REFUSED, it -> it.removeNode(replica.getId(), true, false));
    replica.start();
    cluster.runFor(Duration.ofSeconds(15));
    fixture.driver.verifyKeys(1, "value");
  }

  @Test
  void returnWithoutAHandoffDoesNotPermitTheRemoval() {
    fenceReplicaWithLastCopy();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != DataLossCheckTest.HINT_OFFER_MESSAGE_ID);
    replica.start();
    cluster.runFor(Duration.ofSeconds(20));
    replica.crash();
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(5));

    fixture.driver.expectFailure(REFUSED, it -> it.removeNode(replica.getId(), true, false));
    replica.start();
    cluster.runUntil(
        () -> cluster.getView().getControl().absence().absences().isEmpty(),
        Duration.ofSeconds(30));
    fixture.driver.verifyKeys(1, "value");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void acceptedLossOfOneRelatedNodePermitsTheFenceOfTheOther(int removedIndex) {
    var large =
        new AbsenceFixture(
            SimulatedCluster.builder().nodeCount(9).zoneCount(3), Duration.ofSeconds(40));
    large.driver.writeKeys(1, "value");
    List<SimulatedHost> dead = large.getHosts(8, 5);
    for (SimulatedHost host : dead) {
      host.cutPower();
      large.cluster.runFor(Duration.ofSeconds(25));
    }
    dead.forEach(host -> large.waitForPhase(host, Phase.RESTORED));
    SimulatedHost remaining = dead.get(1 - removedIndex);

    large.driver.runOperation(
        it -> it.removeNode(dead.get(removedIndex).getId(), true, true, false));

    large.waitForPhase(remaining, Phase.FENCED);
    large.driver.expectFailure(REFUSED, it -> it.removeNode(remaining.getId(), true, false));
    assertThat(large.cluster.readValues(large.cluster.getHost(0), KEY)).containsExactly("value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void corruptionPreventsTheFenceOnlyInAPartitionThatListsTheNode(boolean isListed) {
    var large = new AbsenceFixture(SimulatedCluster.builder().nodeCount(9), Duration.ofSeconds(40));
    large.driver.writeKeys(1, "value");
    SimulatedHost damaged = large.cluster.getReplicas(KEY).get(0);
    Holders holders = large.cluster.getView().getHolders();
    Placement placement = large.cluster.getPlacement(KEY);
    SimulatedHost dead =
        large.cluster.getHost(
            holders.findRelatedNodes(damaged.getId()).stream()
                .filter(node -> !placement.isReplica(node))
                .filter(node -> holders.getListedNodes(placement).contains(node) == isListed)
                .findFirst()
                .orElseThrow());
    dead.cutPower();
    large.cluster.runFor(Duration.ofSeconds(25));

    damaged.getStore().corruptKey(placement.partitionIndex(), Key.of(KEY));
    large.cluster.runUntil(
        () -> large.cluster.getView().getOwnedPartitions(dead.getId()).isEmpty(),
        ClusterDriver.TIMEOUT);
    large.cluster.runFor(Duration.ofSeconds(15));

    assertThat(large.cluster.getView().getFences().fencedNodes().contains(dead.getId()))
        .isEqualTo(!isListed);
    large.driver.expectFailure(REFUSED, it -> it.removeNode(dead.getId(), true, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void nodesOfADeadHostAreRemovedInTurnWithoutAcceptingDataLoss(int delaySeconds) {
    var paired =
        new AbsenceFixture(
            SimulatedCluster.builder().nodeCount(8).nodesPerHost(2), Duration.ofMinutes(10));
    paired.driver.writeKeys(1, "value");
    List<SimulatedHost> dead = paired.getHosts(6, 7);
    assertThat(paired.cluster.getView().sharesHost(dead.get(0).getId(), dead.get(1).getId()))
        .isTrue();
    dead.forEach(SimulatedHost::cutPower);

    for (SimulatedHost host : dead) {
      paired.cluster.runFor(Duration.ofSeconds(delaySeconds));
      paired.driver.runOperation(it -> it.removeNode(host.getId(), true, false));
    }

    paired.cluster.runUntil(
        () -> paired.cluster.getView().getMembers().size() == 6, ClusterDriver.TIMEOUT);
    paired.driver.verifyKeys(1, "value");
  }

  @Test
  void repairedValueDoesNotPreventTheFenceAlsoAfterARestart() {
    fixture.driver.writeKeys(1, "value");
    fallback.cutPower();
    cluster.runFor(Duration.ofSeconds(25));

    replica.getStore().corruptValue(cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY));
    cluster.runFor(Duration.ofSeconds(20));
    replica.crash();
    replica.start();

    fixture.waitForPhase(fallback, Phase.FENCED);
    assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("value");
  }

  /** To the other nodes, the last two equal a fault of the replica long after a death. */
  @ParameterizedTest
  @ValueSource(strings = {"corrupt value", "erased disk", "death"})
  void withdrawnNodeThatWroteUnobservedIsNotFencedAfterAFaultOfItsPartner(String fault) {
    var large = new AbsenceFixture(SimulatedCluster.builder().nodeCount(9), Duration.ofSeconds(40));
    SimulatedHost withdrawn = large.cluster.getFallbacks(KEY).get(0);
    // Two replicas of one partition would not be restored.
    SimulatedHost partner =
        large.cluster.getReplicas(KEY).stream()
            .filter(
                host -> !large.cluster.getView().getPeers(withdrawn.getId()).contains(host.getId()))
            .findFirst()
            .orElseThrow();
    withdrawn.cutPower();
    large.cluster.runFor(Duration.ofSeconds(25));
    large.isolateHosts(List.of(partner, withdrawn));
    withdrawn.start();
    large.cluster.runFor(Duration.ofSeconds(3));
    assertThat(large.cluster.writeValue(partner, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    withdrawn.cutPower();

    switch (fault) {
      case "corrupt value" ->
          partner
              .getStore()
              .corruptValue(large.cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY));
      case "erased disk" -> {
        partner.replaceDisk(new DiskImage());
        partner.start();
      }
      default -> partner.cutPower();
    }
    large.cluster.getNetwork().heal();
    large.waitForPhase(withdrawn, Phase.RESTORED);
    large.cluster.runFor(Duration.ofSeconds(45));

    assertThat(large.cluster.getView().getFences().fencedNodes()).isEmpty();
    SimulatedHost reader =
        large.cluster.getReplicas(KEY).stream()
            .filter(host -> host != partner)
            .findFirst()
            .orElseThrow();
    assertThat(large.cluster.readValues(reader, KEY)).isEmpty();
    withdrawn.start();
    large.cluster.runFor(Duration.ofSeconds(15));
    assertThat(large.cluster.readValues(reader, KEY)).containsExactly("value");
  }

  private void fenceReplicaWithLastCopy() {
    releaseHost(replica);
    fixture.isolateHosts(List.of(replica, fallback));
    replica.start();
    cluster.runFor(Duration.ofSeconds(3));
    DiskImage oldImage = fallback.getDisk().getImage().copy();
    assertThat(cluster.writeValue(replica, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    List.of(replica, fallback).forEach(SimulatedHost::cutPower);
    cluster.getNetwork().heal();
    fallback.replaceDisk(oldImage);
    fallback.start();

    fixture.waitForPhase(replica, Phase.FENCED);
  }

  @Test
  void withdrawnNodeWithTheLastCopyIsNeitherRemovedNorFenced() {
    var large = new AbsenceFixture(SimulatedCluster.builder().nodeCount(7), Duration.ofSeconds(45));
    large.driver.writeKeys(1, "value");
    large.cluster.runFor(Duration.ofSeconds(3));
    List<SimulatedHost> replicas = large.cluster.getReplicas(KEY);
    SimulatedHost stopped = replicas.get(0);
    assertThat(large.cluster.getDurableValues(stopped, KEY)).containsExactly("value");
    stopped.cutPower();
    large.cluster.runFor(Duration.ofSeconds(20));
    replicas.subList(1, 3).forEach(SimulatedHost::cutPower);
    for (SimulatedHost host : replicas.subList(1, 3)) {
      host.replaceDisk(new DiskImage());
      host.start();
    }
    large.cluster.runFor(Duration.ofSeconds(20));

    large.driver.expectFailure(REFUSED, it -> it.removeNode(stopped.getId(), true, false));
    large.waitForPhase(stopped, Phase.RESTORED);
    large.cluster.runFor(Duration.ofSeconds(15));

    assertThat(large.cluster.getView().getFences().fencedNodes()).isEmpty();
    large.driver.expectFailure(REFUSED, it -> it.removeNode(stopped.getId(), true, false));
    assertThat(large.getStatus().health())
        .anyMatch(check -> check.message().contains("may hold the last copy"));
    stopped.start();
    large.cluster.runFor(Duration.ofSeconds(5));
    large.driver.verifyKeys(1, "value");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawnNodeWritesWithOneHolderWithoutAMetadataQuorum(boolean isReplica) {
    SimulatedHost returning = isReplica ? replica : fallback;
    SimulatedHost survivor = isReplica ? fallback : replica;
    releaseHost(returning);
    cluster.getHosts().stream().filter(host -> host != survivor).forEach(SimulatedHost::crash);
    returning.start();
    cluster.runFor(Duration.ofSeconds(3));

    for (SimulatedHost coordinator : List.of(survivor, returning)) {
      assertThat(cluster.writeValue(coordinator, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
    }
  }

  private void releaseHost(SimulatedHost host) {
    host.cutPower();
    waitForWithdrawal(host);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getPlacement(KEY).formerHolders().nodes()).isEmpty();
  }

  /** The hint's only other copy is on the dead replica. */
  @Test
  void withdrawnReplicaStaysListedUntilTheOthersHaveItsWrites() {
    fixture.isolateHosts(List.of(replica, fallback));
    cluster.writeValue(replica, KEY, "value");
    replica.cutPower();
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != DataLossCheckTest.HINT_OFFER_MESSAGE_ID);
    waitForWithdrawal(replica);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getPlacement(KEY).formerHolders().nodes()).contains(replica.getId());

    List<SimulatedHost> others = cluster.getReplicas(KEY).subList(1, 3);
    cluster.getNetwork().heal();
    cluster.runUntil(
        () -> cluster.getPlacement(KEY).formerHolders().nodes().isEmpty(), ClusterDriver.TIMEOUT);
    others.forEach(
        host -> assertThat(cluster.getDurableValues(host, KEY)).containsExactly("value"));
  }

  /** The replica learns of its exclusion in either case, and of its withdrawal only in one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directVoteOfAWithdrawnReplicaIsNoCopy(boolean hasCurrentView) {
    Set<Integer> droppedIds = new HashSet<>(LEADER_MESSAGE_IDS);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !droppedIds.contains(id) || !List.of(sender, receiver).contains(replica.getId()));
    cluster.runUntil(
        () -> cluster.getPlacement(KEY).inSync().isExclusionComplete(), ClusterDriver.TIMEOUT);
    cluster.runFor(Duration.ofMillis(100));
    if (!hasCurrentView) {
      droppedIds.addAll(StaleViewRemovalTest.VIEW_MESSAGE_IDS);
    }
    waitForWithdrawal(replica);
    cluster.runFor(Duration.ofMillis(300));
    var client = new DirectClient(cluster.getSimulator(), () -> 100_000);
    client.pollClocks(cluster.getHosts());
    cluster.runFor(Duration.ofMillis(5));

    var response = new Response<WriteOutcome>();
    client.write(
        List.of(replica, cluster.getReplicas(KEY).get(1)),
        null,
        new WriteRequest(Key.of(KEY), "value".getBytes(UTF_8), new byte[1], 1, null, 0),
        response);

    assertThat(cluster.waitForResponse(response).isSuccess()).isFalse();
    assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("value");
  }

  @Test
  void returningNodeIsAHolderBeforeItsAbsenceEnds() {
    fallback.cutPower();
    waitForWithdrawal(fallback);
    fallback.start();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getView().getControl().absence().findAbsence(fallback.getId())).isPresent();

    fixture.isolateHosts(List.of(replica, fallback));

    assertThat(cluster.writeValue(replica, KEY, "value")).isEqualTo(WriteOutcome.HINTED);
  }
}
