package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.cluster.transfer.TransferStatus;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferTest {
  private static final int KEY_COUNT = 100;

  private ClusterDriver driver;
  private SimulatedCluster cluster;

  private void startCluster(int nodeCount, String stallTimeoutMs) {
    driver =
        new ClusterDriver(
            SimulatedCluster.builder()
                .nodeCount(nodeCount)
                .partitionCount(16)
                .setting("transfer.stall_timeout_ms", stallTimeoutMs));
    cluster = driver.cluster;
    driver.writeKeys(KEY_COUNT, "first");
  }

  /** Adds a node, and returns the one transfer that hangs after all others have committed. */
  private TransferStatus hangOneTransfer() {
    driver.runOperation(it -> it.hangTransfers(null, 1));
    driver.joinNewHost();
    driver.waitForPendingMoves(1);
    List<TransferStatus> transfers = driver.runOperation(ClusterOperations::listTransfers);
    assertThat(transfers).singleElement().matches(TransferStatus::hung);
    return transfers.get(0);
  }

  private SimulatedHost getHost(String name) {
    return cluster.getHost(new NodeId(name));
  }

  private SimulatedHost getOtherReplica(TransferStatus transfer) {
    return cluster.getView().getPlacement(transfer.partition()).replicas().stream()
        .filter(node -> !node.name().equals(transfer.source()))
        .map(cluster::getHost)
        .reduce((first, last) -> last)
        .orElseThrow();
  }

  @Test
  void addedNodeReceivesWhatTheDryRunAnnounced() {
    startCluster(4, "30000");
    SimulatedHost added = cluster.addHost();
    long epoch = cluster.getView().getEpoch();

    OperationResult plan = driver.runOperation(it -> it.addNodes(List.of(added.getId()), true));
    assertThat(cluster.getView().getEpoch()).isEqualTo(epoch);
    cluster.callNode(added, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    assertThat(cluster.getView().getTransferringPlacements()).isNotEmpty();
    driver.waitForPendingMoves(0);

    assertThat(cluster.getView().getOwnedPartitions(added.getId()))
        .hasSizeBetween(9, 10)
        .containsExactlyElementsOf(
            plan.moves().stream().map(OperationResult.Move::partition).toList());
    driver.verifyKeys(KEY_COUNT, "first");
    cluster.runUntil(() -> driver.getVoters().size() == 5, ClusterDriver.TIMEOUT);
  }

  @Test
  void verificationSucceedsWhileTheRingChanges() {
    startCluster(4, "30000");
    cluster.waitUntilConverged();
    driver.joinNewHost();

    do {
      assertVerified(cluster.getView());
    } while (!cluster.getView().getTransferringPlacements().isEmpty());
  }

  private void assertVerified(ClusterView view) {
    assertThat(
            cluster
                .callNode(cluster.getHost(0), node -> node.getAdmin().verifyReplicas(view, 100_000))
                .problems())
        .isEmpty();
  }

  @Test
  void hungTransferBlocksNeitherWritesNorOtherTransfers() {
    startCluster(5, "off");
    TransferStatus hung = hangOneTransfer();

    driver.writeKeys(KEY_COUNT, "second");
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(driver.runOperation(ClusterOperations::listTransfers))
        .singleElement()
        .matches(
            it -> it.id() == hung.id() && it.state().equals("copying") && it.idleMs() >= 40_000);

    driver.runOperation(ClusterOperations::healTransfers);
    driver.waitForPendingMoves(0);
    driver.verifyKeys(KEY_COUNT, "second");
  }

  @Test
  void stalledTransferIsAbortedAndPlannedAgain() {
    startCluster(5, "5000");
    hangOneTransfer();

    driver.waitForPendingMoves(0);

    driver.verifyKeys(KEY_COUNT, "first");
  }

  @Test
  void abortNeedsNoReplyFromEitherEndAndRaisesTheEpoch() {
    startCluster(5, "off");
    TransferStatus hung = hangOneTransfer();
    Placement before = cluster.getView().getPlacement(hung.partition());
    getHost(hung.source()).getLoop().pause();
    getHost(hung.target()).getLoop().pause();

    assertThat(driver.runOperation(it -> it.abortTransfer(hung.id(), true)).changed()).isFalse();
    assertThat(driver.runOperation(it -> it.abortTransfer(hung.id(), false)).changed()).isTrue();
    assertThat(driver.runOperation(it -> it.abortTransfer(hung.id(), false)).changed()).isFalse();

    Placement after = cluster.getView().getPlacement(hung.partition());
    assertThat(after.replicas()).isEqualTo(before.replicas());
    assertThat(after.epoch()).isGreaterThan(before.epoch());
    getHost(hung.source()).getLoop().resume();
    getHost(hung.target()).getLoop().resume();
    driver.waitForPendingMoves(0);
    driver.verifyKeys(KEY_COUNT, "first");
  }

  @Test
  void forceCompletesWithoutTheSourceAndKeepsWritesThatOneOtherReplicaHolds() {
    startCluster(5, "off");
    TransferStatus hung = hangOneTransfer();
    SimulatedHost other = getOtherReplica(hung);
    other.getLoop().pause();
    getHost(hung.target()).crash();
    driver.writeKeys(KEY_COUNT, "second");
    assertThat(driver.expectFailure(REFUSED, it -> it.forceTransfer(hung.id(), false)))
        .contains("abort it instead");
    getHost(hung.target()).start();
    assertThat(driver.expectFailure(REFUSED, it -> it.forceTransfer(hung.id(), false)))
        .contains("replica " + other + " does not answer");

    getHost(hung.source()).getLoop().pause();
    other.getLoop().resume();
    assertThat(driver.runOperation(it -> it.forceTransfer(hung.id(), false)).changed()).isTrue();
    driver.waitForPendingMoves(0);

    assertThat(cluster.getView().getPlacement(hung.partition()).replicas())
        .contains(new NodeId(hung.target()))
        .doesNotContain(new NodeId(hung.source()));
    getHost(hung.source()).getLoop().resume();
    driver.verifyKeys(KEY_COUNT, "second");
  }

  @Test
  void commitWaitsUntilTwoOldReplicasHavePersistedTheFence() {
    startCluster(8, "off");
    TransferStatus hung = hangOneTransfer();
    SimulatedHost other = getOtherReplica(hung);
    getHost(hung.source()).getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    other.getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    driver.runOperation(it -> it.forceTransfer(hung.id(), false));
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(driver.runOperation(ClusterOperations::listTransfers))
        .singleElement()
        .matches(it -> it.state().equals("fenced"));

    other.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    driver.waitForPendingMoves(0);
  }

  @Test
  void transfersFromADeadSourceCopyFromTheOtherReplicas() {
    startCluster(5, "off");
    cluster.getHost(4).cutPower();

    driver.joinNewHost();
    driver.waitForPendingMoves(0);

    cluster.getHost(4).start();
    driver.verifyKeys(KEY_COUNT, "first");
  }

  @Test
  void removedLeaderIsBannedOnlyAfterItHasHandedOffItsData() {
    startCluster(5, "30000");
    SimulatedHost leaving = driver.waitForLeader();

    driver.runOperation(it -> it.removeNode(leaving.getId(), false, false));
    driver.waitUntilDeleted(leaving);

    assertThat(leaving.getStore().getPartitionsWithData()).isEmpty();
    assertThat(driver.getVoters()).hasSize(3).doesNotContain(leaving);
    leaving.replaceDisk(new DiskImage());
    driver.verifyKeys(KEY_COUNT, "first");

    leaving.start();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(leaving.getNode().getTopology().getStatus().problem())
        .contains("removed from the cluster for good");
    driver.expectFailure(REFUSED, it -> it.addNodes(List.of(leaving.getId()), false));
  }

  @Test
  void leavingNodeDoesNotLimitItsReceivers() {
    startCluster(4, "off");
    NodeId leaving = cluster.getHost(3).getId();
    driver.runOperation(it -> it.hangTransfers(null, 100));

    driver.runOperation(it -> it.removeNode(leaving, false, false));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getView().getTransferringPlacements()).hasSize(12);
  }

  @Test
  void forcedRemovalRestoresThreeCopies() {
    startCluster(5, "30000");
    SimulatedHost destroyed = cluster.getHost(4);
    destroyed.cutPower();

    assertThat(driver.expectFailure(REFUSED, it -> it.removeNode(destroyed.getId(), false, false)))
        .contains("--force");
    driver.runOperation(it -> it.removeNode(destroyed.getId(), true, false));
    driver.waitUntilDeleted(destroyed);

    driver.verifyKeys(KEY_COUNT, "first");
  }

  @Test
  void refusesToBanTwoReplicasOfOnePartition() {
    startCluster(5, "30000");
    cluster.getHost(3).cutPower();
    cluster.getHost(4).cutPower();
    driver.waitForLeader();

    driver.runOperation(it -> it.removeNode(new NodeId("n3"), true, true, false));

    assertThat(driver.expectFailure(REFUSED, it -> it.removeNode(new NodeId("n4"), true, false)))
        .contains("together");
  }

  @Test
  void replacesADestroyedNodeOfThree() {
    startCluster(3, "30000");
    SimulatedHost destroyed = cluster.getHost(2);
    destroyed.cutPower();
    assertThat(driver.expectFailure(REFUSED, it -> it.removeNode(destroyed.getId(), true, false)))
        .contains("fewer than 3");
    SimulatedHost replacement = cluster.addHost();
    cluster.runFor(Duration.ofSeconds(1));

    driver.runOperation(it -> it.replaceNode(destroyed.getId(), replacement.getId(), false));
    driver.waitUntilDeleted(destroyed);

    assertThat(driver.getVoters()).hasSize(3).contains(replacement);
    driver.verifyKeys(KEY_COUNT, "first");
  }
}
