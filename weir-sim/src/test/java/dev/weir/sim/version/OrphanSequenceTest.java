package dev.weir.sim.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A disk returns with the only copy of sequence 50, which was never acknowledged. It replaces the
 * lower sequences that were written within its period, and no others.
 */
class OrphanSequenceTest extends SingleKeyScenario {
  enum Orphan {
    VALUE,
    DELETE,
    /** Sequence 60 has replaced the value on the old disk, and has expired. */
    SUPERSEDED
  }

  OrphanSequenceTest() {
    super(5);
  }

  @ParameterizedTest
  @CsvSource({
    "true, VALUE",
    "true, DELETE",
    "true, SUPERSEDED",
    "false, VALUE",
    "false, DELETE",
    "false, SUPERSEDED"
  })
  void orphanWithoutATtlReplacesARestartAndRefusesItsSuccessor(boolean isReplica, Orphan orphan) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, orphan);
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);

    restoreDisk(restored, oldImage);

    assertReplicasHold(orphan == Orphan.VALUE ? new String[] {"writer:50"} : new String[0]);
    assertThat(replicas).map(this::getState).containsOnly(getState(second));
    assertThat(putSequence(second, 2, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(putSequence(second, 61, 0).getResult()).isEqualTo(WriteOutcome.OK);
    assertReplicasHold("writer:61");
  }

  @ParameterizedTest
  @CsvSource({"true, VALUE", "true, DELETE", "false, VALUE", "false, DELETE"})
  void restartWithAHigherEpochSurvivesTheOrphan(boolean isReplica, Orphan orphan) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, orphan);
    var request =
        new WriteRequest(
            Key.of(KEY),
            "restart".getBytes(UTF_8),
            "writer".getBytes(UTF_8),
            /* epoch= */ 1,
            /* sequence= */ 1,
            null,
            0);
    cluster.waitForResponse(cluster.submitWrite(second, request)).getResult();

    restoreDisk(restored, oldImage);

    assertEveryReadContains("restart");
    assertReplicasHold("restart");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartAfterThePeriodOfTheOrphanSurvivesIt(boolean isReplica) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE, /* ttlSeconds= */ 2);
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);

    restoreDisk(restored, oldImage);

    assertEveryReadContains("writer:1");
    assertReplicasHold("writer:1");
    assertThat(putSequence(second, 2, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @ParameterizedTest
  @EnumSource
  void everyReadPathJoinsTheOrphanOfOneReplica(ReadPath path) {
    DiskImage oldImage = createOrphan(fallbacks.get(0), Orphan.VALUE);
    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    dropMessages(RepairFixture.FETCH_MESSAGE_ID, RepairFixture.HINT_OFFER_MESSAGE_ID);
    fixture.storeState(KEY, oldImage.getState(fixture.getPartitionIndex(KEY), Key.of(KEY)), first);
    third.crash();

    assertThat(readValues(path, List.of(first, second))).containsExactly("writer:50");
  }

  /** After 90 s the orphan has expired and is collected. */
  @ParameterizedTest
  @CsvSource({"0, 0", "600, 0", "60, 90"})
  void hintedContextOfTheRestartLeavesNoSiblingButTheOrphan(
      long orphanTtlSeconds, int waitSeconds) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE, orphanTtlSeconds);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    restoreDisk(restored, oldImage);
    cluster.waitUntilConverged();
    fixture.runSeconds(waitSeconds);
    separateFallbacks();

    assertThat(writeKey(restored, null, 0, "merged", context, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();

    assertReplicasHold(
        waitSeconds == 0 ? new String[] {"merged", "writer:50"} : new String[] {"merged"});
  }

  /** The third replica gets the orphan before the delete. */
  @ParameterizedTest
  @ValueSource(longs = {0, 600})
  void orphanRevivesNoRestartWhoseDeleteOneReplicaMissed(long orphanTtlSeconds) {
    SimulatedHost restored = fallbacks.get(0);
    DiskImage oldImage = createOrphan(restored, Orphan.VALUE, orphanTtlSeconds);
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    separateHosts(List.of(third, restored));
    assertThat(writeKey(second, null, 0, null, context, 0).getResult()).isEqualTo(WriteOutcome.OK);
    restoreDisk(restored, oldImage);
    fixture.waitUntil(() -> fixture.getValues(third, KEY).contains("writer:50"), TIMEOUT);

    cluster.getNetwork().heal();

    assertReplicasHold("writer:50");
  }

  private void assertEveryReadContains(String expectedValue) {
    for (int i = 0; i < 200; i++) {
      fixture.runSeconds(0.05);
      assertThat(cluster.readValues(replicas.get(1 + i % 2), KEY)).containsOnlyOnce(expectedValue);
    }
  }

  private static void restoreDisk(SimulatedHost host, DiskImage image) {
    host.replaceDisk(image);
    host.start();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orphanReplacesTheSequenceThatPrecededIt(boolean isReplica) {
    SimulatedHost restored = isReplica ? first : fallbacks.get(0);
    putSequence(second, 49, 0).getResult();
    DiskImage oldImage = unmountOrphan(restored, Orphan.VALUE, /* ttlSeconds= */ 0);
    waitUntilWatermarkPassesNow();

    restored.replaceDisk(oldImage);
    restored.start();

    assertReplicasHold("writer:50");
  }

  /** Returns the old disk, once the key has forgotten sequence 100. */
  private DiskImage createOrphan(SimulatedHost host, Orphan orphan) {
    return createOrphan(host, orphan, /* ttlSeconds= */ 0);
  }

  private DiskImage createOrphan(SimulatedHost host, Orphan orphan, long ttlSeconds) {
    DiskImage oldImage = unmountOrphan(host, orphan, ttlSeconds);
    putSequence(second, 100, 1).getResult();
    fixture.runSeconds(1);
    waitUntilCollected(replicas);
    return oldImage;
  }

  private DiskImage unmountOrphan(SimulatedHost host, Orphan orphan, long ttlSeconds) {
    waitUntilWatermarkPassesNow();
    cluster.isolateHost(host);
    String value = orphan == Orphan.DELETE ? null : "writer:50";
    assertThat(writeKey(host, "writer", 50, value, null, ttlSeconds).getErrorCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    if (ttlSeconds != 0) {
      storeExpiringOrphan(host, ttlSeconds);
    }
    if (orphan == Orphan.SUPERSEDED) {
      fixture.storeExpiringDelete(KEY, 60, List.of(host));
      fixture.runSeconds(0.1);
    }
    DiskImage oldImage = host.getDisk().getImage().copy();
    host.replaceDisk(new DiskImage());
    cluster.getNetwork().heal();
    host.start();
    return oldImage;
  }

  /** An isolated coordinator keeps no copy of a write with a TTL, unlike a replica that got it. */
  private void storeExpiringOrphan(SimulatedHost host, long ttlSeconds) {
    WriteTime time = getStamps(host).getWriteTime();
    var dot = new Dot(new Actor(true, "writer".getBytes(UTF_8)), 50, 0);
    Version value =
        Version.ofValue(
                dot, time.wallMs(), time.wallMs() + ttlSeconds * 1_000, "writer:50".getBytes(UTF_8))
            .withStamp(time.stampMs(), time.horizonMs());
    long boundMs = Bounds.computeBoundMs(value, time.stampMs(), RepairFixture.GRACE_MS);
    fixture.storeState(KEY, KeyState.ofDatedWrite(value, boundMs, VersionVector.EMPTY), host);
    fixture.runSeconds(0.1);
  }
}
