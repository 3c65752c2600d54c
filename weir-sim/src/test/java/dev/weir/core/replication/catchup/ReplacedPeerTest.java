package dev.weir.core.replication.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer answers a running process from a disk without that process's earlier claim. */
class ReplacedPeerTest {
  private static final int POSITION_MESSAGE_ID = 60;
  private static final int LINEAGE_COUNT = 18;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost original = cluster.getHost(0);
  private final SimulatedHost partner = cluster.getHost(1);
  private final SimulatedHost witness = cluster.getHost(2);

  @BeforeEach
  void waitForFirstReports() {
    runSeconds(10);
  }

  @Test
  void originalDoesNotCountAfterACloneThatOnlyANewDiskHasRecorded() {
    recordCloneOnNewDisk();
    partner.cutPower();

    cluster.getNetwork().heal();
    runSeconds(3);

    assertThat(getCatchUp(original).isQuorumEligible(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void warningIsRaisedAfterACloneThatOnlyANewDiskHasRecorded(boolean reachesWitness) {
    recordCloneOnNewDisk();
    partner.cutPower();
    partner.replaceDisk(new DiskImage());
    if (reachesWitness) {
      cluster.getNetwork().heal();
    }

    restartAndConverge(partner);

    assertThat(getCatchUp(partner).getLossRecords().listPossibleLosses())
        .hasSize(cluster.getView().getPartitionCount());
  }

  @Test
  void returnedDiskWithATruncatedClaimHistoryIsNoSecondLoss() {
    for (int index = 0; index < LINEAGE_COUNT; index++) {
      original.cutPower();
      original.start();
      runSeconds(2);
    }
    replaceDiskAndConverge(original, new DiskImage());
    witness.cutPower();
    DiskImage ownDisk = witness.getDisk().getImage().copy();
    replaceDiskAndConverge(witness, new DiskImage());

    replaceDiskAndConverge(witness, ownDisk);

    assertThat(listLosses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void returnOfAnOldDiskAfterAllWereReplacedIsNoLoss(long clockSkewMs) {
    replaceDiskAndConverge(witness, replaceAllDisks(clockSkewMs));

    assertThat(listLosses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void returnOfAnOldDiskResetsNoOtherReplica(long clockSkewMs) {
    DiskImage oldDisk = replaceAllDisks(clockSkewMs);
    witness.cutPower();
    witness.replaceDisk(oldDisk);
    witness.start();

    for (int seconds = 0; seconds < 20; seconds++) {
      runSeconds(1);
      assertThat(getCatchUp(original).countPartitionsNotCaughtUp()).isZero();
    }
  }

  /** Returns the first disk of the witness. */
  private DiskImage replaceAllDisks(long clockSkewMs) {
    original.crash();
    restartAndConverge(original);
    witness.cutPower();
    DiskImage oldDisk = witness.getDisk().getImage().copy();
    replaceDiskAndConverge(witness, new DiskImage());
    replaceDiskAndConverge(partner, new DiskImage());
    original.setClockSkewMs(clockSkewMs);
    replaceDiskAndConverge(original, new DiskImage());
    original.setClockSkewMs(0);
    return oldDisk;
  }

  /** The new disk catches up from the original, which stands in for the clone. */
  private void recordCloneOnNewDisk() {
    witness.cutPower();
    witness.replaceDisk(new DiskImage());
    dropReportsToWitness();
    witness.start();
    runSeconds(20);
    cluster.getNetwork().heal();
    CloneReports.sendReport(cluster, original, witness, /* cloneNumber= */ 1, /* offset= */ 1);
    dropReportsToWitness();
  }

  private void dropReportsToWitness() {
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != POSITION_MESSAGE_ID
                    || !sender.equals(original.getId())
                    || !receiver.equals(witness.getId()));
  }

  private void replaceDiskAndConverge(SimulatedHost host, DiskImage disk) {
    host.cutPower();
    host.replaceDisk(disk);
    restartAndConverge(host);
  }

  private void restartAndConverge(SimulatedHost host) {
    host.start();
    runSeconds(20);
    cluster.getNetwork().heal();
    runSeconds(10);
    cluster.waitUntilConverged();
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private List<DataLoss> listLosses() {
    return getCatchUp(partner).getLossRecords().listLosses();
  }

  private static CatchUp getCatchUp(SimulatedHost host) {
    return host.getNode().getRepair().getCatchUp();
  }
}
