package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.createWrite;
import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.version.KeyState;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeTest {
  private final RepairFixture fixture = new RepairFixture(RepairFixture.configureThreeNodes());
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedHost first = fixture.first;
  private final SimulatedHost second = fixture.second;
  private final SimulatedHost third = fixture.third;

  @Test
  void fetchesEachMissingKeyFromOnePeerOnly() {
    fixture.storeKeys("key", 3_000, first, second);

    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(6));
    fixture.runSeconds(10);
    assertThat(fixture.sumStatus(RepairStatus::keysRepaired)).isEqualTo(3_000);
    assertThat(fixture.sumStatus(RepairStatus::divergentBucketCount)).isZero();
  }

  @Test
  void listsBacklogAtOnePeerOnlyWhileItsKeysAreOverwritten() {
    fixture.waitUntil(() -> getStatus(third).oldestWatermarkMillis() > 0, Duration.ofSeconds(60));
    fixture.storeKeys("key", 10_000, first, second);
    var random = new SplittableRandom(1);
    var sequence = new AtomicLong(1);
    fixture.repeatTask(
        1,
        () ->
            fixture.storeState(
                "key" + random.nextInt(10_000),
                createWrite("writer", sequence.incrementAndGet(), fixture.getNowMs()),
                first,
                second,
                third));
    fixture.runSeconds(15);

    assertThat(getStatus(third).divergentBucketCount()).isZero();
    assertThat(getStatus(third).keysRepaired()).isGreaterThan(5_000);
    assertThat(getStatus(third).keysScanned()).isLessThan(getStatus(third).keysRepaired() * 6 / 5);
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -30_000, 3_600_000})
  void repairsLateAndFutureDatedWrite(long offsetMs) {
    fixture.storeKeys("key", 100, first, second, third);
    fixture.runSeconds(5);
    fixture.storeState("skewed", createWrite("writer", 1, fixture.getNowMs() + offsetMs), first);

    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(6));
    assertThat(fixture.getValues(third, "skewed")).containsExactly("writer:1");
  }

  @Test
  void listsOnlyTheBucketOfOneMissingKey() {
    fixture.storeKeys("key", 10_000, first, second, third);
    fixture.runSeconds(5);
    fixture.storeState(
        "lost", createWrite("writer", 1, fixture.getNowMs() - 50_000), first, second);

    cluster.waitUntilConverged();
    fixture.runSeconds(10);
    assertThat(fixture.sumStatus(RepairStatus::keysScanned)).isBetween(1L, 120L);
  }

  @Test
  void listsNothingUnderConstantOverwritesWithUnequalDelays() {
    var random = new SplittableRandom(1);
    var sequence = new AtomicLong();
    fixture.repeatTask(
        2,
        () -> {
          String key = "vehicle" + random.nextInt(2_000);
          KeyState write = createWrite("writer", sequence.incrementAndGet(), fixture.getNowMs());
          fixture.storeState(key, write, first, second);
          cluster.getSimulator().scheduleMillis(200, () -> fixture.storeState(key, write, third));
        });
    // The watermark's first sync lists the hot buckets once. Its next is due after 150 s.
    waitForWatermarkStep();
    // That sync can skip versions in flight. Their buckets are pulled after 8 rounds, plus up to 12
    // in which overwrites explain the difference.
    fixture.runSeconds(10);
    long earlyKeyCount = fixture.sumStatus(RepairStatus::keysScanned);
    fixture.runSeconds(12);
    long initialKeyCount = fixture.sumStatus(RepairStatus::keysScanned);
    // Those late pulls list fewer keys than one replica holds.
    assertThat(initialKeyCount - earlyKeyCount).isLessThan(2_000);
    long initialBytes = cluster.getNetwork().getSentBytes(TrafficClass.BACKGROUND);
    fixture.runSeconds(30);

    assertThat(fixture.sumStatus(RepairStatus::keysScanned)).isEqualTo(initialKeyCount);
    assertThat(cluster.getNetwork().getSentBytes(TrafficClass.BACKGROUND) - initialBytes)
        .isLessThan(30 * 3 * 1_000);
  }

  @Test
  void removesReplacedSiblingOfKeyThatIsConstantlyOverwritten() {
    KeyState sibling = createWrite("other", 1, fixture.getNowMs() - 60_000);
    fixture.storeState("hot", sibling, first, second, third);
    fixture.runSeconds(3);
    KeyState resolution = createWrite("writer", 1, fixture.getNowMs(), sibling.vector());
    fixture.storeState("hot", resolution, first, second);
    var sequence = new AtomicLong(1);
    fixture.repeatTask(
        50,
        () ->
            fixture.storeState(
                "hot",
                createWrite("writer", sequence.incrementAndGet(), fixture.getNowMs()),
                first,
                second,
                third));

    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(10));
    assertThat(fixture.getValues(third, "hot")).containsExactly("writer:" + sequence.get());
  }

  @Test
  void listsPartialBucketsOfPeerThatIsBehindLateAndOnlyOnce() {
    waitForWatermarkStep();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, id) -> id != RepairFixture.FETCH_MESSAGE_ID);
    fixture.storeKeys("shared", 1_000, first, second, third);
    fixture.storeKeys("missing", 1_000, first, second);
    fixture.runSeconds(20);
    assertThat(getStatus(first).keysScanned() + getStatus(second).keysScanned()).isZero();

    fixture.runSeconds(70);
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
    fixture.runSeconds(15);

    assertThat(getStatus(first).keysScanned()).isEqualTo(1_000);
    assertThat(getStatus(second).keysScanned()).isEqualTo(1_000);
  }

  @Test
  void exchangesLittleWithNodeThatIsBeingRefilled() {
    waitForWatermarkStep();
    for (int i = 0; i < 1_000; i++) {
      fixture.storeState(
          "key" + i, createWrite("writer", 1, fixture.getNowMs() + 500L * i), first, second);
    }
    KeyState write = createWrite("writer", 1, fixture.getNowMs());
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                (id != RepairFixture.SCAN_MESSAGE_ID && id != RepairFixture.FETCH_MESSAGE_ID)
                    || !sender.equals(third.getId()));
    third.crash();
    third.replaceDisk(new DiskImage());
    third.start();
    fixture.runSeconds(5);
    for (int i = 0; i < 1_000; i++) {
      fixture.storeState(
          "live" + i,
          createWrite("writer", 1, fixture.getNowMs() + 500L * i),
          first,
          second,
          third);
    }
    fixture.storeState("shared", write, third);
    fixture.storeState("shared", createWrite("writer", 2, fixture.getNowMs()), first, second);
    long startBytes = cluster.getNetwork().getSentBytes(TrafficClass.BACKGROUND);
    fixture.runSeconds(30);

    assertThat(cluster.getNetwork().getSentBytes(TrafficClass.BACKGROUND) - startBytes)
        .isLessThan(500_000);
    assertThat(getStatus(first).keysScanned() + getStatus(second).keysScanned()).isZero();
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();
  }

  @Test
  void doesNotRepeatBacklogOfBucketsWhileItsPullIsPending() {
    waitForWatermarkStep();
    fixture.runSeconds(100); // The keys are then stamped above the watermark.
    cluster.getNetwork().delayFrames(third.getId(), RepairFixture.DESCRIBE_MESSAGE_ID, 9_000);
    fixture.storeKeys("key", 10_000, first, second);
    fixture.runSeconds(6);
    long initialBytes = cluster.getNetwork().getSentBytes(TrafficClass.BACKGROUND);

    fixture.runSeconds(4);

    // One repetition of the 400 buckets takes over 10,000 bytes.
    assertThat(cluster.getNetwork().getSentBytes(TrafficClass.BACKGROUND) - initialBytes)
        .isLessThan(10_000);
    cluster.waitUntilConverged();
  }

  @Test
  void repairsFromOnePeerWhileTheOtherIsStalled() {
    fixture.storeKeys("key", 500, first, second);
    second.getDisk().setCondition(SimulatedDisk.Condition.STALLED);

    fixture.waitUntil(() -> getStatus(third).keysRepaired() == 500, Duration.ofSeconds(6));
  }

  @Test
  void sendsLittleToFullDiskAndConvergesAfterwards() {
    third.getDisk().setCondition(SimulatedDisk.Condition.FULL);
    fixture.storeKeys("key", 3_000, first, second);
    fixture.runSeconds(23);

    // A page from each of 2 peers for each of 2 partitions in every round is 20,000 values.
    assertThat(fixture.sumStatus(RepairStatus::bytesSent) / "writer:1".length())
        .isBetween(1L, 10_000L);
    third.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void replicaWithLowDiskReceivesTheWritesThatItMissed() {
    third.getDisk().setSpace(SimulatedDisk.Space.LOW);
    fixture.storeKeys("key", 100, first, second);

    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void fullReplicaAppliesTheDeletesThatFollowRefusedValues() {
    fixture.storeKeys("old", 100, first, second, third);
    third.getDisk().setSpace(SimulatedDisk.Space.EXHAUSTED);
    for (int i = 0; i < 8; i++) {
      fixture.storeKeys("new" + i + "-", 1_000, first, second);
      fixture.runSeconds(10);
    }
    for (int i = 0; i < 100; i++) {
      fixture.storeExpiringDelete("old" + i, 2, List.of(first, second));
    }

    fixture.runSeconds(30);

    for (int i = 0; i < 100; i++) {
      assertThat(fixture.getValues(third, "old" + i)).isEmpty();
    }
    assertThat(fixture.getValues(third, "new0-0")).isEmpty();
    third.getDisk().setSpace(SimulatedDisk.Space.AMPLE);
    cluster.waitUntilConverged();
  }

  @Test
  void resumesAfterTheSourceRestarts() {
    fixture.storeKeys("before", 500, first, second, third);
    fixture.runSeconds(3);
    first.crash();
    first.start();
    fixture.waitUntilCaughtUp();
    fixture.storeKeys("after", 10, first);

    assertThat(cluster.waitUntilConverged()).isLessThan(Duration.ofSeconds(6));
  }

  /** The next step of the watermark, which also lists differences, is then 150 s away. */
  private void waitForWatermarkStep() {
    long startMs = fixture.getNowMs();
    fixture.waitUntil(
        () -> getStatus(first).oldestWatermarkMillis() > startMs, Duration.ofMinutes(5));
  }
}
