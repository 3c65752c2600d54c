package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.ring.ClusterView;
import dev.weir.sim.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlacementGoalTest {
  @Test
  void solverDoesNotRunInTheCallingTask() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    ClusterView view = cluster.getView();

    CompletableFuture<PlacementGoal> goal =
        PlacementGoal.solve(cluster.getHost(0).getLoop(), view.getMemberList(), view);

    assertThat(goal).isNotDone();
    cluster.runUntil(goal::isDone, Duration.ofSeconds(1));
    assertThat(goal.join().placements()).hasSize(view.getPartitionCount());
  }
}
