package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewMemberClockTest {
  private static final int GET_TIME_MESSAGE_ID = 19;

  /** A node samples its replication peers and its successors on the ring, which n8 is not. */
  @Test
  void startsFromAMemberThatIsNoClockSource() {
    var cluster = SimulatedCluster.builder().nodeCount(14).partitionCount(2).build();
    SimulatedHost member = cluster.getHost(8);
    SimulatedHost added = cluster.addHost();
    List<NodeId> pair = List.of(member.getId(), added.getId());
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, messageId) ->
                messageId != GET_TIME_MESSAGE_ID
                    || !(sender.equals(added.getId()) || receiver.equals(added.getId()))
                    || (pair.contains(sender) && pair.contains(receiver)));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.callNode(member, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getView().getPeers(added.getId())).doesNotContain(member.getId());

    assertThat(cluster.writeValue(added, "key", "value")).isEqualTo(WriteOutcome.OK);
  }
}
