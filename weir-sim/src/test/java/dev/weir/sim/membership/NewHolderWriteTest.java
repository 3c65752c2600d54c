package dev.weir.sim.membership;

import static dev.weir.sim.membership.StaleViewRemovalTest.VIEW_MESSAGE_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write succeeds on two healthy holders also while the holders of its partition change. */
class NewHolderWriteTest {
  @Test
  void restartedFallbackWritesWithATransferTarget() {
    var driver =
        new ClusterDriver(
            SimulatedCluster.builder()
                .nodeCount(20)
                .partitionCount(8)
                .setting("tombstone.grace_ms", "5000"));
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost target = cluster.addHost();
    driver.runOperation(it -> it.hangTransfers(target.getId(), 1));
    driver.runOperation(it -> it.addNodes(List.of(target.getId()), false));
    // The first horizon confirms all stamp clocks, after which few frames carry their state.
    cluster.runFor(Duration.ofSeconds(10));
    Placement placement = cluster.getView().getTransferringPlacements().get(0);
    assertThat(placement.requireTransfer().target()).isEqualTo(target.getId());
    SimulatedHost coordinator = cluster.getHost(placement.fallbacks().get(0));
    cluster.getHosts().stream()
        .filter(host -> host != coordinator && host != target)
        .forEach(cluster::isolateHost);
    coordinator.crash();
    coordinator.start();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(coordinator.getNode().getContext().stamps().hasHeardFromPeer()).isFalse();

    assertThat(cluster.writeValue(coordinator, findKey(cluster, placement), "value"))
        .isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  void writeCountsTheCopyOfAMemberThatItsFirstViewLacks() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(3).partitionCount(1));
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost leader = driver.waitForLeader();
    SimulatedHost coordinator = cluster.getHost(leader == cluster.getHost(0) ? 1 : 0);
    blockViews(cluster, coordinator);
    SimulatedHost added = cluster.addHost();
    cluster.callNode(leader, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getHosts().stream()
        .filter(host -> host != coordinator && host != added)
        .forEach(host -> host.getDisk().setCondition(SimulatedDisk.Condition.STALLED));

    Response<WriteOutcome> response = cluster.submitWrite(coordinator, "key", "value");
    cluster.runFor(Duration.ofMillis(10));
    assertThat(coordinator.getView().getMember(added.getId())).isNull();
    cluster.getNetwork().heal();

    assertThat(cluster.waitForResponse(response).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.getDurableValues(added, "key")).containsExactly("value");
  }

  /** A write without a writer does not count a holder that is unreachable when it starts. */
  @Test
  void nodeWithAStaleViewStillReachesPeersThatSendItNoHeartbeats() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(5).partitionCount(2));
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost leader = driver.waitForLeader();
    driver.runOperation(it -> it.hangTransfers(null, 1));
    driver.joinNewHost();
    cluster.runFor(Duration.ofSeconds(1));
    Placement placement = cluster.getView().getTransferringPlacements().get(0);
    NodeId source = placement.requireTransfer().source();
    SimulatedHost stale =
        placement.replicas().stream()
            .filter(node -> !node.equals(source) && !node.equals(leader.getId()))
            .map(cluster::getHost)
            .findFirst()
            .orElseThrow();
    blockViews(cluster, stale);
    cluster.callNode(leader, node -> node.getOperations().healTransfers());
    cluster.runUntil(
        () -> !cluster.getView().getPeers(stale.getId()).contains(source), ClusterDriver.TIMEOUT);

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(stale.getView().getPeers(stale.getId())).contains(source);
    assertThat(stale.getNode().getHealth().getStatus().coolDownCount()).isZero();
  }

  private static void blockViews(SimulatedCluster cluster, SimulatedHost host) {
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !receiver.equals(host.getId()) || !VIEW_MESSAGE_IDS.contains(id));
  }

  private static String findKey(SimulatedCluster cluster, Placement placement) {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "key" + index)
        .filter(key -> cluster.getPlacement(key).partitionIndex() == placement.partitionIndex())
        .findFirst()
        .orElseThrow();
  }
}
