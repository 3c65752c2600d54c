package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.admin.TaskStatus;
import dev.weir.core.admin.TaskStatus.Kind;
import dev.weir.core.runtime.WorkProgress;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tasks of the status commands, on nodes whose background work is throttled. */
class ProgressTest {
  private static final long KEY_COUNT = 16_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final RepairFixture fixture =
      new RepairFixture(
          RepairFixture.configureThreeNodes()
              .partitionCount(16)
              .setting("transfer.concurrency_per_node", "1")
              .setting("scheduler.max_bytes_per_second", "262144")
              .setting("scheduler.floor_bytes_per_second", "65536"));
  private final SimulatedCluster cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void estimatesCatchUp(boolean isDiskLost) {
    fixture.waitUntil(() -> getStatus(fixture.first).oldestWatermarkMillis() > 0, TIMEOUT);
    assertThat(listTasks()).isEmpty();
    fixture.third.crash();
    if (isDiskLost) {
      fixture.third.replaceDisk(new DiskImage());
    }
    // The keys are stamped 10 ms apart, and must all be above the watermark.
    fixture.runSeconds(KEY_COUNT / 100.0);
    fixture.storeKeys("key", (int) KEY_COUNT, fixture.first, fixture.second);
    fixture.third.start();
    cluster.runUntil(() -> getStatus(fixture.third).keysRepaired() > KEY_COUNT / 2, TIMEOUT);

    WorkProgress progress = getProgress(Kind.CATCH_UP);

    assertThat(progress.doneCount()).isCloseTo(KEY_COUNT / 2, withinPercentage(25));
    assertThat(progress.remainingCount()).isCloseTo(KEY_COUNT / 2, withinPercentage(25));
    assertEndsAsEstimated(progress);
  }

  @Test
  void estimatesRebalance() {
    fixture.storeKeys("key", (int) KEY_COUNT, fixture.first, fixture.second, fixture.third);
    SimulatedHost added = cluster.addHost();
    cluster.callNode(
        fixture.first, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runUntil(
        () -> cluster.getView().getOwnedPartitions(added.getId()).size() == 5, TIMEOUT);
    fixture.runSeconds(0.1);

    WorkProgress progress = getProgress(Kind.REBALANCE);

    assertThat(progress.doneCount()).isEqualTo(5);
    assertThat(progress.remainingCount()).isEqualTo(7);
    assertEndsAsEstimated(progress);
  }

  @Test
  void showsFailedRepairUntilTheNextOne() {
    fixture.third.crash();
    runRepair();

    assertThat(listTasks())
        .singleElement()
        .satisfies(
            task -> {
              assertThat(task.kind()).isEqualTo(Kind.REPAIR);
              assertThat(task.failedCount()).isEqualTo(32);
              assertThat(task.error()).contains("n2");
            });

    fixture.third.start();
    fixture.waitUntilCaughtUp();
    runRepair();
    assertThat(listTasks()).isEmpty();
  }

  private void runRepair() {
    cluster.callNode(fixture.first, node -> node.getAdmin().startRepair(false));
    fixture.waitUntil(() -> listTasks().stream().noneMatch(TaskStatus::running), TIMEOUT);
  }

  private void assertEndsAsEstimated(WorkProgress progress) {
    long elapsedSeconds = 0;
    for (; !listTasks().isEmpty() && elapsedSeconds < TIMEOUT.toSeconds(); elapsedSeconds++) {
      fixture.runSeconds(1);
    }
    assertThat(progress.remainingSeconds()).isBetween(elapsedSeconds / 2, elapsedSeconds * 2);
  }

  private WorkProgress getProgress(Kind kind) {
    List<TaskStatus> tasks =
        cluster.callNode(fixture.first, node -> node.getAdmin().getClusterStatus()).tasks();
    assertThat(tasks).extracting(TaskStatus::kind).containsExactly(kind);
    return tasks.get(0).progress();
  }

  private List<TaskStatus> listTasks() {
    return cluster.callNode(fixture.first, node -> node.getAdmin().getRepairStatus()).tasks();
  }
}
