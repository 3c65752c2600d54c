package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.catchup.CatchUp;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpOrderTest {
  /** The delay stands for the event loop of a JVM that has just started. */
  @Test
  void partitionsWithoutAQuorumCatchUpFirst() {
    var fixture = new RepairFixture(SimulatedCluster.builder().nodeCount(5).partitionCount(256));
    SimulatedCluster cluster = fixture.cluster;
    SimulatedHost dead = cluster.getHost(4);
    SimulatedHost rebooted = cluster.getHost(3);
    dead.cutPower();
    fixture.runSeconds(20);
    List<Integer> blockedPartitions =
        cluster.getView().getOwnedPartitions(rebooted.getId()).stream()
            .filter(index -> cluster.getView().getPlacement(index).isReplica(dead.getId()))
            .toList();

    rebooted.cutPower();
    cluster.getNetwork().delayFrames(rebooted.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 600);
    rebooted.start();
    CatchUp catchUp = rebooted.getNode().getRepair().getCatchUp();

    cluster.runUntil(
        () -> blockedPartitions.stream().allMatch(catchUp::isCaughtUp), Duration.ofSeconds(9));
    assertThat(catchUp.countPartitionsNotCaughtUp()).isPositive();
    cluster.runUntil(() -> catchUp.countPartitionsNotCaughtUp() == 0, Duration.ofSeconds(30));
  }
}
