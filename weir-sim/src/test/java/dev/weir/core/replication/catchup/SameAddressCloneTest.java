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

class SameAddressCloneTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost original = cluster.getHost(0);
  private final SimulatedHost partner = cluster.getHost(1);
  private final SimulatedHost observer = cluster.getHost(2);

  @Test
  void lossOfTheCloneAndAnotherDiskIsReported() {
    loseClone(/* erasesPartner= */ true);

    assertThat(listLosses()).hasSize(cluster.getView().getPartitionCount());
  }

  @Test
  void lossOfTheCloneBesideARebootIsNotReported() {
    loseClone(/* erasesPartner= */ false);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void repairedLossOfTheCloneDoesNotCountWithALaterLoss() {
    loseClone(/* erasesPartner= */ false);

    partner.replaceDisk(new DiskImage());
    startAndConverge(partner);

    assertThat(listLosses()).isEmpty();
  }

  @Test
  void lossIsReportedIfTheOriginalHasRepairedAnEarlierLoss() {
    cluster.runFor(Duration.ofSeconds(2));
    original.replaceDisk(new DiskImage());
    startAndConverge(original);

    lossOfTheCloneAndAnotherDiskIsReported();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lossIsReportedAfterARepairedConflict(int cloneNumber) {
    loseClone(/* erasesPartner= */ false);

    loseClone(/* erasesPartner= */ true, cloneNumber, /* offset= */ 2);

    assertThat(listLosses()).hasSize(cluster.getView().getPartitionCount());
  }

  @Test
  void warningIsRaisedIfTheWitnessStopsAfterItsSync() {
    cluster.runFor(Duration.ofSeconds(10));
    partner.cutPower();
    partner.replaceDisk(new DiskImage());
    CloneReports.sendReport(cluster, original, observer, /* cloneNumber= */ 1, /* offset= */ 1);
    cluster.isolateHost(original);
    cluster.isolateHost(partner);
    partner.start();
    cluster.runFor(Duration.ofSeconds(6)); // A sync in the first 5 s of a process is repeated.
    cluster.getNetwork().heal();
    cluster.isolateHost(original);
    cluster.runFor(Duration.ofSeconds(8));

    observer.crash();
    cluster.runFor(Duration.ofSeconds(4));
    cluster.getNetwork().heal();
    CatchUp catchUp = partner.getNode().getRepair().getCatchUp();
    cluster.runUntil(() -> catchUp.countPartitionsNotCaughtUp() == 0, Duration.ofSeconds(60));
    startAndConverge(observer);

    assertThat(observer.getNode().getRepair().getCatchUp().getLossRecords().listPossibleLosses())
        .hasSize(cluster.getView().getPartitionCount());
  }

  private void loseClone(boolean erasesPartner) {
    loseClone(erasesPartner, /* cloneNumber= */ 1, /* offset= */ 1);
  }

  private void loseClone(boolean erasesPartner, int cloneNumber, long offset) {
    cluster.runFor(Duration.ofSeconds(10));
    partner.cutPower();
    if (erasesPartner) {
      partner.replaceDisk(new DiskImage());
    }
    CloneReports.sendReport(cluster, original, observer, cloneNumber, offset);
    cluster.runFor(Duration.ofSeconds(2));
    startAndConverge(partner);
  }

  private void startAndConverge(SimulatedHost host) {
    host.start();
    cluster.runFor(Duration.ofSeconds(20));
    cluster.waitUntilConverged();
  }

  private List<DataLoss> listLosses() {
    return observer.getNode().getRepair().getCatchUp().getLossRecords().listLosses();
  }
}
