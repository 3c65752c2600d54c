package dev.weir.sim.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two replicas have no space for the writes that they missed, and reboot. */
class FullReplicaReadTest extends SingleKeyScenario {
  private final List<SimulatedHost> fullHosts = List.of(first, second);

  FullReplicaReadTest() {
    super(4);
  }

  @Test
  void readMergesAllThreeReplicas() {
    putSequence(third, 1, 0).getResult();
    waitUntilWatermarkPassesNow();

    missWriteAndReboot();

    for (SimulatedHost coordinator : cluster.getHosts()) {
      assertThat(cluster.readValues(coordinator, KEY))
          .containsExactlyInAnyOrder("writer:1", "missed");
    }
  }

  @Test
  void twoFullReplicasFormNoQuorum() {
    missWriteAndReboot();

    third.crash();

    assertReadIsUnavailable();
  }

  @Test
  void oneFullReplicaCompletesNoQuorum() {
    missWriteAndReboot();

    second.crash();

    assertReadIsUnavailable();
  }

  @Test
  void rolledBackReplicaDoesNotCount() {
    putSequence(third, 1, 0).getResult();
    fixture.runSeconds(1);
    DiskImage image = first.getDisk().getImage().copy();
    putSequence(third, 2, 1).getResult();
    waitUntilWatermarkPassesNow();
    first.cutPower();
    first.replaceDisk(image);

    missWriteAndReboot();

    assertReadIsUnavailable();
  }

  @Test
  @ExpectedToFail("ME-31: only reads of single keys merge all three replicas")
  void backupReadsThePartition() {
    missWriteAndReboot();

    var page =
        cluster.submitCall(
            third,
            node ->
                node.getBackup().readPage(cluster.getView(), fixture.getPartitionIndex(KEY), null));
    fixture.runSeconds(30);

    assertThat(page).isCompleted();
  }

  private void missWriteAndReboot() {
    fullHosts.forEach(SimulatedHost::cutPower);
    fixture.runSeconds(3);
    writeKey(third, "other", 1, "missed", null, 0).getResult();
    for (SimulatedHost host : fullHosts) {
      host.getDisk().setCondition(SimulatedDisk.Condition.FULL);
      host.start();
    }
    fixture.runSeconds(15);
    assertThat(fullHosts).noneMatch(host -> fixture.isCaughtUp(host, KEY));
  }

  private void assertReadIsUnavailable() {
    assertThat(cluster.waitForResponse(cluster.submitRead(first, KEY, false)).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
