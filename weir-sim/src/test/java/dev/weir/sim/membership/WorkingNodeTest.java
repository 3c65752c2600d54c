package dev.weir.sim.membership;

import static dev.weir.core.membership.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.ClusterStatus.NodeState;
import dev.weir.core.admin.StopCheck;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every consumer of a node's condition draws the same conclusion from a fault. */
class WorkingNodeTest {
  enum Fault {
    BLOCKED_READS,
    STALLED_DISK,
    FAILING_DISK,
    CRASH
  }

  private AbsenceFixture fixture;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @EnumSource(Fault.class)
  void impairedNodeIsNoCopyAndIsRestored(Fault fault) {
    startCluster(SimulatedCluster.builder().nodeCount(4));
    SimulatedHost impaired = cluster.getHost(3);
    SimulatedHost other = cluster.getHost(2);
    switch (fault) {
      case BLOCKED_READS -> impaired.getDisk().setFault("has waited over 20 s for a disk read");
      case STALLED_DISK -> impaired.getDisk().setCondition(Condition.STALLED);
      case FAILING_DISK -> impaired.getDisk().setCondition(Condition.FAILING);
      case CRASH -> impaired.crash();
    }
    fixture.driver.writeKeys(20, "value");
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(checkStop(other).message()).contains("may not stop", impaired.getId() + " is ");
    assertThat(fixture.getStatus().nodes())
        .filteredOn(row -> row.name().equals(impaired.getId().name()))
        .singleElement()
        .matches(row -> row.state() != NodeState.HEALTHY);
    fixture.driver.expectFailure(REFUSED, it -> it.removeNode(other.getId(), true, true));
    fixture.waitForPhase(impaired, Absence.Phase.RESTORED);
  }

  @Test
  void impairedHostMayStopOnlyIfTheOtherReplicasReachEachOther() {
    startCluster(SimulatedCluster.builder().nodeCount(3));
    SimulatedHost impaired = cluster.getHost(0);
    impaired.getDisk().setFault("cannot write a checkpoint");
    assertThat(checkStop(impaired).reasons()).isEmpty();
    impaired.getDisk().setSyncLatency(Duration.ofMillis(100));
    fixture.driver.writeKeys(20, "value");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(checkStop(impaired).reasons()).isEmpty();

    blockLinks(cluster.getHost(1), cluster.getHost(2));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(checkStop(impaired).message()).contains("n1 from n2", "n2 from n1");
  }

  private void blockLinks(SimulatedHost first, SimulatedHost second) {
    cluster.getNetwork().blockLink(first.getId(), second.getId());
    cluster.getNetwork().blockLink(second.getId(), first.getId());
  }

  private void startCluster(SimulatedCluster.Builder builder) {
    fixture = new AbsenceFixture(builder);
    cluster = fixture.cluster;
    cluster.runFor(Duration.ofSeconds(6));
  }

  private StopCheck checkStop(SimulatedHost host) {
    SimulatedHost observer = cluster.getHost(0);
    ClusterView startView = observer.getView();
    ClusterStatus status = cluster.callNode(observer, node -> node.getAdmin().getClusterStatus());
    return StopCheck.evaluate(
        startView,
        observer.getView(),
        status,
        startView.getHostId(startView.getMember(host.getId())));
  }
}
