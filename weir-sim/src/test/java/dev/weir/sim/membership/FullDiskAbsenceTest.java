package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.ring.Absence;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A full disk that misses writes must not stop the watermark of the other nodes. */
class FullDiskAbsenceTest {
  private static final long CAPACITY_BYTES = 1L << 30;
  private static final Duration OBSERVATION_TIME = AbsenceFixture.TIMEOUT.multipliedBy(2);

  private final AbsenceFixture fixture =
      new AbsenceFixture(SimulatedCluster.builder().nodeCount(4));
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost full = cluster.getHost(3);

  private void fillDisk(SimulatedHost host) {
    host.getDisk().setSpace(CAPACITY_BYTES, 0);
    host.getDisk().setCondition(Condition.FULL);
  }

  private List<Integer> listOwnedPartitions(SimulatedHost host) {
    return List.copyOf(cluster.getView().getOwnedPartitions(host.getId()));
  }

  private long getOldestWatermarkMs() {
    return cluster.getHost(0).getNode().getRepair().getStatus().oldestWatermarkMillis();
  }

  @Test
  void laggingNodeIsRestoredAndStaysAbsentUntilItsDiskGrows() {
    fillDisk(full);
    fixture.driver.writeKeys(20, "value");
    fixture.waitForPhase(full, Absence.Phase.RESTORED);
    long restoredMs = cluster.getHost(0).getNode().getContext().stamps().getMillis();
    cluster.runUntil(() -> getOldestWatermarkMs() > restoredMs, ClusterDriver.TIMEOUT);

    full.getDisk().setCondition(Condition.HEALTHY);
    full.getDisk().setSpace(0, CAPACITY_BYTES);
    cluster.runFor(OBSERVATION_TIME);
    assertThat(listOwnedPartitions(full)).isEmpty();
    assertThat(fixture.getStatus().health().toString()).contains("full disk", "restart");

    full.getDisk().setSpace(0, 2 * CAPACITY_BYTES);
    cluster.runUntil(() -> !listOwnedPartitions(full).isEmpty(), ClusterDriver.TIMEOUT);
  }

  @Test
  void fullDiskThatMissesNoWriteIsNoAbsence() {
    fixture.driver.writeKeys(20, "value");
    cluster.waitUntilConverged();
    fillDisk(full);

    cluster.runFor(OBSERVATION_TIME);

    assertThat(cluster.getView().getControl().absence().absences()).isEmpty();
  }

  @Test
  void noCopyMovesToDisksThatAreNearlyFull() {
    cluster
        .getHosts()
        .forEach(host -> host.getDisk().setSpace(CAPACITY_BYTES, CAPACITY_BYTES / 10));
    fillDisk(full);
    fixture.driver.writeKeys(20, "value");
    fixture.waitForObstacle(full, Absence.Obstacle.NO_SPACE);

    full.getDisk().setCondition(Condition.HEALTHY);
    full.getDisk().setSpace(CAPACITY_BYTES / 2, CAPACITY_BYTES / 2);

    cluster.runUntil(
        () -> cluster.getView().getControl().absence().absences().isEmpty(), ClusterDriver.TIMEOUT);
  }
}
