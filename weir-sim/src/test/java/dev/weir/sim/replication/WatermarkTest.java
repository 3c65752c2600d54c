package dev.weir.sim.replication;

import static dev.weir.sim.RepairFixture.createWrite;
import static dev.weir.sim.RepairFixture.getStatus;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.version.Key;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.version.SingleKeyScenario;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WatermarkTest extends SingleKeyScenario {
  private final SimulatedHost fallback = fallbacks.get(0);

  /** 12 nodes give the horizon's aggregation tree three levels. */
  WatermarkTest() {
    super(12);
  }

  @Test
  void followsRealTimeDespiteFastWallClocks() {
    fixture.runSeconds(1);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(HOUR_MS));
    fixture.runSeconds(30);

    for (SimulatedHost replica : replicas) {
      assertThat(fixture.getNowMs() - fixture.getWatermarkMs(replica, KEY))
          .isBetween(2 * ClusterMonotonicClock.FLOOR_LAG_MS, 20_000L);
      assertThat(getStatus(replica).watermarkLagMillis())
          .isBetween(2 * ClusterMonotonicClock.FLOOR_LAG_MS, 20_000L);
    }
    assertThat(fixture.getWatermarkMs(fallback, KEY)).isZero();
  }

  @Test
  void stopsWhileAnyMemberIsDown() {
    fixture.runSeconds(20);
    long crashMs = fixture.getNowMs();
    fallback.crash();
    fixture.runSeconds(30);

    assertThat(fixture.getWatermarkMs(second, KEY)).isLessThan(crashMs);
    assertThat(getStatus(second).watermarkLagMillis()).isGreaterThan(30_000);
    fallback.start();
    waitUntilWatermarkPassesNow();
  }

  @Test
  void stopsWhileAnyMemberCannotSaveItsFloors() {
    fixture.runSeconds(5);
    long stallMs = fixture.getNowMs();
    fallback.getDisk().setStalledBlobPrefix("stamp-clock");
    fixture.runSeconds(30);

    assertThat(getStamps(second).getState().horizonMs()).isBetween(1L, stallMs);
  }

  @Test
  void waitsForAnUndeliveredHint() {
    assertWatermarkWaitsForWrite(RepairFixture.HINT_OFFER_MESSAGE_ID, fallback);
  }

  @Test
  void waitsForReplicaThatLacksWrite() {
    assertWatermarkWaitsForWrite(RepairFixture.FETCH_MESSAGE_ID, second);
  }

  @Test
  void waitsForHintThatIsOverwrittenBeforeItsDelivery() {
    dropMessages(RepairFixture.HINT_OFFER_MESSAGE_ID);
    long startMs = fixture.getNowMs();
    overwriteHintContinuously();
    fixture.runSeconds(30);

    assertThat(fixture.getWatermarkMs(second, KEY)).isLessThanOrEqualTo(startMs);
  }

  @Test
  void advancesWhileHintsArriveContinuously() {
    overwriteHintContinuously();
    fixture.runSeconds(1);
    long startMs = fixture.getNowMs();
    fixture.waitUntil(() -> fixture.getWatermarkMs(second, KEY) > startMs, Duration.ofMinutes(2));

    assertThat(fallback.getNode().getHandoff().getStatus().removedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12, 25})
  void hintThatCrashRestoresDoesNotOutliveItsDelete(int crashDelaySeconds) {
    fallback.getStore().pauseMaintenance();
    fixture.storeExpiringDelete(KEY, 2, replicas);
    fixture.runSeconds(3);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), fallback);
    fixture.runSeconds(crashDelaySeconds);
    assertThat(getState(fallback).isEmpty()).isTrue();
    fallback.crash();
    fixture.runSeconds(12);
    fallback.start();

    assertThat(fixture.getValues(fallback, KEY)).containsExactly("writer:1");
    assertReplicasHold();
  }

  @Test
  void delayedHintOfRetriedWriteDoesNotOutliveItsDelete() {
    dropMessages(RepairFixture.HINT_OFFER_MESSAGE_ID);
    fixture.storeExpiringDelete(KEY, 2, replicas);
    fixture.runSeconds(3);
    fixture.storeState(KEY, createWrite("writer", 1, fixture.getNowMs()), fallback);
    fixture.runSeconds(30);
    cluster.getNetwork().heal();

    assertReplicasHold();
  }

  @Test
  void emptyAndCorruptedDisksRecoverDataBelowTheWatermark() {
    putSequence(first, 1, 0).getResult();
    waitUntilWatermarkPassesNow();
    first.replaceDisk(new DiskImage());
    first.start();
    second.getStore().corruptKey(fixture.getPartitionIndex(KEY), Key.of(KEY));
    fixture.waitUntilCaughtUp();

    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("writer:1");
    }
    replicas.forEach(
        host -> host.getNode().getRepair().getCatchUp().getLossRecords().acknowledgeLosses());
    waitUntilWatermarkPassesNow();
  }

  @Test
  void ordinaryRestartListsNoDataBelowTheWatermark() {
    fixture.storeKeys("{" + KEY + "}", 500, first, second, third);
    fixture.runSeconds(1);
    waitUntilWatermarkPassesNow();
    first.cutPower();
    fixture.storeKeys("{" + KEY + "}new", 1, second, third);
    fixture.runSeconds(10);
    first.start();
    fixture.waitUntilCaughtUp();

    assertThat(getStatus(first).keysScanned()).isEqualTo(1);
  }

  /** The replicas confirm too slowly for any state of the hint to be removed. */
  private void overwriteHintContinuously() {
    replicas.forEach(host -> host.getDisk().setSyncLatency(Duration.ofMillis(50)));
    fixture.repeatTask(
        10,
        () ->
            fixture.storeState(
                KEY, createWrite("writer", fixture.getNowMs(), fixture.getNowMs()), fallback));
  }

  private void assertWatermarkWaitsForWrite(int droppedMessageId, SimulatedHost holder) {
    dropMessages(droppedMessageId);
    long horizonMs = fixture.getNowMs();
    fixture.storeState(KEY, createWrite("writer", 1, horizonMs), holder);
    fixture.runSeconds(30);

    for (SimulatedHost replica : replicas) {
      assertThat(fixture.getWatermarkMs(replica, KEY)).isLessThanOrEqualTo(horizonMs);
    }
    cluster.getNetwork().heal();
    fixture.waitUntilWatermarkPasses(KEY, horizonMs);
    for (SimulatedHost replica : replicas) {
      assertThat(cluster.getDurableValues(replica, KEY)).containsExactly("writer:1");
    }
  }
}
