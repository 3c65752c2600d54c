package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.transfer.TransferStatus;
import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Transfers on nodes whose scheduler holds background work back. */
class ThrottledTransferTest {
  private static final int KEY_COUNT = 2_000;
  private static final String VALUE = "v".repeat(1_000);

  private ClusterDriver driver;
  private SimulatedCluster cluster;
  private boolean isLagging = true;

  private void startCluster(SimulatedCluster.Builder builder, String value) {
    driver = new ClusterDriver(builder.nodeCount(5).partitionCount(16));
    cluster = driver.cluster;
    driver.writeKeys(KEY_COUNT, value);
    cluster.waitUntilConverged();
  }

  /** Four concurrent transfers then need about 10 s for one page of keys each. */
  private void startThrottledCluster() {
    startCluster(
        SimulatedCluster.builder()
            .setting("scheduler.max_bytes_per_second", "65536")
            .setting("scheduler.floor_bytes_per_second", "65536")
            .setting("transfer.concurrency_per_node", "4")
            .setting("transfer.stall_timeout_ms", "5000"),
        VALUE);
  }

  private List<TransferStatus> listTransfers() {
    return driver.runOperation(ClusterOperations::listTransfers);
  }

  /** Delays every task by up to 60 ms, as a shortage of CPU time does. */
  private void startLoopLag(SimulatedHost host) {
    if (isLagging) {
      host.getLoop().pause();
      cluster.getSimulator().schedule(60_000_000, host.getLoop()::resume);
      cluster.getSimulator().schedule(61_000_000, () -> startLoopLag(host));
    }
  }

  @Test
  void forcedRemovalRestoresCopiesInTimeDespiteLoopLag() {
    String value = VALUE.repeat(40);
    startCluster(SimulatedCluster.builder(), value);
    SimulatedHost destroyed = cluster.getHost(4);
    destroyed.cutPower();
    driver.runOperation(it -> it.removeNode(destroyed.getId(), true, false));
    List<SimulatedHost> survivors = cluster.getHosts().subList(0, 4);
    survivors.forEach(this::startLoopLag);

    // A survivor sends and receives 12 MB each, which takes 46 s at the floor.
    cluster.runUntil(
        () -> cluster.getView().getMember(destroyed.getId()) == null, Duration.ofSeconds(30));
    isLagging = false;
    cluster.runFor(Duration.ofSeconds(1));
    driver.verifyKeys(KEY_COUNT, value);
  }

  @Test
  void throttledTransferIsNotIdleAndKeepsItsSlot() {
    startThrottledCluster();
    SimulatedHost added = driver.joinNewHost();

    Set<Long> transferIds = new HashSet<>();
    for (int second = 0; second < 60; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      List<TransferStatus> transfers = listTransfers();
      assertThat(transfers).hasSizeLessThanOrEqualTo(4).allMatch(it -> it.idleMs() < 3_000);
      transfers.forEach(it -> transferIds.add(it.id()));
    }

    driver.waitForPendingMoves(0);
    assertThat(transferIds).hasSameSizeAs(cluster.getView().getOwnedPartitions(added.getId()));
    driver.verifyKeys(KEY_COUNT, VALUE);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILING"})
  void throttledRetriesDoNotHideTargetThatStoresNothing(SimulatedDisk.Condition condition) {
    startThrottledCluster();
    driver.joinNewHost().getDisk().setCondition(condition);
    long transferId = listTransfers().get(0).id();

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listTransfers()).isNotEmpty().noneMatch(it -> it.id() == transferId);
  }

  @Test
  void throttledTargetDoesNotHideStalledReplicas() {
    startThrottledCluster();
    driver.joinNewHost();
    TransferStatus transfer = listTransfers().get(0);
    NodeId leader = driver.waitForLeader().getId();
    List<NodeId> replicas = cluster.getView().getPlacement(transfer.partition()).replicas();
    replicas.stream()
        .filter(replica -> !replica.equals(leader))
        .limit(2)
        .forEach(it -> cluster.getHost(it).getDisk().setCondition(SimulatedDisk.Condition.STALLED));
    // The third replica supplies the keys. The last step of that sync waits for one more page
    // of the rate limit, and the transfer is idle from its fence on.
    SimulatedHost target = cluster.getHost(new NodeId(transfer.target()));
    long keyCount = cluster.getHost(replicas.get(0)).getStore().getKeyCount(transfer.partition());
    cluster.runUntil(
        () -> target.getStore().getKeyCount(transfer.partition()) == keyCount,
        ClusterDriver.TIMEOUT);

    cluster.runUntil(
        () -> cluster.getView().getPlacement(transfer.partition()).isFenced(),
        Duration.ofSeconds(6));

    cluster.runUntil(
        () -> cluster.getView().getPlacement(transfer.partition()).transfer() == null,
        Duration.ofSeconds(6));

    assertThat(cluster.getView().getPlacement(transfer.partition()).replicas()).isEqualTo(replicas);
  }

  @Test
  void waitingForStalledTargetDiskIsIdleTime() {
    startThrottledCluster();
    SimulatedHost target = driver.joinNewHost();
    cluster.runFor(Duration.ofSeconds(1));
    target.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    long transferId = listTransfers().get(0).id();

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listTransfers()).noneMatch(it -> it.id() == transferId);
  }
}
