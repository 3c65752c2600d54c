package dev.weir.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.HostIdentity;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes have distinct addresses, and the first two run on one machine. */
class HostIdentityTest {
  private static final int RAFT_MESSAGE_ID = 25;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(40);
  private static final HostIdentity KERNEL = new HostIdentity("", "boot");

  private SimulatedCluster cluster = SimulatedCluster.builder().build();

  @ParameterizedTest
  @CsvSource({"machine, ''", "'', boot"})
  void oneMachineHasOneReplicaAndAcknowledgesNoWrite(String hostId, String bootId) {
    getPair().forEach(host -> restartNode(host, new HostIdentity(hostId, bootId)));

    assertPairSharesNoPartition();
    assertPairAcknowledgesNoWrite();
  }

  @Test
  void rebootNeverSplitsAHostAndMovesNoPartition() {
    getPair().forEach(host -> restartNode(host, KERNEL));
    ClusterView before = cluster.getView();
    var rebooted = new HostIdentity("", "next boot");
    getPair().forEach(SimulatedHost::cutPower);

    restartNode(cluster.getHost(1), rebooted);

    ClusterView after = cluster.getView();
    assertThat(after.getMember(cluster.getHost(0).getId()).descriptor().hostIdentity())
        .isEqualTo(rebooted);
    assertThat(after.countHosts()).isEqualTo(4);
    assertThat(after.getPlacements())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields(
            "epoch", "inSync", "formerHolders.viewEpoch")
        .isEqualTo(before.getPlacements());
  }

  @Test
  void nodeThatLeavesAMachineIsAnotherHost() {
    getPair().forEach(host -> restartNode(host, KERNEL));

    restartNode(cluster.getHost(1), new HostIdentity("", "another machine"));

    assertThat(cluster.getView().countHosts()).isEqualTo(5);
  }

  @Test
  void nodeOnAnotherMembersMachineIsNoSecondCopyBeforeThatIsRecorded() {
    cluster.getHosts().subList(2, 5).forEach(SimulatedHost::crash);

    restartNode(cluster.getHost(1), cluster.getHost(0).getDescriptor().hostIdentity());

    assertThat(cluster.getView().countHosts()).isEqualTo(5);
    assertPairAcknowledgesNoWrite();
  }

  @Test
  void twoNodesOnOneNewMachineAreOneCopyBeforeThatIsRecorded() {
    cluster.getHosts().subList(2, 5).forEach(SimulatedHost::crash);
    getPair().forEach(SimulatedHost::cutPower);

    getPair().forEach(host -> restartNode(host, KERNEL));

    assertPairAcknowledgesNoWrite();
  }

  @Test
  void twoNodesOnOneNewMachineAreOneClockSampleBeforeThatIsRecorded() {
    cluster.getHosts().subList(3, 5).forEach(SimulatedHost::crash);
    getPair().forEach(SimulatedHost::cutPower);
    getPair().forEach(host -> host.setClockSkewMs(3_600_000));
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != RAFT_MESSAGE_ID);

    getPair().forEach(host -> restartNode(host, KERNEL));

