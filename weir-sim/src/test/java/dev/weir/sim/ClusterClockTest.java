package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.context.ClusterClock;
import dev.weir.core.net.NodeId;
import dev.weir.sim.runtime.SimulatedLoop;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  @Test
  void nodesOfOneWrongHostDoNotOutvoteTwoHosts() {
    SimulatedLoop loop =
        SimulatedCluster.builder().nodeCount(3).buildUninitialized().getHost(0).getLoop();
    var clock = new ClusterClock(loop);
    Map<NodeId, String> hostsByPeer =
        Map.of(
            new NodeId("a"),
            "slow",
            new NodeId("b"),
            "slow",
            new NodeId("c"),
            "slow",
            new NodeId("d"),
            "correct");
    clock.setPeerHosts(hostsByPeer);
    long nowMs = loop.getWallClockMillis();
    hostsByPeer.forEach(
        (peer, host) -> clock.recordPeerTime(peer, host.equals("slow") ? nowMs - 60_000 : nowMs));

    assertThat(clock.isVerified()).isTrue();
    assertThat(clock.getMillis()).isEqualTo(nowMs);
  }
}
