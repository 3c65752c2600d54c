package dev.weir.sim.dataloss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A start raises the log position above the peers' records, and must not hide a rollback. */
class DataLossReportTest extends SingleKeyScenario {
  DataLossReportTest() {
    super(3);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void lossIsReportedAfterAStartThatReachedNoPeer(boolean isEmpty, boolean isCopyUnchecked) {
    List<SimulatedHost> holders = List.of(first, second);
    if (isCopyUnchecked) {
      third.crash();
      holders.forEach(SimulatedHost::crash);
      holders.forEach(SimulatedHost::start);
      fixture.runSeconds(3);
      third.start();
    }
    Map<SimulatedHost, DiskImage> images = new HashMap<>();
    holders.forEach(
        host -> images.put(host, isEmpty ? new DiskImage() : host.getDisk().getImage().copy()));
    putSequence(first, 1, 0).getResult();
    fixture.runSeconds(3);
    for (SimulatedHost host : holders) {
      cluster.isolateHost(host);
      host.replaceDisk(images.get(host));
      host.start();
    }
    fixture.runSeconds(3);
    holders.forEach(SimulatedHost::crash);
    cluster.getNetwork().heal();
    holders.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(cluster.callNode(third, node -> node.getAdmin().getClusterStatus()).dataLosses())
        .hasSize(cluster.getView().getPartitionCount());
  }

  /** The peers have forgotten the process that the restored one remembers. */
  @Test
  void restoredPeerDoesNotRevealARepairedLossAgain() {
    fixture.runSeconds(2);
    DiskImage image = second.getDisk().getImage().copy();
    putSequence(first, 1, 0).getResult();
    for (int startCount = 0; startCount < 17; startCount++) {
      first.crash();
      first.start();
      fixture.runSeconds(1);
    }
    first.replaceDisk(new DiskImage());
    first.start();
    fixture.runSeconds(20);

    first.cutPower();
    second.replaceDisk(image);
    List.of(first, second).forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(listLostPartitions(third)).isEmpty();
  }

  /** The incarnation of the temporary directory precedes that of the repaired loss. */
  @Test
  void repairedLossDoesNotHideALaterOneUnderASlowClock() {
    first.replaceDisk(new DiskImage());
    first.start();
    fixture.runSeconds(20);
    DiskImage volume = first.getDisk().getImage().copy();
    first.replaceDisk(new DiskImage());
    first.setClockSkewMs(-HOUR_MS);
    first.start();
    first.setClockSkewMs(0);
    fixture.runSeconds(20);

    first.replaceDisk(volume);
    second.replaceDisk(new DiskImage());
    List.of(first, second).forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(listLostPartitions(third)).hasSize(cluster.getView().getPartitionCount());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void lossIsReportedAfterALocallyDetectedRollbackAndAnEmptyDisk(
      boolean restartsAfterCopy, boolean rebootsInIsolation) {
    third.crash();
    fixture.runSeconds(3);
    DiskImage image = first.getDisk().getImage().copy();
    if (restartsAfterCopy) {
      first.crash();
      first.start();
      fixture.runSeconds(3);
    }
    putSequence(first, 1, 0).getResult();

    first.replaceDisk(image);
    second.replaceDisk(new DiskImage());
    if (rebootsInIsolation) {
      first.start();
      fixture.runSeconds(1);
      first.cutPower();
    }
    replicas.forEach(SimulatedHost::start);
    fixture.waitUntilCaughtUp();

    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
  }

  @Test
  void lossIsReportedAfterARollbackToACopyWithoutPartitions() {
    SimulatedHost added = cluster.addHost();
    fixture.runSeconds(3);
    var addition =
        cluster.submitCall(
            first, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runUntil(() -> added.getNode().getTopology().getDurableView() != null, TIMEOUT);
    assertThat(added.getView().getOwnedPartitions(added.getId())).isEmpty();
    DiskImage image = added.getDisk().getImage().copy();
    fixture.runSeconds(30);
    assertThat(addition).isCompleted();
    for (int index = 0; index < 20; index++) {
      cluster.writeValue(first, "key" + index, "value");
    }
    fixture.runSeconds(10);

    cluster.getHosts().forEach(SimulatedHost::crash);
    added.replaceDisk(image);
    first.replaceDisk(new DiskImage());
    added.start();
    fixture.runSeconds(2);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(30);

    assertThat(listLostPartitions(third)).isNotEmpty();
  }

  @Test
  void restartDoesNotRevealARepairedRollbackAgain() {
    DiskImage image = first.getDisk().getImage().copy();
    putSequence(first, 1, 0).getResult();
    first.replaceDisk(image);
    first.start();
    fixture.runSeconds(20);

    first.crash();
    first.start();
    fixture.runSeconds(0.001);

    assertThat(first.getNode().getRepair().getCatchUp().hasOpenLoss()).isFalse();
  }

  @Test
  void lossIsReportedAfterTwoLocallyDetectedRollbacks() {
    rollBackTwoReplicas(/* rebootsHosts= */ false);

    assertThat(listLostPartitions(third)).contains(fixture.getPartitionIndex(KEY));
  }

  /** The disks equal those of a reboot without the write, so no node can report a loss. */
  @Test
  void writeThatTwoUnobservedRollbacksLostReturnsWithOneOfItsDisks() {
    DiskImage latestImage = rollBackTwoReplicas(/* rebootsHosts= */ true);
    assertThat(listLostPartitions(third)).isEmpty();
    waitUntilWatermarkPassesNow();

    first.replaceDisk(latestImage);
    first.start();
    fixture.runSeconds(5);

    assertReplicasHold("writer:1");
  }

  /** Returns the image of {@code first} with the write. */
  private DiskImage rollBackTwoReplicas(boolean rebootsHosts) {
    third.crash();
    fixture.runSeconds(3);
    DiskImage firstImage = first.getDisk().getImage().copy();
    DiskImage secondImage = second.getDisk().getImage().copy();
    putSequence(first, 1, 0).getResult();
    DiskImage latestImage = first.getDisk().getImage().copy();

    if (rebootsHosts) {
      List.of(first, second).forEach(SimulatedHost::cutPower);
    }
    first.replaceDisk(firstImage);
    second.replaceDisk(secondImage);
    List.of(first, second).forEach(SimulatedHost::start);
    fixture.runSeconds(10);
    assertThat(cluster.waitForResponse(cluster.submitRead(first, KEY, false)).isSuccess())
        .isFalse();
    third.start();
    fixture.waitUntilCaughtUp();
    return latestImage;
  }
}
