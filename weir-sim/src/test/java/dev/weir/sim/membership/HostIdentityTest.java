package dev.weir.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.coordinator.WriteRequest;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ViewCodec;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five nodes have distinct addresses, and the first two run on one machine. */
class HostIdentityTest {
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
    assertThat(after.getPlacements()).isEqualTo(before.getPlacements());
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
  @ExpectedToFail("ME-37: no node compares its unrecorded boot id with that of the other holder")
  void twoNodesOnOneNewMachineAreOneCopyBeforeThatIsRecorded() {
    cluster.getHosts().subList(2, 5).forEach(SimulatedHost::crash);
    getPair().forEach(SimulatedHost::cutPower);

    getPair().forEach(host -> restartNode(host, KERNEL));

    assertPairAcknowledgesNoWrite();
  }

  @Test
  void hostsAreRecordedOnceTheUpgradeHasFinished() {
    cluster = SimulatedCluster.builder().previousRelease().build();
    getPair().forEach(SimulatedHost::upgrade);
    getPair().forEach(host -> restartNode(host, KERNEL));
    assertThat(cluster.getView().countHosts()).isEqualTo(5);
    assertThat(ViewCodec.encodeSnapshot(cluster.getView())).startsWith(1);

    cluster.finishUpgrade();
    cluster.runFor(SETTLE_TIME);

    assertPairSharesNoPartition();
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
      var request =
          new WriteRequest(
              Key.of("key" + index), "value".getBytes(UTF_8), "writer".getBytes(UTF_8), 1, null, 0);
      assertThat(
              cluster
                  .waitForResponse(cluster.submitWrite(cluster.getHost(index % 2), request))
                  .getErrorCode())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }
}
