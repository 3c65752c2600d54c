package dev.weir.core.replication.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A position that no peer has heard is reported by a later process on the same disk. */
class LateDiskTest {
  private static final int DESCRIBE_MESSAGE_ID = 50;
  private static final int POSITION_MESSAGE_ID = 60;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost original = cluster.getHost(0);
  private final SimulatedHost partner = cluster.getHost(1);
  private final SimulatedHost observer = cluster.getHost(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackRaisesAWarningAfterAnotherReboot(boolean restartsAfterBackup) {
    DiskImage lateDisk = loseWriteUnobserved(restartsAfterBackup, /* clockSkewMs= */ 0);

    runDiskDuringReboot(lateDisk);

    assertOnlyWarning();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000})
  void rollbackRaisesAWarningInTheRunningReplacement(long clockSkewMs) {
    DiskImage lateDisk = loseWriteUnobserved(/* restartsAfterBackup= */ true, clockSkewMs);

    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != DESCRIBE_MESSAGE_ID);
    SimulatedHost clone = cluster.startClone(original, lateDisk);
    cluster.isolateHost(original);
    cluster.runUntil(
        () -> cluster.getView().hasAddressConflict(original.getDescriptor()),
        Duration.ofSeconds(60));
    runSeconds(2);
    clone.crash();
    cluster.getNetwork().heal();
    startHostsAndConverge();

    assertThat(cluster.readValues(observer, "key")).isEmpty();
    assertOnlyWarning();
  }

  @Test
  void rollbackOfAProcessWithAFastClockRaisesAWarningAfterAnotherReboot() {
    DiskImage lateDisk =
        loseWriteUnobserved(/* restartsAfterBackup= */ true, /* clockSkewMs= */ 3_600_000);

    runDiskDuringReboot(lateDisk);

    assertOnlyWarning();
  }

  @Test
  void isolatedStartOfACopyDoesNotTurnARebootIntoARollback() {
    runSeconds(10);
    original.cutPower();
    DiskImage ownDisk = original.getDisk().getImage().copy();
    cluster.isolateHost(original);
    original.start();
    runSeconds(2);
    original.cutPower();
    DiskImage copiedDisk = original.getDisk().getImage().copy();
    original.replaceDisk(ownDisk);
    rebootBesideEmptyDisk();

    runDiskDuringReboot(copiedDisk);

    assertOnlyWarning();
  }

  @Test
  void laterUnreportedStartOfACopyDoesNotTurnARebootIntoARollback() {
    runCopyAfterReboot(/* storesWrite= */ false);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void laterUnreportedWriteOnACopyDoesNotTurnARebootIntoARollback() {
    runCopyAfterReboot(/* storesWrite= */ true);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void lateDiskWithoutLaterWritesIsNoRollback() {
    runSeconds(10);
    original.cutPower();
    DiskImage lateDisk = original.getDisk().getImage().copy();
    rebootBesideEmptyDisk();

    runDiskDuringReboot(lateDisk);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void unreportedProcessWithAFastClockDoesNotTurnARebootIntoARollback() {
    original.crash();
    original.setClockSkewMs(60_000);
    runUnreportedProcess(/* storesWrite= */ false);
    original.setClockSkewMs(3_600_000);
    startHostsAndConverge();
    original.replaceDisk(new DiskImage());
    original.setClockSkewMs(0);
    startHostsAndConverge();
    runSeconds(60);

    rebootBesideEmptyDisk();

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void unreportedProcessDoesNotTurnARebootWithAFastClockIntoARollback() {
    runSeconds(10);
    original.cutPower();
    original.setClockSkewMs(3_600_000);
    rebootBesideEmptyDisk();
    original.cutPower();
    original.setClockSkewMs(0);
    DiskImage ownDisk = original.getDisk().getImage().copy();

    original.replaceDisk(new DiskImage());
    runUnreportedProcess(/* storesWrite= */ false);
    startHostsAndConverge();
    original.replaceDisk(ownDisk);
    startHostsAndConverge();

    assertThat(listLosses()).isEmpty();
  }

  /** Returns the disk with the write. {@code clockSkewMs} applies to the restart. */
  private DiskImage loseWriteUnobserved(boolean restartsAfterBackup, long clockSkewMs) {
    runSeconds(10);
    cluster.isolateHost(observer);
    if (restartsAfterBackup) {
      original.crash();
    }
    DiskImage backup = original.getDisk().getImage().copy();
    original.setClockSkewMs(clockSkewMs);
    original.start();
    original.setClockSkewMs(0);
    runSeconds(2);
    cluster.writeValue(partner, "key", "value");
    original.cutPower();
    DiskImage lateDisk = original.getDisk().getImage().copy();
    original.replaceDisk(backup);
    rebootBesideEmptyDisk();
    assertThat(cluster.readValues(observer, "key")).isEmpty();
    assertThat(listLosses()).isEmpty();
    return lateDisk;
  }

  /** The first process on the copy reports no position. The node returns to its own disk. */
  private void runCopyAfterReboot(boolean storesWrite) {
    runSeconds(10);
    original.cutPower();
    DiskImage backup = original.getDisk().getImage().copy();
    rebootBesideEmptyDisk();
    original.cutPower();
    DiskImage ownDisk = original.getDisk().getImage().copy();
    original.replaceDisk(backup);
    runUnreportedProcess(storesWrite);
    startHostsAndConverge();
    original.replaceDisk(ownDisk);
    startHostsAndConverge();
  }

  private void runUnreportedProcess(boolean storesWrite) {
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> id != POSITION_MESSAGE_ID);
    original.start();
    runSeconds(2);
    if (storesWrite) {
      cluster.writeValue(partner, "key", "value");
      runSeconds(1);
    }
    original.crash();
    cluster.getNetwork().heal();
  }

  /** The process on {@code disk} stops before its copies count. */
  private void runDiskDuringReboot(DiskImage disk) {
    original.cutPower();
    DiskImage ownDisk = original.getDisk().getImage().copy();
    original.replaceDisk(disk);
    original.start();
    runSeconds(2);
    original.cutPower();
    original.replaceDisk(ownDisk);
    startHostsAndConverge();
  }

  private void rebootBesideEmptyDisk() {
    original.cutPower();
    partner.cutPower();
    partner.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    startHostsAndConverge();
  }

  private void startHostsAndConverge() {
    cluster.getHosts().forEach(SimulatedHost::start);
    runSeconds(20);
    cluster.waitUntilConverged();
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private void assertOnlyWarning() {
    assertThat(listLosses()).isEmpty();
    assertThat(observer.getNode().getRepair().getLossDetection().getRecords().listPossibleLosses())
        .hasSize(cluster.getView().getPartitionCount())
        .allMatch(loss -> loss.nodes().equals(List.of(original.getId())));
  }

  private List<DataLoss> listLosses() {
    return observer.getNode().getRepair().getCatchUp().getLossRecords().listLosses();
  }
}