    assertThat(cluster.getView().countHosts()).isEqualTo(5);
    assertThat(cluster.getHost(2).getNode().getContext().clock().isSkewed()).isFalse();
  }

  @Test
  void twoNodesOnOneNewMachineAcknowledgeNoDirectWrite() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    // A node serves direct writes only once another host has confirmed its clock.
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != RAFT_MESSAGE_ID);
    cluster.getHost(2).start();
    getPair().forEach(host -> restartNode(host, KERNEL));
    assertThat(cluster.getView().countHosts()).isEqualTo(5);
    var client = new DirectClient(cluster.getSimulator(), () -> 200_000);

    for (int index = 0; index < 20; index++) {
      String key = "key" + index;
      Map<Boolean, List<SimulatedHost>> byRole =
          getPair().stream().collect(Collectors.partitioningBy(cluster.getReplicas(key)::contains));
      List<SimulatedHost> replicas = byRole.get(true);
      if (replicas.isEmpty()) {
        continue;
      }
      client.pollClocks(getPair());
      cluster.runFor(Duration.ofMillis(5));
      var response = new Response<WriteOutcome>();
      client.write(
          replicas,
          byRole.get(false).stream().findAny().orElse(null),
          createRequest(key),
          response);

      assertThat(cluster.waitForResponse(response).isSuccess()).isFalse();
      // The other replica's vote can end the request before this one has synced.
      cluster.runFor(Duration.ofMillis(20));
      assertThat(cluster.getDurableValues(replicas.get(0), key)).containsExactly("value");
    }
  }

  @Test
  void twoRebootedHostsAcknowledgeWritesWithoutAMetadataQuorum() {
    cluster.getHosts().forEach(SimulatedHost::cutPower);

    getPair().forEach(host -> restartNode(host, new HostIdentity("", "next boot of " + host)));

    assertThat(cluster.writeValue(cluster.getHost(0), "key", "value"))
        .isEqualTo(WriteOutcome.HINTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialRebootOfOneOfTwoHostsLeavesTheOtherWritable(boolean hasMetadataQuorum) {
    getPair().forEach(host -> restartNode(host, KERNEL));
    List<SimulatedHost> otherNodes = cluster.getHosts().subList(2, 5);
    otherNodes.forEach(host -> restartNode(host, new HostIdentity("", "other machine")));
    assertThat(cluster.getView().countHosts()).isEqualTo(2);
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> hasMetadataQuorum || id != RAFT_MESSAGE_ID);
    getPair().forEach(SimulatedHost::cutPower);

    restartNode(cluster.getHost(1), new HostIdentity("", "next boot"));
    cluster.getHost(1).crash();
    cluster.runFor(SETTLE_TIME);

    for (int index = 0; index < 20; index++) {
      var response = cluster.submitWrite(otherNodes.get(0), createRequest("key" + index));
      assertThat(cluster.waitForResponse(response).isSuccess()).isTrue();
    }
  }

  @Test
  void nodesOfOneHostMoveToNewAddressesTogetherWithoutAnOperator() {
    getPair().forEach(host -> restartNode(host, KERNEL));
    getPair().forEach(SimulatedHost::crash);

    List<SimulatedHost> movedHosts =
        List.copyOf(getPair()).stream()
            .map(host -> cluster.startClone(host, host.getDisk().getImage().copy()))
            .toList();
    cluster.runFor(SETTLE_TIME);

    assertThat(movedHosts)
        .noneMatch(host -> cluster.getView().hasAddressConflict(host.getDescriptor()));
  }

  @Test
  void onlyAnEmptyDirectoryGivesUpABannedName() {
    SimulatedHost removed = cluster.getHost(4);
    cluster.callNode(
        cluster.getHost(0),
        node -> node.getOperations().removeNode(removed.getId(), true, true, false));
    cluster.runFor(SETTLE_TIME);
    assertThat(removed.getNode().getTopology().awaitUnusableName()).isNotDone();

    removed.replaceDisk(new DiskImage());
    removed.start();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(removed.getNode().getTopology().awaitUnusableName()).isDone();
  }

  private static WriteRequest createRequest(String key) {
    return new WriteRequest(
        Key.of(key), "value".getBytes(UTF_8), "writer".getBytes(UTF_8), 1, null, 0);
  }

  private List<SimulatedHost> getPair() {
    return cluster.getHosts().subList(0, 2);
  }

  private void restartNode(SimulatedHost host, HostIdentity identity) {
    host.crash();
    host.setHostIdentity(identity);
    host.start();
    cluster.runFor(SETTLE_TIME);
  }

  private void assertPairSharesNoPartition() {
    assertThat(cluster.getView().countHosts()).isEqualTo(4);
    assertThat(cluster.getView().getPlacements())
        .noneMatch(it -> getPair().stream().allMatch(host -> it.isReplica(host.getId())));
  }

  private void assertPairAcknowledgesNoWrite() {
    cluster.getHosts().subList(2, 5).forEach(SimulatedHost::crash);
    for (int index = 0; index < 20; index++) {
      WriteRequest request = createRequest("key" + index);
      assertThat(
              cluster
                  .waitForResponse(cluster.submitWrite(cluster.getHost(index % 2), request))
                  .getErrorCode())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }
}
