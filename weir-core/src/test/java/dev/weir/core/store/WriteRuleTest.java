package dev.weir.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyLimits;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import dev.weir.protocol.SupersededTerm;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WriteRuleTest {
  private static final long TIMESTAMP_MS = 1_000;
  private static final KeyLimits TINY_LIMITS = new KeyLimits(3, 4, 12);

  @Test
  void earlierSequenceIsSupersededAndNamesTheCurrentOne() {
    KeyState current = createWrite(1, 9);

    WriteRule.Decision decision =
        WriteRule.decideWrite(current, createWrite(1, 5), Origin.CLIENT, 0);

    assertThat(decision.result())
        .isEqualTo(ApplyResult.ofSuperseded(0, 9, SupersededTerm.PERMANENT));
    assertThat(decision.loggedDelta()).isNull();
  }

  @Test
  void refusalByADeleteEndsWhenAnEarlierAttemptCouldBeAboveItsBound() {
    KeyState current = createDelete(1, 9, TIMESTAMP_MS);
    long boundMs = current.getCollectionTimeMs();
    Version version = createDelete(1, 5, TIMESTAMP_MS).versions().get(0);

    assertThat(WriteRule.findRefusal(current, version.withStamp(boundMs, boundMs)))
        .isEqualTo(ApplyResult.ofSuperseded(0, 9, SupersededTerm.TEMPORARY));
    assertThat(WriteRule.findRefusal(current, version.withStamp(boundMs + 1, boundMs)))
        .isEqualTo(ApplyResult.ofSuperseded(0, 9, SupersededTerm.ENDING));
    assertThat(WriteRule.findRefusal(current, version.withStamp(boundMs + 1, boundMs + 1)))
        .isNull();
  }

  @Test
  void retryWithinAnEndedPeriodIsDurableIfALaterAttemptIsCurrent() {
    KeyState delete = createDelete(1, 9, TIMESTAMP_MS);
    long laterMs = delete.getCollectionTimeMs() + 1;
    Dot dot = createDelete(1, 1, laterMs).versions().get(0).dot();
    Version held = Version.ofValue(dot, laterMs, Version.NEVER_EXPIRES, new byte[1]);
    KeyState current = delete.merge(KeyState.ofWrite(held, VersionVector.EMPTY));
    KeyState retry = KeyState.ofWrite(held.withStamp(laterMs, laterMs - 1), VersionVector.EMPTY);

    assertThat(decideWrite(current, retry).result()).isEqualTo(ApplyResult.DURABLE);
    assertThat(decideWrite(current, retry).state()).isEqualTo(current);
  }

  @Test
  void duplicateIsDurableAndLogsNothing() {
    WriteRule.Decision decision =
        WriteRule.decideWrite(createWrite(1, 5), createWrite(1, 5), Origin.CLIENT, 0);

    assertThat(decision.result()).isEqualTo(ApplyResult.DURABLE);
    assertThat(decision.loggedDelta()).isNull();
  }

  @Test
  void siblingLimitAppliesOnlyToClientWritesThatAddASibling() {
    KeyState full = KeyState.EMPTY;
    for (int writer = 0; writer < Limits.MAX_SIBLING_COUNT; writer++) {
      full = full.merge(createWrite(writer, 1));
    }
    KeyState extra = createWrite(Limits.MAX_SIBLING_COUNT, 1);

    KeyState overfull = WriteRule.decideWrite(full, extra, Origin.REPAIR, 0).state();

    assertThat(WriteRule.decideWrite(full, extra, Origin.CLIENT, 0).result())
        .isEqualTo(ApplyResult.TOO_MANY_SIBLINGS);
    assertThat(overfull.versions()).hasSize(Limits.MAX_SIBLING_COUNT + 1);
    assertThat(WriteRule.decideWrite(overfull, createWrite(0, 2), Origin.CLIENT, 0).result())
        .isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void versionBelowTheWatermarkIsRefusedFromAClientAndMergedFromRepair() {
    KeyState write = createWrite(1, 1);

    assertThat(
            WriteRule.decideWrite(KeyState.EMPTY, write, Origin.CLIENT, TIMESTAMP_MS + 1).result())
        .isEqualTo(ApplyResult.FAILED);
    assertThat(
            WriteRule.decideWrite(KeyState.EMPTY, write, Origin.REPAIR, TIMESTAMP_MS + 1).state())
        .isEqualTo(write);
  }

  @Test
  void metadataLimitRefusesOnlyClientWritesThatAddEntriesAndEndsWithTheirBounds() {
    KeyState full = KeyState.EMPTY;
    for (int writer = 0; writer < Limits.MAX_METADATA_ENTRY_COUNT / 2; writer++) {
      full =
          WriteRule.decideWrite(full, createDelete(writer, 1, TIMESTAMP_MS), Origin.CLIENT, 0)
              .state();
    }
    KeyState extra = createDelete(-1, 1, TIMESTAMP_MS);
    long laterMs = full.getCollectionTimeMs() + 1;

    assertThat(full.countMetadataEntries()).isEqualTo(Limits.MAX_METADATA_ENTRY_COUNT);
    assertThat(WriteRule.decideWrite(full, extra, Origin.CLIENT, 0).result())
        .isEqualTo(ApplyResult.TOO_MUCH_METADATA);
    assertThat(WriteRule.decideWrite(full, extra, Origin.REPAIR, 0).loggedDelta()).isEqualTo(extra);
    assertThat(
            WriteRule.decideWrite(full, createDelete(0, 2, TIMESTAMP_MS), Origin.CLIENT, 0)
                .result())
        .isEqualTo(ApplyResult.DURABLE);
    KeyState later = createDelete(-1, 1, laterMs);
    assertThat(WriteRule.decideWrite(full, later, Origin.CLIENT, laterMs).state()).isEqualTo(later);
  }

  @Test
  void metadataLimitAdmitsAKnownWriterAndAContextUpToTheLimitForReplacingWrites() {
    KeyState full = createWrite(1, 1).merge(createWrite(2, 1));
    for (int writer = 0; writer < 4; writer++) {
      full = full.merge(createDelete(writer, 1, TIMESTAMP_MS));
    }
    Dot dot = createWrite(1, 2).versions().get(0).dot();

    assertThat(decideWithTinyLimits(full, createWrite(3, 1)).result())
        .isEqualTo(ApplyResult.TOO_MUCH_METADATA);
    for (Version version :
        List.of(
            Version.ofTombstone(dot, TIMESTAMP_MS),
            Version.ofValue(dot, TIMESTAMP_MS, TIMESTAMP_MS + 1, new byte[1]))) {
      assertThat(
              decideWithTinyLimits(full, KeyState.ofWrite(version, VersionVector.EMPTY)).result())
          .isEqualTo(ApplyResult.DURABLE);
    }
    for (int writer = 3; writer < 250; writer++) {
      Version version = createWrite(writer, 1).versions().get(0);
      full = decideWithTinyLimits(full, KeyState.ofWrite(version, full.vector())).state();
    }
    assertThat(full.vector().countWriterEntries()).isEqualTo(TINY_LIMITS.getMaxWriterEntryCount());
    Version delete = createDelete(-1, 1, TIMESTAMP_MS).versions().get(0);
    assertThat(decideWithTinyLimits(full, KeyState.ofWrite(delete, full.vector())).result())
        .isEqualTo(ApplyResult.DURABLE);
  }

  @ExpectedToFail("VE-59")
  @Test
  void expiredValuesDoNotCountTowardsTheMetadataLimit() {
    KeyState state = KeyState.EMPTY;
    for (int index = 0; index < TINY_LIMITS.maxEntryCount(); index++) {
      var dot = new Dot(new Actor(true, new byte[] {(byte) index, 1}), 1, 0);
      Version expired = Version.ofValue(dot, 0, 1, new byte[1]);
      state = state.merge(KeyState.ofWrite(expired, VersionVector.EMPTY));
    }
    state = state.merge(createWrite(1, 1));
    Version later = createWrite(2, 1).versions().get(0).withStamp(10_000, 10_000);

    assertThat(decideWithTinyLimits(state, KeyState.ofWrite(later, VersionVector.EMPTY)).result())
        .isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void markerLimitRefusesOnlyNewWritersAndForgetsNoWrite() {
    KeyState full = createStateAtMarkerLimit();
    long nowMs = 2 * TIMESTAMP_MS + 1_000;
    Dot knownDot = createWrite(0, 2).versions().get(0).dot();
    Version expiring = Version.ofValue(knownDot, nowMs, nowMs + 1_000, new byte[1]);

    assertThat(
            decideWithTinyLimits(
                    full, createWrite(0, 1).mapVersions(it -> it.withStamp(nowMs, nowMs)))
                .result()
                .status())
        .isEqualTo(ApplyResult.Status.SUPERSEDED);
    assertThat(decideWithCurrentContext(full, createWrite(255, 1), nowMs).result())
        .isEqualTo(ApplyResult.TOO_MUCH_METADATA);
    for (KeyState write :
        List.of(KeyState.ofWrite(expiring, VersionVector.EMPTY), createWriteOfNewActor(1))) {
      assertThat(decideWithTinyLimits(full, write).result()).isEqualTo(ApplyResult.DURABLE);
    }
  }

  @Test
  @ExpectedToFail("VE-10: a key with 16,384 permanent markers refuses every new writer")
  void keyAtTheMarkerLimitAcceptsANewWriterWithItsCurrentContext() {
    KeyState full = createStateAtMarkerLimit();

    assertThat(
            decideWithCurrentContext(full, createWrite(255, 1), 2 * TIMESTAMP_MS + 1_000).result())
        .isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void noLimitRefusesTheCurrentContextWithoutAWriterAtAConstantWatermark() {
    KeyState state = KeyState.EMPTY;
    for (int index = 0; index < 3 * TINY_LIMITS.getMaxWriterEntryCount(); index++) {
      WriteRule.Decision decision =
          decideWithCurrentContext(state, createWriteOfNewActor(index), TIMESTAMP_MS);
      assertThat(decision.result()).isEqualTo(ApplyResult.DURABLE);
      state = decision.state();
    }

    assertThat(
            decideWithCurrentContext(state, createWriteOfNewActor(-1), TIMESTAMP_MS + 1)
                .state()
                .countMetadataEntries())
        .isEqualTo(2);
  }

  @Test
  void deletesByNewWritersDoNotGrowAKeyWithoutLimit() {
    KeyState state = KeyState.EMPTY;
    for (int writer = 0; writer < 3 * TINY_LIMITS.getMaxWriterEntryCount(); writer++) {
      for (KeyState write :
          List.of(createWrite(1, writer), createDelete(writer, 1, TIMESTAMP_MS))) {
        state = decideWithCurrentContext(state, write, TIMESTAMP_MS).state();
      }
    }

    assertThat(state.vector().countWriterEntries())
        .isEqualTo(2 * TINY_LIMITS.getMaxWriterEntryCount());
  }

  /** A measured age hides these values, although wall time has not reached their expiry. */
  @Test
  void siblingLimitIgnoresAValueOnceTheStampClockHasPassedItsExpiry() {
    KeyState state = KeyState.EMPTY;
    for (int writer = 0; writer < TINY_LIMITS.maxSiblingCount(); writer++) {
      Dot dot = createWrite(writer, 1).versions().get(0).dot();
      Version fast =
          Version.ofValue(dot, 3_600_000, 3_601_000, new byte[1])
              .withStamp(TIMESTAMP_MS, TIMESTAMP_MS);
      state = state.merge(KeyState.ofWrite(fast, VersionVector.EMPTY));
    }
    KeyState early = createWrite(9, 1);
    KeyState late = early.mapVersions(it -> it.withStamp(TIMESTAMP_MS + 1_000, TIMESTAMP_MS));

    assertThat(decideWithTinyLimits(state, early).result())
        .isEqualTo(ApplyResult.TOO_MANY_SIBLINGS);
    assertThat(decideWithTinyLimits(state, late).result()).isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void siblingLimitCountsValuesThatReadsShowAfterUncountedDowntime() {
    KeyState state = KeyState.EMPTY;
    for (int writer = 0; writer < TINY_LIMITS.maxSiblingCount(); writer++) {
      Dot dot = createWrite(writer, 1).versions().get(0).dot();
      Version value = Version.ofValue(dot, 0, 30_000, new byte[1]);
      state = state.merge(KeyState.ofWrite(value, VersionVector.EMPTY));
    }
    Dot dot = createWrite(9, 1).versions().get(0).dot();
    Version late = Version.ofValue(dot, 3_600_000, 3_630_000, new byte[1]).withStamp(1_000, 1_000);

    assertThat(decideWithTinyLimits(state, KeyState.ofWrite(late, VersionVector.EMPTY)).result())
        .isEqualTo(ApplyResult.TOO_MANY_SIBLINGS);
  }

  @Test
  void sequenceRestartsAfterTheBoundWhateverTheWatermark() {
    KeyState state = createDelete(1, 9, TIMESTAMP_MS);
    long boundMs = state.getCollectionTimeMs();
    for (long sequence : List.of(5L, 1L)) {
      KeyState restart = createDelete(1, sequence, boundMs + 1);

      assertThat(decideWrite(state, createDelete(1, sequence, boundMs)).result().status())
          .isEqualTo(ApplyResult.Status.SUPERSEDED);
      assertThat(decideWrite(state, restart).result()).isEqualTo(ApplyResult.DURABLE);

      state = decideWrite(state, restart).state();
      boundMs = restart.getCollectionTimeMs();
    }
  }

  @Test
  void retryAfterThePeriodOfItsSuccessorIsSupersededOnlyIfThatSuccessorObservedIt() {
    KeyState lower = createExpiringWrite(4, TIMESTAMP_MS, /* ttlMs= */ 86_400_000);
    KeyState higher = createExpiringWrite(5, TIMESTAMP_MS + 1, /* ttlMs= */ 1_000);
    KeyState retry = createExpiringWrite(4, higher.getCollectionTimeMs() + 1, 86_400_000);

    WriteRule.Decision decision = decideWrite(lower, higher);

    assertThat(decideWrite(decision.state(), retry).result().status())
        .isEqualTo(ApplyResult.Status.SUPERSEDED);
    assertThat(WriteRule.mergeUnchecked(lower, decision.loggedDelta())).isEqualTo(decision.state());
    assertThat(decideWrite(WriteRule.mergeUnchecked(lower, higher), retry).result())
        .isEqualTo(ApplyResult.DURABLE);
  }

  @Test
  void delayedRequestRemovesALaterWriteOnlyForItsOwnPeriod() {
    KeyState delayed = createExpiringWrite(5, TIMESTAMP_MS, /* ttlMs= */ 1_000);
    long boundMs = delayed.getCollectionTimeMs();
    KeyState restart = createExpiringWrite(4, boundMs + 1, /* ttlMs= */ 86_400_000);
    KeyState early = createExpiringWrite(4, boundMs, /* ttlMs= */ 86_400_000);
    Dot dot = restart.versions().get(0).dot();

    assertThat(decideWrite(restart, delayed).state().hasVersion(dot)).isTrue();
    assertThat(decideWrite(early, delayed).state().hasVersion(dot)).isFalse();
    assertThat(decideWrite(decideWrite(early, delayed).state(), restart).state().hasVersion(dot))
        .isTrue();
  }

  /** The bounds are rounded, and that of the first attempt is the higher one. */
  @Test
  void everyAttemptGetsItsWholeTtl() {
    long ttlMs = 4_000_000;
    KeyState first = createExpiringWrite(1, TIMESTAMP_MS, ttlMs);
    KeyState retry = createExpiringWrite(1, TIMESTAMP_MS + ttlMs / 2, ttlMs / 2 + 1_000);
    assertThat(retry.getCollectionTimeMs()).isLessThan(first.getCollectionTimeMs());

    for (KeyState state :
        List.of(decideWrite(first, retry).state(), decideWrite(retry, first).state())) {
      assertThat(state.versions())
          .extracting(Version::expiresAtMs)
          .containsExactly(TIMESTAMP_MS + ttlMs + 1_000);
    }
  }

  @Test
  void retryWithAShorterTtlLeavesAVersionByWhichRepairFindsIt() {
    KeyState first = createExpiringWrite(1, TIMESTAMP_MS, /* ttlMs= */ 86_400_000);
    KeyState retry = createExpiringWrite(1, 50_000, /* ttlMs= */ 1_000);

    KeyState state = decideWrite(first, retry).state();

    assertThat(state.findVersion(first.versions().get(0).dot()).horizonMs()).isEqualTo(50_000);
    assertThat(state.versions()).anyMatch(it -> it.timestampMs() == 50_000);
    assertThat(WriteRule.mergeUnchecked(retry, first)).isEqualTo(state);
  }

  @Test
  void usualWriteIsStoredAndLoggedAsItArrived() {
    KeyState write = createWrite(1, 6);

    for (KeyState current : List.of(KeyState.EMPTY, createWrite(1, 5))) {
      assertThat(decideWrite(current, write).state()).isSameAs(write);
      assertThat(decideWrite(current, write).loggedDelta()).isSameAs(write);
    }
  }

  private static WriteRule.Decision decideWrite(KeyState current, KeyState write) {
    return WriteRule.decideWrite(current, write, Origin.CLIENT, 0);
  }

  private static KeyState createExpiringWrite(long sequence, long timeMs, long ttlMs) {
    Dot dot = createWrite(1, sequence).versions().get(0).dot();
    return KeyState.ofWrite(
        Version.ofValue(dot, timeMs, timeMs + ttlMs, new byte[1]), VersionVector.EMPTY);
  }

  private static WriteRule.Decision decideWithTinyLimits(KeyState current, KeyState write) {
    return WriteRule.decideWrite(current, write, Origin.CLIENT, 0, TINY_LIMITS);
  }

  /** Stamps {@code write} with {@code timeMs}, which is also the watermark of the read. */
  private static WriteRule.Decision decideWithCurrentContext(
      KeyState current, KeyState write, long timeMs) {
    return decideWithTinyLimits(
        current,
        KeyState.ofWrite(
            write.versions().get(0).withStamp(timeMs, timeMs),
            ReadContext.createContext(current, timeMs, ReadTime.ofWallTime(timeMs), TINY_LIMITS)));
  }

  private static KeyState createStateAtMarkerLimit() {
    KeyState full = KeyState.EMPTY;
    for (int writer = 0; writer < TINY_LIMITS.getMaxWriterEntryCount(); writer++) {
      full = decideWithCurrentContext(full, createWrite(writer, 1), TIMESTAMP_MS + writer).state();
    }
    return full;
  }

  private static KeyState createWriteOfNewActor(int seed) {
    Dot dot =
        new DotGenerator(new Random(seed))
            .generateDot(Key.of("key"), Version.NEVER_EXPIRES, 0)
            .dot();
    return KeyState.ofWrite(
        Version.ofValue(dot, TIMESTAMP_MS, Version.NEVER_EXPIRES, new byte[1]),
        VersionVector.EMPTY);
  }

  private static KeyState createDelete(int writer, long sequence, long timestampMs) {
    byte[] id = {(byte) (writer >> 8), (byte) writer};
    Dot dot = DotGenerator.createWriterDot(id, 0, sequence, null, null);
    return KeyState.ofWrite(Version.ofTombstone(dot, timestampMs), VersionVector.EMPTY);
  }

  private static KeyState createWrite(int writer, long sequence) {
    byte[] value = {1};
    Dot dot = DotGenerator.createWriterDot(new byte[] {(byte) writer}, 0, sequence, value, null);
    return KeyState.ofWrite(
        Version.ofValue(dot, TIMESTAMP_MS, Version.NEVER_EXPIRES, value), VersionVector.EMPTY);
  }
}
