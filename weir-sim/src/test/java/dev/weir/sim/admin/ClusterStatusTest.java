package dev.weir.sim.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.ring.Placement;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterStatusTest {
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(30);

  private final SimulatedCluster.Builder builder =
      SimulatedCluster.builder().nodeCount(6).partitionCount(32);
  private SimulatedCluster cluster;

  private ClusterStatus getStatus() {
    return cluster.callNode(cluster.getHost(5), node -> node.getAdmin().getClusterStatus());
  }

  private List<HealthCode> listHealthCodes() {
    return getStatus().health().stream().map(HealthCheck::code).toList();
  }

  private void startClusterWithData() {
    cluster = builder.build();
    for (int i = 0; i < 100; i++) {
      cluster.writeValue(cluster.getHost(5), "key" + i, "value");
    }
    cluster.waitUntilConverged();
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void eraseDisks(List<SimulatedHost> hosts) {
    hosts.forEach(host -> host.replaceDisk(new DiskImage()));
    hosts.forEach(SimulatedHost::start);
    cluster.runFor(RECOVERY_TIME);
  }

  private void restartAllNodes() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    cluster.getHosts().forEach(SimulatedHost::start);
    cluster.runFor(RECOVERY_TIME);
  }

  private void assertLossesOf(List<SimulatedHost> hosts, List<Placement> placements) {
    List<NodeId> lostIds = hosts.stream().map(SimulatedHost::getId).toList();
    List<DataLoss> losses = getStatus().dataLosses();
    List<Placement> expected =
        placements.stream()
            .filter(it -> it.replicas().stream().filter(lostIds::contains).count() >= 2)
            .toList();
    assertThat(losses).isNotEmpty().hasSameSizeAs(expected);
    for (int i = 0; i < losses.size(); i++) {
      assertThat(losses.get(i).partitionIndex()).isEqualTo(expected.get(i).partitionIndex());
      assertThat(losses.get(i).nodes())
          .containsExactlyInAnyOrderElementsOf(
              expected.get(i).replicas().stream().filter(lostIds::contains).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void simultaneousDiskLossIsReportedUntilAcknowledged(int diskCount) {
    startClusterWithData();
    List<SimulatedHost> erased = cluster.getReplicas("key0").subList(0, diskCount);
    eraseDisks(erased);
    assertLossesOf(erased, cluster.getView().getPlacements());

    restartAllNodes();
    assertThat(listHealthCodes()).containsExactly(HealthCode.DATA_LOSS);
    assertLossesOf(erased, cluster.getView().getPlacements());
    assertThat(getStatus().health().get(0).message())
        .contains(erased.get(0).getId().name(), "weir repair acknowledge-loss");

    var acknowledgement =
        cluster.callNode(cluster.getHost(0), node -> node.getAdmin().acknowledgeDataLoss());
    assertThat(acknowledgement.dataLosses()).isNotEmpty();
    assertThat(listHealthCodes()).isEmpty();
    cluster.runFor(Duration.ofSeconds(1));
    restartAllNodes();
    assertThat(listHealthCodes()).isEmpty();
  }

  @Test
  void replicatedTimePassesAWriteOnlyOnceItHasItsThirdCopy() {
    startClusterWithData();
    List<SimulatedHost> replicas = cluster.getReplicas("recent");
    Set<Integer> writeAndPullMessageIds = Set.of(1, 51 + 128, 54 + 128);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !receiver.equals(replicas.get(2).getId()) || !writeAndPullMessageIds.contains(id));
    cluster.writeValue(replicas.get(0), "recent", "value");
    long acknowledgedMillis = replicas.get(0).getLoop().getWallClockMillis();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getDurableValues(replicas.get(2), "recent")).isEmpty();
    assertThat(getStatus().replicatedUntilMillis()).isLessThan(acknowledgedMillis);

    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    cluster.runFor(RECOVERY_TIME);
    assertThat(getStatus().replicatedUntilMillis()).isGreaterThan(acknowledgedMillis);

    cluster.getHost(1).crash();
    assertThat(getStatus().replicatedUntilMillis()).isNull();
  }

  @Test
  void erasedDiskAndForcedRemovalAreDataLoss() {
    startClusterWithData();
    List<Placement> placements = cluster.getView().getPlacements();
    List<SimulatedHost> lost =
        cluster.getReplicas("key0").stream()
            .filter(it -> it != cluster.getHost(5))
            .limit(2)
            .toList();
    lost.get(0).crash();
    eraseDisks(lost.subList(1, 2));
    // The rollback must be remembered across a restart.
    lost.get(1).crash();
    lost.get(1).start();
    cluster.runFor(RECOVERY_TIME);
    assertThat(getStatus().dataLosses()).isEmpty();

    cluster.callNode(
        cluster.getHost(5),
        node -> node.getOperations().removeNode(lost.get(0).getId(), true, true, false));
    cluster.runFor(RECOVERY_TIME);
    assertLossesOf(lost, placements);
  }

  @Test
  void successiveDiskLossesDuringRestartsAreNoDataLoss() {
    startClusterWithData();
    for (SimulatedHost host : cluster.getReplicas("key0")) {
      SimulatedHost restarted =
          cluster.getReplicas("key0").stream().filter(it -> it != host).findFirst().orElseThrow();
      restarted.crash();
      restarted.start();
      eraseDisks(List.of(host));
      assertThat(listHealthCodes()).isEmpty();
    }
  }

  @Test
  void firstWritesAfterInitReachTheirReplicasAlthoughOneNodeWasLate() {
    cluster = builder.buildUninitialized();
    SimulatedHost first = cluster.getHost(0);
    var init = cluster.submitCall(first, node -> node.getAdmin().initCluster(6, 32, false));
    cluster.runUntil(() -> first.getView() != null, RECOVERY_TIME);
    // The first view costs a cold JVM a long task, during which its peers cool it down.
    List<SimulatedHost> late = cluster.getHosts().subList(1, 3);
    late.forEach(host -> host.getLoop().pause());
    cluster.runFor(Duration.ofSeconds(2));
    late.forEach(host -> host.getLoop().resume());
    cluster.runUntil(init::isDone, RECOVERY_TIME);

    assertThat(init.join().message()).isEqualTo("formed a cluster of 6 nodes with 32 partitions");
    assertThat(first.getNode().getHealth().getStatus().coolDownCount()).isPositive();
    assertThat(first.getNode().getHealth().getStatus().peers()).allMatch(it -> it.reason() == null);
    assertThat(IntStream.range(0, 100).mapToObj(i -> cluster.writeValue(first, "key" + i, "value")))
        .containsOnly(WriteOutcome.OK);
    assertThat(listHealthCodes()).isEmpty();
  }
}
