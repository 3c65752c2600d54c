package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SyncLagTest {
  @Test
  void overwritesInABucketDoNotHideItsMissingWrite() {
    SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).partitionCount(1).build();
    SimulatedHost source = cluster.getHost(0);
    SimulatedHost lagging = cluster.getHost(2);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.isolateHost(lagging);
    for (int i = 0; i < 20; i++) {
      cluster.writeValue(source, "key" + i, "old");
    }
    cluster.getNetwork().heal();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != RepairFixture.FETCH_MESSAGE_ID);

    cluster.runFor(Duration.ofSeconds(3));
    for (int i = 0; i < 7; i++) {
      cluster.writeValue(source, "key" + i, "new");
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getDurableValues(lagging, "key19")).isEmpty();
    assertThat(lagging.getNode().getRepair().getSyncLagsMs().get(source.getId()))
        .isBetween(10_000L, 12_000L);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(lagging.getNode().getRepair().getSyncLagsMs().get(source.getId())).isLessThan(2_000);
  }
}
