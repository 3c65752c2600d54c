package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.RepairStatus;
import dev.weir.core.replication.pull.PullOptions;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node lacks more history than a few pages hold. */
public class RunPullTest {
  static final int KEY_COUNT = 1_500;
  private static final long TTL_MS = 3_600_000;

  private int pageCount;

  private static SimulatedCluster.Builder configureCluster() {
    return RepairFixture.configureThreeNodes()
        .partitionCount(1)
        .setting("tombstone.grace_ms", Long.toString(RepairFixture.GRACE_MS));
  }

  private static KeyState createReport(long stampMs) {
    Dot dot = RepairFixture.createWrite("vehicle", 1, stampMs).versions().get(0).dot();
    return KeyState.ofWrite(
        Version.ofValue(dot, stampMs, stampMs + TTL_MS, "report".getBytes(StandardCharsets.UTF_8)),
        VersionVector.EMPTY);
  }

  private static void syncFromFirst(RepairFixture fixture) {
    fixture.cluster.callNode(
        fixture.third,
        node ->
            node.getRepair()
                .getPuller()
                .syncFrom(0, fixture.first.getId(), PullOptions.of(WorkClass.CATCH_UP)));
  }

  public static void storeHistory(RepairFixture fixture, SimulatedHost... hosts) {
    for (int i = 0; i < KEY_COUNT; i++) {
      fixture.storeState("report" + i, createReport(fixture.getNowMs() - i), hosts);
    }
    fixture.runSeconds(0.1);
  }

  @Test
  void listsNoPulledRunAgain() {
    var fixture = new RepairFixture(configureCluster());
    fixture.disableExchange();
    storeHistory(fixture, fixture.first);
    fixture
        .cluster
        .getNetwork()
        .setFrameListener(frame -> pageCount += frame[0] == RepairFixture.FETCH_MESSAGE_ID ? 1 : 0);

    syncFromFirst(fixture);

    assertThat(pageCount).isPositive();
    assertThat(RepairFixture.getStatus(fixture.third).keysRepaired()).isEqualTo(KEY_COUNT);
    assertThat(RepairFixture.getStatus(fixture.third).keysScanned()).isLessThan(KEY_COUNT * 3 / 2);
  }

  /** The keys without a TTL share the buckets of the history. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsOnlyTheHistoryOfBucketsInWhichItDiffers(boolean lacksReport) {
    var fixture = new RepairFixture(configureCluster());
    fixture.disableExchange();
    long nowMs = fixture.getNowMs();
    storeHistory(fixture, fixture.first, fixture.third);
    int latestCount = KEY_COUNT / 100;
    for (int i = 0; i < latestCount; i++) {
      KeyState latest = RepairFixture.createWrite("vehicle", 1, nowMs - 100L * i);
      fixture.storeState("latest" + i, latest, fixture.first);
    }
    if (lacksReport) {
      fixture.storeState("late", createReport(nowMs), fixture.first);
    }
    fixture.runSeconds(0.1);

    syncFromFirst(fixture);

    RepairStatus status = RepairFixture.getStatus(fixture.third);
    int missingCount = latestCount + (lacksReport ? 1 : 0);
    long listedReportCount = lacksReport ? nowMs % HashTree.BUCKET_WIDTH_MS + 1 : 0;
    assertThat(status.keysRepaired()).isEqualTo(missingCount);
    assertThat(status.keysScanned()).isEqualTo(missingCount + listedReportCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void oneSyncGetsEveryKeyAlthoughRunsAreMergedMeanwhile(long seed) {
    var fixture = new RepairFixture(configureCluster().seed(seed));
    fixture.disableExchange();
    storeHistory(fixture, fixture.first);
    fixture
        .cluster
        .getHosts()
        .forEach(host -> host.getDisk().enableAnomaly(SimulatedDisk.Anomaly.RUN_FAULT));

    syncFromFirst(fixture);

    assertThat(fixture.third.getStore().getKeyCount(0)).isEqualTo(KEY_COUNT);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 12));
  }

  /**
   * Keys leave their runs, runs are merged, requests are lost and nodes restart during the pull.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void copyCountsOnlyWithEveryKey(long seed) {
    var fixture = new RepairFixture(configureCluster().seed(seed));
    fixture
        .cluster
        .getHosts()
        .forEach(host -> host.getDisk().enableAnomaly(SimulatedDisk.Anomaly.RUN_FAULT));
    var random = new SplittableRandom(seed);
    SimulatedHost puller = fixture.third;
    if (seed % 2 == 0) {
      storeHistory(fixture, fixture.first, fixture.second, puller);
      fixture.waitUntilWatermarkPasses("report0", fixture.getNowMs());
      puller.replaceDisk(new DiskImage());
    } else {
      puller.cutPower();
      storeHistory(fixture, fixture.first, fixture.second);
    }
    fixture
        .cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) -> {
              if (id != RepairFixture.FETCH_MESSAGE_ID) {
                return id != RepairFixture.SUMMARIZE_MESSAGE_ID;
              }
              pageCount++;
              fixture.cluster.getSimulator().scheduleMillis(0, () -> disturbPull(fixture, random));
              return random.nextInt(30) != 0;
            });

    puller.start();
    fixture.waitUntil(() -> fixture.isCaughtUp(puller, "report0"), Duration.ofMinutes(2));

    assertThat(pageCount).isPositive();
    for (int i = 0; i < KEY_COUNT; i++) {
      assertThat(fixture.cluster.getDurableValues(puller, "report" + i))
          .as("report%d", i)
          .contains("report");
    }
  }

  private static void disturbPull(RepairFixture fixture, SplittableRandom random) {
    fixture.storeState(
        "report" + random.nextInt(KEY_COUNT),
        RepairFixture.createWrite("sibling", 1, fixture.getNowMs()),
        fixture.first,
        fixture.second);
    if (random.nextInt(20) == 0) {
      SimulatedHost host = fixture.cluster.getHost(random.nextInt(3));
      host.crash();
      host.start();
    }
  }
}
