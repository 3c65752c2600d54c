package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static dev.weir.sim.membership.StaleViewRemovalTest.VIEW_MESSAGE_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Transfer;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is on two nodes. One loses its disk, and an operator tries to give up the other. */
class DataLossCheckTest {
  private static final String KEY = "key0";
  static final int HINT_OFFER_MESSAGE_ID = 80;

  private final ClusterDriver driver =
      new ClusterDriver(SimulatedCluster.builder().nodeCount(7).partitionCount(1));
  private final SimulatedCluster cluster = driver.cluster;

  /** Indexes 0 to 2 are the replicas of {@link #KEY}, and higher ones its fallbacks. */
  private SimulatedHost getHost(int index) {
    return index < 3
        ? cluster.getReplicas(KEY).get(index)
        : cluster.getFallbacks(KEY).get(index - 3);
  }

  /** Stores {@link #KEY} on exactly the two hosts, which stay cut off from the others. */
  private void writeToPair(SimulatedHost holder, SimulatedHost second) {
    cluster.isolateHost(holder);
    cluster.isolateHost(second);
    cluster.getNetwork().unblockLink(holder.getId(), second.getId());
    cluster.getNetwork().unblockLink(second.getId(), holder.getId());
    cluster.runFor(Duration.ofSeconds(5));
    cluster.writeValue(holder, KEY, "value");
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void leaveLastCopyOnPausedHolder(SimulatedHost holder, SimulatedHost erased) {
    writeToPair(holder, erased);
    holder.getLoop().pause();
    erased.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    erased.start();
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertRefused(SimulatedHost holder, String expectedReason) {
    NodeId spare = cluster.addHost().getId();
    cluster.runFor(Duration.ofSeconds(15));
    for (boolean dryRun : List.of(true, false)) {
      assertThat(driver.expectFailure(REFUSED, it -> it.removeNode(holder.getId(), true, dryRun)))
          .contains(expectedReason, "--accept-data-loss");
      assertThat(driver.expectFailure(REFUSED, it -> it.replaceNode(holder.getId(), spare, dryRun)))
          .contains(expectedReason, "--accept-data-loss");
    }
  }

  /** The crashed fallback keeps the loss open. Only a reboot may have lost the disk again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationSurvivesARestartButNoReboot(boolean isReboot) {
    SimulatedHost erased = getHost(3);
    NodeId confirmed = getHost(4).getId();
    getHost(5).crash();
    erased.replaceDisk(new DiskImage());
    erased.start();
    cluster.runFor(Duration.ofSeconds(10));

    getHost(4).crash();
    if (isReboot) {
      erased.cutPower();
    } else {
      erased.crash();
    }
    List.of(erased, getHost(5)).forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(3));

    List<String> risks =
        cluster.callNode(
            erased, node -> node.getLastCopyTracker().listRisks(cluster.getView(), confirmed));
    assertThat(risks).hasSize(isReboot ? 1 : 0);
  }

  @Test
  void suspensionOfTheHolderDoesNotMakeItsHintLookNewerThanTheLoss() {
    SimulatedHost holder = getHost(3);
    SimulatedHost erased = getHost(4);
    writeToPair(holder, erased);
    holder.getLoop().suspend();
    erased.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != HINT_OFFER_MESSAGE_ID);
    erased.start();
    cluster.runFor(Duration.ofSeconds(30));
    holder.getLoop().resume();

    assertForcedRemovalStaysRefused(holder);
  }

  @Test
  void formerReplicaWithStaleViewIsNotConfirmed() {
    SimulatedHost holder = getHost(0);
    NodeId holderId = holder.getId();
    cluster.callNode(holder, node -> node.getOperations().hangTransfers(null, 1));
    cluster.callNode(holder, node -> node.getOperations().removeNode(holderId, false, false));
    SimulatedHost erased = getHost(3);
    writeToPair(holder, erased);
    cluster.callNode(getHost(1), node -> node.getOperations().healTransfers());
    cluster.runUntil(() -> !cluster.getPlacement(KEY).isOwner(holderId), Duration.ofSeconds(60));
    erased.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> !receiver.equals(holderId) || !VIEW_MESSAGE_IDS.contains(id));
    erased.start();

    assertForcedRemovalStaysRefused(holder);
  }

  @Test
  void peerWithStaleViewDoesNotMakeErasedMemberLookNew() {
    SimulatedHost holder =
        cluster.getHosts().stream()
            .filter(
                host ->
                    cluster.getView().getControl().voters().stream()
                        .noneMatch(voter -> voter.node().equals(host.getId())))
            .findFirst()
            .orElseThrow();
    cluster.isolateHost(holder);
    SimulatedHost erased = cluster.addHost();
    cluster.isolateHost(holder);
    cluster.callNode(
        getHost(1), node -> node.getOperations().addNodes(List.of(erased.getId()), false));
    erased.replaceDisk(new DiskImage());
    cluster.isolateHost(erased);
    cluster.getNetwork().unblockLink(holder.getId(), erased.getId());
    cluster.getNetwork().unblockLink(erased.getId(), holder.getId());
    erased.start();
    cluster.runFor(Duration.ofSeconds(2));
    holder.crash();
    cluster.getNetwork().heal();

    assertForcedRemovalStaysRefused(holder);
  }

  private void assertForcedRemovalStaysRefused(SimulatedHost holder) {
    cluster.runFor(Duration.ofSeconds(15));
    assertThatThrownBy(
            () ->
                cluster.callNode(
                    getHost(1),
                    node -> node.getOperations().removeNode(holder.getId(), true, false)))
        .hasMessageContaining("possible loss");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, caught up",
    "0, 3, possible loss",
    "3, 0, possible loss",
    "3, 4, possible loss"
  })
  void refusesUntilTheLastCopyIsReplicated(
      int holderIndex, int erasedIndex, String expectedReason) {
    SimulatedHost holder = getHost(holderIndex);
    SimulatedHost erased = getHost(erasedIndex);
    leaveLastCopyOnPausedHolder(holder, erased);
    // The loss must be remembered across a restart with an intact disk.
    erased.crash();
    erased.start();
    assertRefused(holder, expectedReason);

    holder.getLoop().resume();
    cluster.runFor(Duration.ofSeconds(15));
    holder.cutPower();
    driver.runOperation(it -> it.removeNode(holder.getId(), true, false));
    driver.waitUntilDeleted(holder);
    driver.verifyKeys(1, "value");
  }

  @Test
  void refusesWhileTheOtherNodeIsDownAndAfterItIsBanned() {
    SimulatedHost holder = getHost(3);
    SimulatedHost destroyed = getHost(4);
    writeToPair(holder, destroyed);
    holder.getLoop().pause();
    destroyed.cutPower();
    cluster.getNetwork().heal();
    assertRefused(holder, "no answer came from " + destroyed);

    assertThat(
            driver
                .runOperation(it -> it.removeNode(destroyed.getId(), true, true, false))
                .message())
        .contains("accepting data loss");
    driver.waitUntilDeleted(destroyed);
    assertRefused(holder, "possible loss");

    holder.getLoop().resume();
    driver.verifyKeys(1, "value");
  }

  @Test
  void removalOfTheErasedNodeDoesNotDropItsRecord() {
    SimulatedHost holder = getHost(3);
    SimulatedHost erased = getHost(4);
    leaveLastCopyOnPausedHolder(holder, erased);
    driver.runOperation(it -> it.removeNode(erased.getId(), false, false));
    cluster.runFor(Duration.ofSeconds(30));
    assertRefused(holder, "possible loss");

    holder.getLoop().resume();
    driver.waitUntilDeleted(erased);
    driver.verifyKeys(1, "value");
  }

  @ParameterizedTest
  @EnumSource(names = {"FAILING", "STALLED"})
  void refusesWhileTheOtherNodeRunsOnADeadDisk(Condition condition) {
    SimulatedHost holder = getHost(3);
    SimulatedHost failed = getHost(4);
    writeToPair(holder, failed);
    failed.getDisk().setCondition(condition);
    holder.crash();
    cluster.getNetwork().heal();

    assertRefused(holder, "the disk of " + failed);
  }

  @Test
  void targetOfAbortedTransferIsNotConfirmedBeforeItsHandoff() {
    driver.runOperation(it -> it.hangTransfers(null, 1));
    SimulatedHost erased = getHost(0);
    driver.runOperation(it -> it.removeNode(getHost(2).getId(), false, false));
    cluster.runUntil(() -> cluster.getPlacement(KEY).transfer() != null, ClusterDriver.TIMEOUT);
    Transfer transfer = cluster.getPlacement(KEY).requireTransfer();
    SimulatedHost target = cluster.getHost(transfer.target());
    cluster.runFor(Duration.ofSeconds(1));
    writeToPair(target, erased);
    erased.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != HINT_OFFER_MESSAGE_ID);
    erased.start();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(driver.runOperation(it -> it.abortTransfer(transfer.id(), false)).changed())
        .isTrue();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getDurableValues(erased, KEY)).isEmpty();
    assertThat(driver.expectFailure(REFUSED, it -> it.removeNode(target.getId(), true, true)))
        .contains("possible loss");
  }

  @Test
  void acceptsOneDestroyedNodeAfterARestartAndAJoin() {
    driver.writeKeys(1, "value");
    SimulatedHost destroyed = getHost(0);
    destroyed.cutPower();
    getHost(1).crash();
    getHost(1).start();
    cluster.runFor(Duration.ofSeconds(10));
    driver.joinNewHost();
    cluster.runFor(Duration.ofSeconds(2));

    driver.runOperation(it -> it.removeNode(destroyed.getId(), true, false));

    driver.waitUntilDeleted(destroyed);
    driver.verifyKeys(1, "value");
  }
}
