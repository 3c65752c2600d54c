package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoolDownGossipTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(18).partitionCount(32).build();
  private final SimulatedHost failed = cluster.getHost(7);

  private List<NodeId> listAvoidedNodes(SimulatedHost host) {
    return cluster.getNodeIds().stream()
        .filter(id -> !host.getNode().getHealth().isUsableForClients(id))
        .toList();
  }

  private void assertOnlyTheFailedNodeIsAvoided() {
    for (int seconds : new int[] {5, 40}) {
      cluster.runFor(Duration.ofSeconds(seconds));
      assertThat(cluster.getHosts())
          .filteredOn(host -> host != failed)
          .allSatisfy(host -> assertThat(listAvoidedNodes(host)).containsExactly(failed.getId()));
    }
  }

  @Test
  void everyMemberAvoidsADeadNodeUntilItReturns() {
    assertThat(cluster.getView().getPeers(failed.getId())).hasSizeLessThan(15);
    failed.crash();
    assertOnlyTheFailedNodeIsAvoided();

    failed.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getHosts()).allSatisfy(host -> assertThat(listAvoidedNodes(host)).isEmpty());
  }

  @Test
  void nodeThatIsCutOffFromItsPeersSteersNoClientAwayFromThem() {
    for (NodeId peer : cluster.getView().getPeers(failed.getId())) {
      cluster.getNetwork().blockLink(peer, failed.getId());
      cluster.getNetwork().blockLink(failed.getId(), peer);
    }

    assertOnlyTheFailedNodeIsAvoided();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedNodeAvoidsADeadMember(boolean isPowerLoss) {
    SimulatedHost removed = cluster.getHost(17);
    cluster.callNode(
        cluster.getHost(0), node -> node.getOperations().removeNode(removed.getId(), false, false));
    cluster.runUntil(() -> removed.getView().isBanned(removed.getId()), Duration.ofMinutes(2));
    cluster.runFor(Duration.ofSeconds(35));
    assertThat(listAvoidedNodes(removed)).isEmpty();
    if (isPowerLoss) {
      failed.cutPower();
    } else {
      failed.crash();
    }
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(listAvoidedNodes(removed)).containsExactly(failed.getId());

    failed.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(listAvoidedNodes(removed)).isEmpty();
  }
}
