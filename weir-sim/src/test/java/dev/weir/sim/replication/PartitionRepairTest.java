package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.pull.PullResult;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a partition's pulls. The third node pulls, and the exchange is disabled. */
class PartitionRepairTest {
  private static final PullOptions RECOVERY = PullOptions.of(WorkClass.CATCH_UP);
  private static final PullOptions ROUTINE = PullOptions.of(WorkClass.COMPARISON);
  private static final int KEY_COUNT = 10_000;

  /** What a pull can have requested: 2 pages of 2,048 keys in each of 4 streams. */
  private static final int IN_FLIGHT_KEY_COUNT = 16_384;

  private static final int LARGE_KEY_COUNT = 4 * IN_FLIGHT_KEY_COUNT;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private RepairFixture fixture;
  private SimulatedCluster cluster;

  private void startCluster(int partitionCount) {
    startCluster(partitionCount, KEY_COUNT);
  }

  private void startCluster(int partitionCount, int keyCount) {
    fixture = new RepairFixture(RepairFixture.configureThreeNodes().partitionCount(partitionCount));
    cluster = fixture.cluster;
    // The watermark's first syncs are then over.
    fixture.waitUntil(
        () -> getStatus(fixture.third).oldestWatermarkMillis() > 0, Duration.ofMinutes(2));
    fixture.disableExchange();
    for (int first = 0; first < keyCount; first += KEY_COUNT) {
      fixture.storeKeys(
          "key" + first + ":",
          Math.min(KEY_COUNT, keyCount - first),
          fixture.first,
          fixture.second);
    }
  }

  @Test
  void spreadsPartitionsOverSourcesAndListsEachOnce() {
    startCluster(16);

    syncFromBothSources(TIMEOUT);

    assertThat(getStatus(fixture.third).keysScanned()).isEqualTo(KEY_COUNT);
    assertThat(countSentKeys(fixture.first)).isBetween(3_000L, 7_000L);
  }

  @Test
  void doesNotBlameSourcesForSlowLocalDisk() {
    startCluster(16);
    fixture.third.getDisk().setSyncLatency(Duration.ofSeconds(2));

    syncFromBothSources(Duration.ofSeconds(100));

    assertThat(getStatus(fixture.third).keysScanned()).isEqualTo(KEY_COUNT);
  }

  /** {@code timeout} covers all 32 syncs. */
  private void syncFromBothSources(Duration timeout) {
    List<CompletableFuture<PullResult>> goals = new ArrayList<>();
    for (int partitionIndex = 0; partitionIndex < 16; partitionIndex++) {
      goals.add(addGoal(partitionIndex, fixture.first, RECOVERY));
      goals.add(addGoal(partitionIndex, fixture.second, RECOVERY));
    }

    cluster.runUntil(() -> goals.stream().allMatch(CompletableFuture::isDone), timeout);
    goals.forEach(CompletableFuture::join);
  }

  /** The peer stays usable, because only its scans are slow. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 60_000})
  void takesOnlyTheDifferenceFromSlowSource(long scanDelayMs) {
    startCluster(1, LARGE_KEY_COUNT);
    cluster
        .getNetwork()
        .delayFrames(fixture.third.getId(), RepairFixture.FETCH_MESSAGE_ID, scanDelayMs);
    var slow = addGoal(0, fixture.first, RECOVERY);
    fixture.runSeconds(0.1);
    cluster.getNetwork().delayFrames(fixture.third.getId(), RepairFixture.FETCH_MESSAGE_ID, 0);
    var fast = addGoal(0, fixture.second, RECOVERY);

    fixture.runSeconds(5);

    assertThat(fast).isCompleted();
    assertThat(slow).isCompleted();
    assertThat(countSentKeys(fixture.first)).isLessThanOrEqualTo(IN_FLIGHT_KEY_COUNT / 2);
    assertThat(getStatus(fixture.third).keysScanned())
        .isLessThanOrEqualTo(LARGE_KEY_COUNT + IN_FLIGHT_KEY_COUNT / 2);
  }

  @Test
  void satisfiesOnlyGoalsThatWereStatedBeforeTheSyncBegan() {
    startCluster(1);
    var earlier = addGoal(0, fixture.first, ROUTINE);
    var running = addGoal(0, fixture.first, RECOVERY);
    var wider = addGoal(0, fixture.first, ROUTINE.withLeafComparison());
    var laterEpoch = addGoal(0, fixture.first, ROUTINE.withMinPlacementEpoch(1_000));
    cluster.runUntil(() -> getStatus(fixture.third).keysRepaired() > 0, TIMEOUT);
    var later = addGoal(0, fixture.first, RECOVERY);

    long startNanos = waitForResult(running).startNanos();

    assertThat(waitForResult(earlier).startNanos()).isEqualTo(startNanos);
    assertThat(waitForResult(later).startNanos()).isGreaterThan(startNanos);
    assertThat(waitForResult(wider).startNanos()).isGreaterThan(startNanos);
    assertThat(laterEpoch).isCompletedExceptionally();
  }

  @Test
  void pendingRoutinePullGivesItsPartitionNoPrecedenceInRecovery() {
    startCluster(16);
    cluster.getNetwork().delayFrames(fixture.third.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 300);
    addGoal(15, fixture.second, ROUTINE.withLeafComparison());
    fixture.runSeconds(0.1);

    List<CompletableFuture<PullResult>> goals = new ArrayList<>();
    for (int partitionIndex = 0; partitionIndex < 16; partitionIndex++) {
      goals.add(addGoal(partitionIndex, fixture.first, RECOVERY));
    }

    assertThat(goals.stream().map(goal -> waitForResult(goal).startNanos())).isSorted();
  }

  @Test
  void suspendsRoutinePullDuringRecovery() {
    startCluster(1, LARGE_KEY_COUNT);
    var routine = addGoal(0, fixture.first, ROUTINE.withLeafComparison());
    cluster.runUntil(() -> getStatus(fixture.third).keysRepaired() > 0, TIMEOUT);
    cluster
        .getNetwork()
        .delayFrames(fixture.third.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 1_000);

    waitForResult(addGoal(0, fixture.second, RECOVERY));

    assertThat(routine).isNotDone();
    waitForResult(routine);
    assertThat(countSentKeys(fixture.first))
        .as("the pages in flight at the suspension, and the first ones after it")
        .isLessThanOrEqualTo(2 * IN_FLIGHT_KEY_COUNT);
  }

  private CompletableFuture<PullResult> addGoal(
      int partitionIndex, SimulatedHost source, PullOptions options) {
    return fixture
        .third
        .getNode()
        .getRepair()
        .getPuller()
        .syncFrom(partitionIndex, source.getId(), options);
  }

  private PullResult waitForResult(CompletableFuture<PullResult> goal) {
    cluster.runUntil(goal::isDone, TIMEOUT);
    return goal.join();
  }

  private static long countSentKeys(SimulatedHost host) {
    return getStatus(host).bytesSent() / "writer:1".length();
  }
}
