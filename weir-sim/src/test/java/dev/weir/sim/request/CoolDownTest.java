package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.health.PeerState;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoolDownTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().build();
  private final SimulatedHost observer = cluster.getHost(0);
  private final SimulatedHost faultyHost = cluster.getHost(1);
  private final List<Response<WriteOutcome>> writes = new ArrayList<>();

  @Test
  void slowDiskIsCooledWithin500MsAndReturnsGradually() {
    runLoad(1_000);
    faultyHost.getDisk().setSyncLatency(Duration.ofMillis(40));

    runLoad(500);
    assertThat(getFaultyHostState()).isEqualTo(PeerState.COOLING);
    runLoad(5_000);
    assertThat(observer.getNode().getHealth().getStatus().coolDownCount()).isEqualTo(1);

    faultyHost.getDisk().setSyncLatency(SimulatedDisk.HEALTHY_SYNC_LATENCY);
    runLoad(700);
    assertThat(getFaultyHostState()).isEqualTo(PeerState.PROBING);
    runLoad(1_000);
    assertThat(getFaultyHostState()).isEqualTo(PeerState.HEALTHY);
    assertAllWritesAcknowledged();
  }

  @Test
  void idleNodeIsNotCooledWhenItBecomesAReplicationPeer() {
    SimulatedHost added = cluster.addHost();
    observer.getNode().getHealth().getPeer(added.getId());
    cluster.runFor(Duration.ofSeconds(2));

    cluster.callNode(
        observer, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getView().getPeers(observer.getId())).contains(added.getId());
    assertThat(observer.getNode().getHealth().getStatus().coolDownCount()).isZero();
  }

  @Test
  void quorumsRequireOnlyThePeersOfACooledNode() {
    runLoad(1_000);
    assertThat(observer.getNode().getHealth().isRequiredByQuorum()).isFalse();
    faultyHost.getDisk().setSyncLatency(Duration.ofMillis(40));

    runLoad(1_000);

    assertThat(observer.getNode().getHealth().isRequiredByQuorum()).isTrue();
    assertThat(faultyHost.getNode().getHealth().isRequiredByQuorum()).isFalse();
  }

  @Test
  void stalledDiskIsCooledWithin500Ms() {
    runLoad(1_000);
    faultyHost.getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    runLoad(500);

    assertThat(getFaultyHostState()).isEqualTo(PeerState.COOLING);
    assertAllWritesAcknowledged();
  }

  @Test
  void pausedProcessIsCooledWithin500MsAndCoolsNoOneWhenItResumes() {
    runLoad(1_000);
    faultyHost.getLoop().pause();

    runLoad(500);
    assertThat(getFaultyHostState()).isEqualTo(PeerState.COOLING);
    runLoad(3_000);
    faultyHost.getLoop().resume();
    runLoad(1_000);

    assertThat(faultyHost.getNode().getHealth().getStatus().coolDownCount()).isZero();
    assertAllWritesAcknowledged();
  }

  @Test
  void failingPeerReplacesARecoveringOneAtTheCap() {
    SimulatedHost recoveringHost = cluster.getHost(2);
    // Each recurrence doubles the time until its return.
    for (int stallCount = 0; stallCount < 4; stallCount++) {
      runLoad(1_500);
      recoveringHost.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
      runLoad(500);
      recoveringHost.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    }

    faultyHost.getDisk().setSyncLatency(Duration.ofMillis(40));
    runLoad(500);

    assertThat(getFaultyHostState()).isEqualTo(PeerState.COOLING);
    assertThat(observer.getNode().getHealth().getState(recoveringHost.getId()))
        .isEqualTo(PeerState.PROBING);
    assertAllWritesAcknowledged();
  }

  @Test
  void clusterThatIsSlowEverywhereCoolsNoOne() {
    runLoad(1_000);
    cluster.getHosts().forEach(host -> host.getDisk().setSyncLatency(Duration.ofMillis(30)));

    runLoad(5_000);

    assertThat(observer.getNode().getHealth().getStatus().coolDownCount()).isZero();
    assertAllWritesAcknowledged();
  }

  @Test
  void cooledNodeIsUsedWhenItIsTheOnlyWayToTwoCopies() {
    faultyHost.getDisk().setSyncLatency(Duration.ofMillis(40));
    runLoad(1_000);
    assertThat(getFaultyHostState()).isEqualTo(PeerState.COOLING);

    cluster.getHosts().subList(2, 5).forEach(SimulatedHost::crash);
    runLoad(500);

    assertAllWritesAcknowledged();
  }

  private PeerState getFaultyHostState() {
    return observer.getNode().getHealth().getState(faultyHost.getId());
  }

  private void runLoad(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
      writes.add(cluster.submitWrite(observer, "key-" + writes.size(), "value"));
      cluster.runFor(Duration.ofMillis(5));
    }
  }

  private void assertAllWritesAcknowledged() {
    cluster.runFor(SimulatedCluster.REQUEST_TIMEOUT);
    assertThat(writes).allMatch(Response::isSuccess);
  }
}
