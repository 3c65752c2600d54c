package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.ClusterWallClock;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.runtime.SimulatedLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ClusterWallClockTest {
  @Test
  void pauseBetweenTheTwoClockReadsIsNoSuspension() {
    var nowMs = new AtomicLong();
    var pauseMs = new AtomicLong();
    InvocationHandler clocks =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getNanos" -> nowMs.get() * 1_000_000;
              case "getWallClockMillis" -> nowMs.getAndAdd(pauseMs.getAndSet(0));
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            };
    var clock =
        new ClusterWallClock(
            (EventLoop)
                Proxy.newProxyInstance(
                    EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, clocks));
    clock.setPeerHosts(Map.of(new NodeId("a"), "a"));
    clock.recordPeerTime(new NodeId("a"), 0);

    pauseMs.set(700);
    clock.getMillis();

    assertThat(clock.isConfirmed()).isTrue();
  }

  @Test
  void nodesOfOneWrongHostDoNotOutvoteTwoHosts() {
    SimulatedLoop loop =
        SimulatedCluster.builder().nodeCount(3).buildUninitialized().getHost(0).getLoop();
    var clock = new ClusterWallClock(loop);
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
