package dev.weir.core.replication.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erased replica syncs from one source, which stops before the other source is reachable. */
class StoppedSourceTest {
  private static final String KEY = "key";
  private static final Duration STEP_DURATION = Duration.ofSeconds(10);

  /** No replica is excluded among three nodes. */
  @ParameterizedTest
  @ValueSource(longs = {0, 230, 470, 710})
  void catchUpFinishesIfTheSourceStopsAfterItsSync(long stopDelayMs) {
    checkCatchUp(/* nodeCount= */ 3, stopDelayMs);
  }

  @Test
  void catchUpFinishesIfTheSourceStopsBeforeTheThirdReplicaIsReadmitted() {
    for (long stopDelayMs = 0; stopDelayMs < 1_000; stopDelayMs += 110) {
      checkCatchUp(/* nodeCount= */ 5, stopDelayMs);
    }
  }

  private static void checkCatchUp(int nodeCount, long stopDelayMs) {
    SimulatedCluster cluster =
        SimulatedCluster.builder().nodeCount(nodeCount).partitionCount(16).build();
    SimulatedHost source = cluster.getReplicas(KEY).get(0);
    SimulatedHost erased = cluster.getReplicas(KEY).get(1);
    SimulatedHost third = cluster.getReplicas(KEY).get(2);
    int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
    cluster.writeValue(source, KEY, "value");
    cluster.runFor(STEP_DURATION);
    erased.cutPower();
    erased.replaceDisk(new DiskImage());
    // The delay makes the first sync from the source late enough to be the last one.
    cluster.getNetwork().blockLink(source.getId(), erased.getId());
    cluster.getNetwork().blockLink(erased.getId(), source.getId());
    cluster.isolateHost(third);
    erased.start();
    cluster.runFor(STEP_DURATION);
    cluster.getNetwork().heal();
    cluster.isolateHost(third);
    cluster.runFor(STEP_DURATION.plusMillis(stopDelayMs));

    source.crash();
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(60));

    CatchUp catchUp = erased.getNode().getRepair().getCatchUp();
    assertThat(catchUp.isCaughtUp(partitionIndex)).as("stopDelayMs=%d", stopDelayMs).isTrue();
    assertThat(catchUp.getLossRecords().hasLoss(partitionIndex)).isFalse();
    assertThat(cluster.readValues(erased, KEY)).containsExactly("value");
  }
}
