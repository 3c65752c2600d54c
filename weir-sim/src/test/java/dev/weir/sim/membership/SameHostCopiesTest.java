package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster of two hosts, in which one host can acknowledge a write, grows to four. */
class SameHostCopiesTest {
  private final AbsenceFixture fixture =
      new AbsenceFixture(SimulatedCluster.builder().nodeCount(6).nodesPerHost(4));
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<SimulatedHost> deadNodes = fixture.getHosts(4, 5);

  @Test
  void hostWithBothCopiesIsNeitherRemovedNorFenced() {
    fixture.isolateHosts(deadNodes);
    cluster.runFor(Duration.ofSeconds(3));
    IntStream.range(0, 20).forEach(it -> cluster.writeValue(deadNodes.get(0), "key" + it, "value"));
    deadNodes.forEach(SimulatedHost::cutPower);
    cluster.getNetwork().heal();
    addTwoHosts();

    for (int attempt = 0; attempt < 2; attempt++) {
      fixture.driver.expectFailure(
          REFUSED, it -> it.removeNode(deadNodes.get(0).getId(), true, false));
      cluster.runFor(Duration.ofSeconds(30));
    }

    assertThat(cluster.getView().getFences().fencedNodes()).isEmpty();
    deadNodes.forEach(SimulatedHost::start);
    waitForCopiesOnSeveralHosts();
    cluster.runUntil(
        () -> cluster.getView().getControl().absence().absences().isEmpty(), ClusterDriver.TIMEOUT);
    removeDeadNodes(/* acceptDataLoss= */ false);
    fixture.driver.verifyKeys(20, "value");
  }

  @Test
  void acceptedLossEndsTheRestriction() {
    fixture.driver.writeKeys(20, "value");
    deadNodes.forEach(SimulatedHost::cutPower);
    addTwoHosts();

    removeDeadNodes(/* acceptDataLoss= */ true);

    waitForCopiesOnSeveralHosts();
  }

  private void addTwoHosts() {
    for (int index = 6; index <= 12; index++) {
      if (index % 4 == 0) {
        fixture.driver.joinNewHost();
      } else {
        cluster.addHost().cutPower(); // Only the first node of each new host becomes a member.
      }
    }
  }

  private void removeDeadNodes(boolean acceptDataLoss) {
    deadNodes.forEach(SimulatedHost::cutPower);
    for (SimulatedHost node : deadNodes) {
      cluster.runFor(Duration.ofSeconds(10));
      fixture.driver.runOperation(it -> it.removeNode(node.getId(), true, acceptDataLoss, false));
    }
  }

  private void waitForCopiesOnSeveralHosts() {
    cluster.runUntil(
        () ->
            cluster
                .getView()
                .getHolders()
                .areOnOneHost(cluster.getHost(0).getId(), cluster.getHost(1).getId()),
        ClusterDriver.TIMEOUT);
  }
}
