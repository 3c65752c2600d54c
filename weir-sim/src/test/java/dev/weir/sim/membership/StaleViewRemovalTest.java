package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleViewRemovalTest {
  /** Ring announcements, ring pulls and Raft. */
  static final List<Integer> VIEW_MESSAGE_IDS = List.of(20, 21 + 128, 25);

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void lossOnNodeWithStaleViewBlocksForcedRemovalOfNewMember(int delaySeconds) {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).partitionCount(1).build();
    cluster.runFor(Duration.ofSeconds(5));
    String leaderName =
        cluster
            .callNode(cluster.getHost(0), node -> node.getOperations().getQuorumStatus())
            .leader();
    SimulatedHost leader = cluster.getHost(new NodeId(leaderName));
    SimulatedHost stale = cluster.getHost(leader == cluster.getHost(0) ? 1 : 0);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !receiver.equals(stale.getId()) || !VIEW_MESSAGE_IDS.contains(id));
    NodeId added = cluster.addHost().getId();
    cluster.callNode(leader, node -> node.getOperations().addNodes(List.of(added), false));

    stale.getStore().corruptKey(0, Key.of("key"));
    cluster.getHost(added).crash();
    cluster.runFor(Duration.ofSeconds(delaySeconds));

    assertThat(stale.getView().getMember(added)).isNull();
    assertThatThrownBy(
            () ->
                cluster.callNode(
                    leader, node -> node.getOperations().removeNode(added, true, false)))
        .hasMessageContaining(stale + " recorded a possible loss");
  }
}
