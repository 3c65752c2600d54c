package dev.weir.sim.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.Node;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Settings;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.SimulatedProcess;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormationTest {
  @Test
  void emptyNodesFormNoClusterUntilInit() {
    SimulatedCluster cluster = SimulatedCluster.builder().buildUninitialized();
    cluster.runFor(Duration.ofSeconds(30));

    var dryRun =
        cluster.callNode(cluster.getHost(3), node -> node.getOperations().initCluster(0, 0, true));
    assertThat(dryRun.message()).contains("5 nodes with 512 partitions");
    assertThat(cluster.getHosts()).allMatch(host -> host.getView() == null);

    var result =
        cluster.callNode(
            cluster.getHost(3), node -> node.getOperations().initCluster(5, 16, false));
    assertThat(result.changed()).isTrue();
    assertThat(cluster.getHosts())
        .allMatch(host -> host.getNode().getTopology().getDurableView() != null);
  }

  @Test
  void initNamesTheNodesFoundWhenSomeAreMissing() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).buildUninitialized();

    assertThatThrownBy(
            () ->
                cluster.callNode(
                    cluster.getHost(0), node -> node.getOperations().initCluster(4, 0, false)))
        .hasMessageContaining("found 3 of the 4 required nodes: [n0, n1, n2]");
  }

  @Test
  void concurrentInitsFormAtMostOneCluster() {
    SimulatedCluster cluster = SimulatedCluster.builder().buildUninitialized();
    cluster.runFor(Duration.ofSeconds(2));

    var attempts =
        cluster.getHosts().stream()
            .map(
                host ->
                    cluster.submitCall(host, node -> node.getOperations().initCluster(5, 8, false)))
            .toList();
    cluster.runUntil(
        () -> attempts.stream().allMatch(CompletableFuture::isDone), ClusterDriver.TIMEOUT);
    cluster.runFor(Duration.ofSeconds(16));
    cluster.callNode(cluster.getHost(0), node -> node.getOperations().initCluster(5, 8, false));

    assertThat(cluster.getHosts().stream().map(host -> host.getView().getClusterId()).distinct())
        .hasSize(1);
  }

  @Test
  void initOnAnUnjoinedNodeLeavesTheExistingClusterAlone() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    SimulatedHost spare = driver.cluster.addHost();

    var result =
        driver.cluster.callNode(spare, node -> node.getOperations().initCluster(0, 0, false));

    assertThat(result.changed()).isFalse();
    assertThat(spare.getView()).isNull();
    assertThat(driver.runOperation(ClusterOperations::listDiscoveredNodes))
        .extracting(NodeDescriptor::id)
        .containsExactly(spare.getId());
  }

  @Test
  void rejectsInvalidArguments() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    var unknown = new NodeId("typo");

    assertThat(driver.expectFailure(INVALID, it -> it.initCluster(5, 100, false)))
        .contains("power of two");
    assertThat(driver.expectFailure(INVALID, it -> it.initCluster(2, 0, false)))
        .contains("at least 3");
    assertThat(driver.expectFailure(INVALID, it -> it.addNodes(List.of(unknown), false)))
        .contains("typo");
    assertThat(driver.expectFailure(INVALID, it -> it.removeNode(unknown, true, false)))
        .contains("typo");
    assertThat(driver.expectFailure(INVALID, it -> it.abortTransfer(7, false))).contains("7");
    assertThat(driver.expectFailure(INVALID, it -> it.forceTransfer(7, false))).contains("7");
  }

  @Test
  void nodeWithAnEmptyDirectoryRejoinsUnderItsName() {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    driver.writeKeys(20, "value");
    SimulatedHost leader = driver.waitForLeader();

    leader.replaceDisk(new DiskImage());
    leader.start();

    driver.verifyKeys(20, "value");
    driver.waitForQuorumStatus(
        status -> status.voters().stream().allMatch(it -> it.role().matches("leader|follower")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeAtANewAddressNeedsAnOperatorOnlyIfItsDirectoryIsEmpty(boolean isEmpty) {
    var driver = new ClusterDriver(SimulatedCluster.builder());
    SimulatedCluster cluster = driver.cluster;
    SimulatedHost old = cluster.getHost(4);
    old.replaceDisk(isEmpty ? new DiskImage() : old.getDisk().getImage().copy());
    var moved = new NodeDescriptor(old.getId(), "elsewhere", 7400, "");
    var loop = new SimulatedLoop(cluster.getSimulator(), "moved");
    var node =
        new Node(
            SimulatedProcess.start(
                    moved,
                    Settings.DEFAULTS,
                    loop,
                    cluster.getNetwork(),
                    old.getDisk(),
                    List.of(new NodeId("n0")))
                .context());
    node.start();
    cluster.runFor(Duration.ofSeconds(10));

    if (isEmpty) {
      assertThat(node.getTopology().getStatus().problem()).contains("weir node replace n4");
      assertThat(cluster.getView().getMember(old.getId()).descriptor()).isNotEqualTo(moved);
      driver.runOperation(it -> it.replaceNode(old.getId(), null, false));
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(node.getTopology().getView().getMember(old.getId()).descriptor()).isEqualTo(moved);
  }

  @Test
  void refusesTheDirectoryOfAnotherNode() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();

    cluster.getHost(1).replaceDisk(cluster.getHost(2).getDisk().getImage().copy());

    assertThatThrownBy(cluster.getHost(1)::start)
        .hasMessageContaining("belongs to node n2, but this node is named n1");
  }

  @Test
  void refusesTheDirectoryOfAnotherCluster() {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(1).build();
    SimulatedCluster other = SimulatedCluster.builder().seed(2).build();

    cluster.getHost(1).replaceDisk(other.getHost(1).getDisk().getImage().copy());
    cluster.getHost(1).start();

    cluster.runFor(Duration.ofSeconds(10));
    cluster.writeValue(cluster.getHost(0), "own", "value");
    var foreignWrite =
        cluster.waitForResponse(cluster.submitWrite(cluster.getHost(1), "foreign", "value"));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(foreignWrite.isSuccess()).isFalse();
    assertThat(cluster.readValues(cluster.getHost(0), "foreign")).isEmpty();
    assertThat(cluster.getDurableValues(cluster.getHost(1), "own")).isEmpty();
    assertThat(cluster.getHost(1).getNode().getTopology().getStatus().problem())
        .contains("the data directory of node n1 belongs to another cluster");
    assertThat(cluster.getHost(0).getNode().getTopology().getStatus().problem()).isNull();
  }

  @Test
  void durableViewWaitsForTheDisk() {
    var driver = new ClusterDriver(SimulatedCluster.builder().nodeCount(6));
    SimulatedHost host =
        driver.cluster.getHosts().stream()
            .filter(it -> !driver.getVoters().contains(it))
            .findFirst()
            .orElseThrow();
    Membership membership = host.getNode().getTopology();
    host.getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    long epoch = driver.advanceEpoch();
    driver.cluster.runFor(Duration.ofSeconds(1));
    assertThat(membership.getView().getEpoch()).isEqualTo(epoch);
    assertThat(membership.getDurableView().getEpoch()).isLessThan(epoch);

    host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    driver.cluster.runUntil(
        () -> membership.getDurableView().getEpoch() == epoch, Duration.ofSeconds(1));
    host.cutPower();
    host.start();
    assertThat(host.getNode().getTopology().getDurableView().getEpoch()).isEqualTo(epoch);
  }
}
