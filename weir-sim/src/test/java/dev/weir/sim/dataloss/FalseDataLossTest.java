package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FalseDataLossTest {
  private static final int RING_ANNOUNCEMENT_MESSAGE_ID = 20;
  private static final int RING_PULL_MESSAGE_ID = 21;
  private static final int POSITION_MESSAGE_ID = 60;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();

  @Test
  void rebootIsNoRollbackAfterLossOfDiskThatHadFastClock() {
    SimulatedHost rebooted = cluster.getHost(0);
    rebooted.crash();
    rebooted.setClockSkewMs(3_600_000);
    startHostsAndConverge();
    rebooted.replaceDisk(new DiskImage());
    rebooted.setClockSkewMs(0);
    startHostsAndConverge();

    checkRebootBesideEmptyDisk(rebooted);
  }

  @Test
  void rebootIsNoRollbackAfterAnOldDiskHasReusedAnIncarnation() {
    SimulatedHost rebooted = cluster.getHost(0);
    cluster.runFor(Duration.ofSeconds(2));
    DiskImage backup = rebooted.getDisk().getImage().copy();
    rebooted.crash();
    rebooted.start();
    rebooted.replaceDisk(backup);
    startHostsAndConverge();

    // The only peer that remembers the incarnation answers after the other two have synced.
    cluster.getHost(2).crash();
    rebooted.cutPower();
    cluster.getHost(1).replaceDisk(new DiskImage());
    cluster.getHosts().subList(0, 2).forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(2));
    startHostsAndConverge();

    assertNoLossIsReported();
  }

  @Test
  void rebootIsNoRollbackAfterCloneHasStopped() {
    SimulatedHost original = cluster.getHost(0);
    runAndStopClone(original, () -> {});

    checkRebootBesideEmptyDisk(original);
  }

  @Test
  void laterCloneDoesNotTurnARebootIntoARollback() {
    checkCloneAfterReboot(() -> {});
  }

  @Test
  void laterCloneDoesNotTurnARebootIntoARollbackIfThePeersRestart() {
    List<SimulatedHost> peers = List.of(cluster.getHost(1), cluster.getHost(2));
    checkCloneAfterReboot(
        () -> {
          peers.forEach(SimulatedHost::crash);
          peers.forEach(SimulatedHost::start);
        });
  }

  private void checkCloneAfterReboot(Runnable beforeHealing) {
    SimulatedHost original = cluster.getHost(0);
    cluster.runFor(Duration.ofSeconds(2));
    checkRebootBesideEmptyDisk(original);

    runAndStopClone(original, beforeHealing);

    assertNoLossIsReported();
  }

  private void runAndStopClone(SimulatedHost original, Runnable beforeHealing) {
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedHost clone = cluster.startClone(original, original.getDisk().getImage().copy());
    cluster.isolateHost(original);
    cluster.runUntil(
        () -> cluster.getView().hasAddressConflict(original.getDescriptor()),
        Duration.ofSeconds(60));
    cluster.runFor(Duration.ofSeconds(5));
    clone.crash();
    beforeHealing.run();
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(20));
    cluster.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(ints = {RING_ANNOUNCEMENT_MESSAGE_ID, RING_PULL_MESSAGE_ID})
  void diskFromBeforeCompletedForcedRemovalIsTheOnlyLoss(int droppedMessageId) {
    SimulatedHost restored = cluster.getHost(0);
    NodeId removed = cluster.getHost(1).getId();
    NodeId replacement = cluster.addHost().getId();
    cluster.runFor(Duration.ofSeconds(5));
    DiskImage backup = restored.getDisk().getImage().copy();
    cluster.writeValue(restored, "key", "value");
    cluster.getHost(removed).crash();
    cluster.callNode(
        restored, node -> node.getOperations().replaceNode(removed, replacement, true, false));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.waitUntilConverged();

    // Without ring pulls, the node passes through each old view of the metadata log.
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != droppedMessageId);
    restored.replaceDisk(backup);
    restored.start();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertNoLossIsReported();
  }

  @Test
  void diskFromTheMiddleOfACompletedForcedRemovalIsTheOnlyLoss() {
    SimulatedHost restored = cluster.getHost(0);
    NodeId removed = cluster.getHost(1).getId();
    NodeId replacement = cluster.addHost().getId();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getHost(removed).crash();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != RepairFixture.DESCRIBE_MESSAGE_ID);
    cluster.callNode(
        restored, node -> node.getOperations().replaceNode(removed, replacement, true, false));
    cluster.runFor(Duration.ofSeconds(2));
    DiskImage backup = restored.getDisk().getImage().copy();
    assertThat(restored.getView().getPlacement(0).replicas())
        .anyMatch(restored.getView()::isBanned);
    cluster.getNetwork().heal();
    cluster.writeValue(restored, "key", "value");
    cluster.runFor(Duration.ofSeconds(10));
    cluster.waitUntilConverged();

    // The first announcement is the outdated one of the removed node.
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id % Rpc.RESPONSE_ID_OFFSET == POSITION_MESSAGE_ID
                    || (id == RING_ANNOUNCEMENT_MESSAGE_ID && sender.equals(removed)));
    restored.replaceDisk(backup);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertNoLossIsReported();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredCopyIsNotLostWhileOtherPartitionsOfItsDiskWait(boolean isReboot) {
    SimulatedCluster large = SimulatedCluster.builder().nodeCount(6).partitionCount(32).build();
    List<SimulatedHost> replicas = large.getReplicas("key");
    SimulatedHost restored = replicas.get(0);
    large.runFor(Duration.ofSeconds(2));
    large.getView().getPeers(restored.getId()).stream()
        .map(large::getHost)
        .filter(peer -> !replicas.contains(peer))
        .findFirst()
        .orElseThrow()
        .crash();
    restored.replaceDisk(new DiskImage());
    restored.start();
    large.runFor(Duration.ofSeconds(15));

    if (isReboot) {
      restored.cutPower();
    } else {
      restored.crash();
    }
    replicas.get(1).replaceDisk(new DiskImage());
    replicas.forEach(SimulatedHost::start);
    large.runFor(Duration.ofSeconds(15));

    int partitionIndex = large.getPlacement("key").partitionIndex();
    assertThat(replicas)
        .noneMatch(
            host ->
                host.getNode().getRepair().getCatchUp().getLossRecords().hasLoss(partitionIndex));
  }

  @Test
  void rebootIsNoRollbackIfARestoredPeerRemembersADiskThatHadFastClock() {
    SimulatedHost rebooted = cluster.getHost(0);
    SimulatedHost restored = cluster.getHost(1);
    rebooted.crash();
    rebooted.setClockSkewMs(3_600_000);
    startHostsAndConverge();
    DiskImage backup = restored.getDisk().getImage().copy();
    rebooted.replaceDisk(new DiskImage());
    rebooted.setClockSkewMs(0);
    startHostsAndConverge();
    cluster.writeValue(restored, "key", "value");
    cluster.runFor(Duration.ofSeconds(10));

    rebooted.cutPower();
    restored.replaceDisk(backup);
    startHostsAndConverge();

    assertNoLossIsReported();
  }

  @Test
  void rebootOfANewMemberThatOnePeerHasNeverAnsweredIsNoLoss() {
    SimulatedHost added = cluster.addHost();
    NodeId silent = cluster.getHost(2).getId();
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !(sender.equals(added.getId())
                    && receiver.equals(silent)
                    && id == POSITION_MESSAGE_ID));
    cluster.callNode(
        cluster.getHost(0), node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runFor(Duration.ofSeconds(10));

    added.cutPower();
    cluster.getHost(1).replaceDisk(new DiskImage());
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.getNetwork().heal();
    startHostsAndConverge();

    assertNoLossIsReported();
  }

  private void checkRebootBesideEmptyDisk(SimulatedHost rebooted) {
    rebooted.cutPower();
    cluster.getHost(1).replaceDisk(new DiskImage());
    startHostsAndConverge();
    assertNoLossIsReported();
  }

  private void assertNoLossIsReported() {
    assertThat(cluster.getHosts())
        .filteredOn(SimulatedHost::isRunning)
        .flatMap(host -> host.getNode().getRepair().getCatchUp().getLossRecords().listLosses())
        .isEmpty();
  }

  private void startHostsAndConverge() {
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.waitUntilConverged();
  }
}
