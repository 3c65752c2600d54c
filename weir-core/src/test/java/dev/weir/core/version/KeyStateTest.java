package dev.weir.core.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeyStateTest {
  private static final Key KEY = Key.of("vehicle-17");

  private static final long WATERMARK_LAG_MS = 10;
  private static final long FAR_FUTURE_MS = Long.MAX_VALUE / 2;
  private static final PrunedVersionBounds WRITER_FLOOR =
      new PrunedVersionBounds(0, 200, Bounds.PERMANENT);

  private final DotGenerator generator = new DotGenerator(new Random(1));

  @Property(seed = "1", tries = 500)
  void mergeIsCommutativeAssociativeAndIdempotent(@ForAll long seed) {
    List<KeyState> states = RandomStates.createReplicaStates(new Random(seed), 3);
    KeyState first = states.get(0);
    KeyState second = states.get(1);
    KeyState third = states.get(2);

    assertThat(first.merge(second)).isEqualTo(second.merge(first));
    assertThat(first.merge(second).merge(third)).isEqualTo(first.merge(second.merge(third)));
    assertThat(first.merge(first)).isSameAs(first);
    assertThat(first.merge(second).vector().getHash())
        .isEqualTo(second.merge(first).vector().getHash());
  }

  /** Each state has its own history, as after a data loss, and they share dots. */
  @Property(seed = "1", tries = 5_000)
  void mergeOfRestoredStatesIsCommutativeAssociativeAndIdempotent(@ForAll long seed) {
    var random = new Random(seed);
    KeyState first = RandomStates.createRestoredState(random);
    KeyState second = RandomStates.createRestoredState(random);
    KeyState third = RandomStates.createRestoredState(random);
    KeyState merged = first.merge(second).merge(third);

    assertThat(first.merge(second)).isEqualTo(second.merge(first));
    assertThat(first.merge(second.merge(third))).isEqualTo(merged);
    assertThat(merged.merge(first)).isEqualTo(merged);
    assertThat(KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(merged)))
        .isEqualTo(merged);
  }

  @Test
  void laterSequenceReplacesEarlierInEitherOrder() {
    KeyState earlier = createWriterWrite("truck", 5, "a", 100);
    KeyState later = createWriterWrite("truck", 9, "b", 50);

    assertThat(getValues(earlier.merge(later))).containsExactly("b");
    assertThat(getValues(later.merge(earlier))).containsExactly("b");
  }

  @Test
  void copyThatHasReachedItsTtlHidesAnEqualCopyInEitherOrder() {
    var dot = new Dot(new Actor(true, new byte[1]), 5, 0);
    Version value = Version.ofValue(dot, 100, 1_100, new byte[1]).withUnconfirmed(true);
    KeyState plain = KeyState.ofWrite(value.withCopyAge(-999), VersionVector.EMPTY);
    KeyState expired = plain.mapVersions(it -> it.withCopyAge(-1_000));

    assertThat(ReadTime.INITIAL.hasLiveVersion(plain)).isTrue();
    assertThat(ReadTime.INITIAL.hasLiveVersion(plain.merge(expired))).isFalse();
    assertThat(expired.merge(plain)).isSameAs(expired);
  }

  @Test
  void sameSequenceWithOtherBytesKeepsBothValues() {
    KeyState merged =
        createWriterWrite("truck", 5, "a", 100).merge(createWriterWrite("truck", 5, "b", 100));

    assertThat(getValues(merged)).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void copyWithPayloadWinsInEitherOrder() {
    KeyState loaded = createWriterWrite("truck", 5, "a", 100);
    KeyState freed = loaded.mapVersions(Version::toExpired);

    assertThat(getValues(freed.merge(loaded))).containsExactly("a");
    assertThat(loaded.merge(freed)).isSameAs(loaded);
  }

  @Test
  void latestAttemptWinsInEitherOrder() {
    KeyState original = createWriterWrite("truck", 5, "a", 100);
    KeyState retry = createWriterWrite("truck", 5, "a", 900);

    assertThat(original.merge(retry).versions()).isEqualTo(retry.versions());
    assertThat(retry.merge(original)).isEqualTo(original.merge(retry));
  }

  @Test
  void contextCoversOnlyTheDigestsThatItSaw() {
    KeyState seen = createWriterWrite("truck", 5, "seen", 100);
    KeyState unseen = createWriterWrite("truck", 5, "unseen", 100);

    KeyState merged = seen.merge(unseen).merge(createContextWrite(seen, "resolved", 200));

    assertThat(getValues(merged)).containsExactlyInAnyOrder("unseen", "resolved");
  }

  @Test
  void contextDoesNotCoverAnUnseenEarlierDotOfTheSameActor() {
    KeyState unseen = createContextWrite(KeyState.EMPTY, "unseen", 100);
    KeyState seen = createContextWrite(KeyState.EMPTY, "seen", 101);

    KeyState merged = unseen.merge(seen).merge(createContextWrite(seen, "resolved", 200));

    assertThat(getValues(merged)).containsExactlyInAnyOrder("unseen", "resolved");
  }

  @Test
  void readModifyWriteChainKeepsConstantMetadata() {
    KeyState state = KeyState.EMPTY;
    for (int i = 0; i < 5_000; i++) {
      state = state.merge(createContextWrite(state, "v" + i, 100L + i));
    }

    assertThat(getValues(state)).containsExactly("v4999");
    assertThat(KeyStateCodec.METADATA.toBytes(state)).hasSizeLessThan(48);
  }

  @Test
  void chainThroughEverNewActorsIsBoundedByTheWatermark() {
    var random = new Random(2);
    KeyState first = createWrite(generateDot(generator), KeyState.EMPTY, "first", 99);
    KeyState state = first;
    for (long timestampMs = 100; timestampMs < 1_100; timestampMs++) {
      state =
          state.merge(createWrite(generateDot(new DotGenerator(random)), state, "v", timestampMs));
    }

    assertThat(getValues(state.merge(first))).containsExactly("v");
    assertThat(state.vector().getActorCount()).isEqualTo(WATERMARK_LAG_MS + 1);
  }

  @Test
  void chainThroughEverNewWritersRecognizesEveryRetryAndHasABoundedContext() {
    KeyState first = createWriterWrite("first", 1, "first", 99);
    KeyState state = first;
    for (long timestampMs = 100; timestampMs < 1_100; timestampMs++) {
      var dot = new Dot(new Actor(true, Long.toString(timestampMs).getBytes(UTF_8)), 1, 0);
      state = state.merge(createWrite(dot, state, "v", timestampMs));
    }

    assertThat(getValues(state.merge(first))).containsExactly("v");
    assertThat(state.merge(createWriterWrite("first", 1, "first", 2_000))).isSameAs(state);
    assertThat(createContextWrite(state, "next", 2_000).vector().getActorCount())
        .isEqualTo(KeyLimits.DEFAULT.retainedWriterCount() + 1);
  }

  @Test
  @ExpectedToFail("VE-10: a context omits the replaced markers of all but 256 writers")
  void contextOfManyWritersCoversAValueWhoseReplacementHasNotArrived() {
    KeyState first = createWriterWrite("first", 1, "first", 99);
    KeyState state = first;
    for (int index = 0; index < 2 * KeyLimits.DEFAULT.retainedWriterCount(); index++) {
      var dot = new Dot(new Actor(true, ("writer" + index).getBytes(UTF_8)), 1, 0);
      state = state.merge(createWrite(dot, state, "v", 100 + index));
    }

    KeyState staleReplica = first.merge(createContextWrite(state, "next", 2_000));

    assertThat(getValues(staleReplica)).containsExactly("next");
  }

  @Test
  void floorThatDropsAMarkerReplacesItsLaterRetry() {
    KeyState state =
        Format4.mergeStates(
            createExpiringWrite(1, 100, 50_000), createExpiringWrite(1, 2_000, 52_000));
    for (int index = 0; index < KeyLimits.DEFAULT.retainedWriterCount(); index++) {
      state = state.merge(createWriterWrite("writer" + index, 1, "v", 200));
    }

    VersionVector context =
        LegacyContexts.createContext(state, 2_990, ReadTime.ofWallTime(3_000), KeyLimits.DEFAULT);
    KeyState write = createContextWrite(state, "new", 3_000);

    assertThat(context.hasWriterFloor()).isTrue();
    assertThat(getValues(state.merge(write))).containsExactly("new");
    assertThat(getValues(state.merge(KeyState.ofWrite(write.versions().get(0), context))))
        .containsExactly("new");
  }

  @Test
  void markerBelowTheFloorDoesNotReplaceARestartedSequenceInAnyOrder() {
    KeyState floor = new KeyState(new VersionVector(List.of(), WRITER_FLOOR), List.of());
    KeyState restart = createWriterWrite("truck", 1, "restart", 300);
    KeyState replica = floor.merge(restart);

    for (KeyState old :
        List.of(createWriterWrite("truck", 9, "old", 100), createExpiringWrite(9, 100, 400))) {
      KeyState superseded = old.merge(restart);
      assertThat(replica.merge(old)).isSameAs(replica);
      assertThat(superseded.merge(replica)).isEqualTo(replica);
      assertThat(superseded.merge(floor).merge(replica)).isEqualTo(replica);
      assertThat(getValues(replica.merge(createContextWrite(superseded, "other", 500))))
          .containsExactlyInAnyOrder("restart", "other");
    }
  }

  @Test
  void entryThatRelease041SupersededBeforeALegacyFloorRemovesNoRestartWithAStalledHorizon() {
    KeyState old = createExpiringWrite(9, 100, 400);
    long stampMs = old.getCollectionTimeMs() + 1_000;
    Version version = createWriterWrite("truck", 1, "restart", stampMs).versions().get(0);
    KeyState restart =
        KeyState.ofWrite(version.withStamp(stampMs, /* horizonMs= */ 300), VersionVector.EMPTY);
    KeyState replicaWithFloor = Format4.mergeStates(old.applyFloors(WRITER_FLOOR), restart);
    KeyState replicaWithoutFloor = Format4.mergeStates(old, restart);

    assertThat(getValues(replicaWithFloor)).containsExactly("restart");
    assertThat(getValues(replicaWithoutFloor)).containsExactly("expiring");
    assertThat(getValues(replicaWithFloor.merge(replicaWithoutFloor))).containsExactly("restart");
    assertThat(getValues(replicaWithoutFloor.merge(replicaWithFloor))).containsExactly("restart");
  }

  @Test
  void retryBelowALegacyFloorCountsAsAFirstWrite() {
    KeyState state = createWriterWrite("truck", 9, "old", 100).applyFloors(WRITER_FLOOR);

    assertThat(state).isEqualTo(KeyState.EMPTY.applyFloors(WRITER_FLOOR));
    assertThat(
            getValues(
                state.merge(createWriterWrite("truck", 9, "old", 300)).collect(FAR_FUTURE_MS)))
        .containsExactly("old");
  }

  @Test
  void replicaThatDroppedARestartBeforeALegacyFloorRemovesItNowhereAndRegainsIt() {
    KeyState floor = KeyState.EMPTY.applyFloors(WRITER_FLOOR);
    KeyState old = createWriterWrite("truck", 9, "old", 100);
    KeyState restart = createWriterWrite("truck", 1, "restart", 300);
    KeyState holding = floor.merge(old).merge(restart);
    KeyState lacking = floor.merge(old.merge(restart));

    assertThat(getValues(holding)).containsExactly("restart");
    assertThat(holding.merge(lacking)).isEqualTo(holding);
    assertThat(lacking.merge(holding)).isEqualTo(holding);
    assertThat(old.merge(restart).merge(holding)).isEqualTo(holding);
  }

  @Test
  void storedVersionWhoseMarkerIsBelowTheFloorIsCollectedWithIt() {
    KeyState retried =
        createExpiringWrite(1, 100, 5_000_000).merge(createExpiringWrite(1, 300, 5_001_200));
    var dot = new Dot(retried.versions().get(0).dot().actor(), 1, 7);
    KeyState delete = KeyState.ofWrite(Version.ofTombstone(dot, 400), VersionVector.EMPTY);
    KeyState merged = retried.merge(delete);
    // 0.2.0 kept all markers of a writer that had one above the floor.
    var stored =
        new KeyState(new VersionVector(merged.vector().coverages, WRITER_FLOOR), merged.versions());

    KeyState collected = stored.collect(delete.getCollectionTimeMs() + 1);

    assertThat(collected.versions()).isEqualTo(delete.versions());
    assertThat(collected.getCollectionTimeMs()).isEqualTo(Bounds.PERMANENT);
  }

  @Test
  void floorOutlastsTheSequenceThatRestartedUnderIt() {
    KeyState old = createExpiringWrite(9, 100, 400);
    var floors = new PrunedVersionBounds(0, 200, old.getCollectionTimeMs());
    KeyState replica =
        createExpiringWrite(1, 300, 5_000_000)
            .applyFloors(floors)
            .collect(floors.getLocalFloor().boundMs() + 1);

    assertThat(replica.merge(old).countLiveVersions(floors.getLocalFloor().boundMs())).isOne();
    assertThat(replica.collect(FAR_FUTURE_MS)).isEqualTo(KeyState.EMPTY);
  }

  @Test
  void contextReducesAnActorWithGapsAndActorsWithOneHorizon() {
    var random = new Random(2);
    KeyState withGaps = KeyState.EMPTY;
    KeyState withActors = KeyState.EMPTY;
    for (int i = 0; i < 50; i++) {
      generateDot(generator);
      withGaps = withGaps.merge(createContextWrite(withGaps, "v", 100));
      withActors =
          withActors.merge(
              createWrite(generateDot(new DotGenerator(random)), withActors, "v", 100));
    }

    for (KeyState state : List.of(withGaps, withActors)) {
      KeyState reduced = state.merge(createContextWrite(state, "new", 200));
      assertThat(state.countMetadataEntries()).isEqualTo(51);
      assertThat(reduced.countMetadataEntries()).isEqualTo(2);
      assertThat(reduced.merge(state)).isSameAs(reduced);
    }
  }

  @Test
  void contextOfAKeyBeyondTheContextLimitStillReplacesItsValues() {
    long[] limits = new long[2 * Limits.MAX_CONTEXT_ENTRY_COUNT];
    Arrays.setAll(limits, index -> index / 2 * 2L);
    var ranges = new RangeCoverage(new Actor(false, new byte[1]), limits, 100, Bounds.PERMANENT);
    KeyState state =
        new KeyState(VersionVector.of(ranges), List.of())
            .merge(createWriterWrite("truck", 1, "old", 100));

    KeyState write = createContextWrite(state, "new", 100);

    assertThat(write.vector().countEntries()).isEqualTo(2);
    assertThat(getValues(state.merge(write))).containsExactly("new");
  }

  @Test
  void writeWithAnUnknownOutcomeStaysUncoveredAndItsActorIsRetired() {
    List<Version> unknownVersions = new ArrayList<>();
    KeyState state = KeyState.EMPTY;
    for (int i = 0; i < 200; i++) {
      DotGenerator.Generated generated = generator.generateDot(KEY, Version.NEVER_EXPIRES, 0);
      Version version = Version.ofValue(generated.dot(), 100, Version.NEVER_EXPIRES, new byte[1]);
      KeyState write = KeyState.ofWrite(version, generated.expired());
      if (i % 2 == 0) {
        state = state.merge(write);
        generator.finishWrite(KEY, write, DotGenerator.Outcome.STORED);
      } else {
        unknownVersions.add(version);
        generator.finishWrite(KEY, write, DotGenerator.Outcome.UNKNOWN);
      }
    }

    assertThat(unknownVersions).noneMatch(state.vector()::covers);
    assertThat(state.vector().coverages).allMatch(coverage -> coverage.getEntryCount() <= 17);
  }

  @ParameterizedTest
  @CsvSource({"60000, 0", "0, 60000"})
  void generatorThatResumesFromASnapshotReusesNoDot(long stampJumpMs, long wallJumpMs) {
    var resumed = new DotGenerator(new Random(1));
    assertThat(generateDot(resumed)).isEqualTo(generateDot(generator));
    List<Dot> usedDots = List.of(generateDot(generator), generator.generateDot(KEY, 1, 0).dot());

    resumed.followClocks(stampJumpMs, wallJumpMs);

    assertThat(usedDots).doesNotContain(generateDot(resumed));
  }

  @Test
  void madeUpFloorCoversNoLaterWrite() {
    var context =
        new VersionVector(List.of(), new PrunedVersionBounds(FAR_FUTURE_MS, FAR_FUTURE_MS, 0));
    KeyState delete = KeyState.ofWrite(Version.ofTombstone(generateDot(generator), 100), context);

    assertThat(delete.merge(createWriterWrite("truck", 1, "a", 100)).countLiveVersions(100))
        .isOne();
  }

  @Test
  void laterEpochReplacesAnySequence() {
    KeyState frozen = createWriterWrite("truck", Long.MAX_VALUE, "frozen", 100);
    var dot = new Dot(frozen.versions().get(0).dot().actor(), 1, 0, 0);
    KeyState recovered = createWrite(dot, KeyState.EMPTY, "recovered", 200);

    assertThat(getValues(frozen.merge(recovered))).containsExactly("recovered");
    assertThat(getValues(recovered.merge(frozen))).containsExactly("recovered");
  }

  @Test
  void replacedValueWithoutTtlReturnsOnlyAsAnAttemptAfterThePeriodOfItsSuccessor() {
    KeyState value = createWriterWrite("truck", 1, "old", 100);
    KeyState successor = createExpiringWrite(2, 200, 900);
    long boundMs = successor.getCollectionTimeMs();
    KeyState collected = value.merge(successor).collect(FAR_FUTURE_MS);

    assertThat(getValues(collected.merge(value))).doesNotContain("old");
    assertThat(getValues(collected.merge(createWriterWrite("truck", 1, "old", boundMs))))
        .doesNotContain("old");
    assertThat(getValues(collected.merge(createWriterWrite("truck", 1, "old", boundMs + 1))))
        .contains("old");
  }

  @Test
  void collectionWaitsForTheBoundAndLeavesNothingOfAnExpiredValue() {
    KeyState expiring = createExpiringWrite(1, 100, 900);
    long boundMs = expiring.getCollectionTimeMs();

    assertThat(boundMs)
        .isBetween(900 + Bounds.DEFAULT_GRACE_MS, 900 + Bounds.DEFAULT_GRACE_MS * 17 / 16);
    assertThat(expiring.collect(boundMs)).isSameAs(expiring);
    assertThat(expiring.collect(boundMs + 1)).isEqualTo(KeyState.EMPTY);
  }

  @Test
  void collectionKeepsADeleteUntilItsBoundAndAValueWithoutTtlForEver() {
    KeyState tombstone =
        KeyState.ofWrite(Version.ofTombstone(generateDot(generator), 100), VersionVector.EMPTY);
    KeyState permanent = createWriterWrite("truck", 1, "a", 100);
    long boundMs = tombstone.getCollectionTimeMs();

    assertThat(boundMs)
        .isBetween(100 + Bounds.DEFAULT_GRACE_MS, 100 + Bounds.DEFAULT_GRACE_MS * 17 / 16);
    assertThat(tombstone.collect(boundMs)).isSameAs(tombstone);
    assertThat(tombstone.collect(boundMs + 1)).isEqualTo(KeyState.EMPTY);
    assertThat(permanent.collect(Long.MAX_VALUE)).isSameAs(permanent);
  }

  @Test
  void replacedActorIsKeptUntilItsOwnBoundAlthoughALowerSequenceArrives() {
    KeyState replaced = createExpiringWrite(9, 100, 900);
    long boundMs = replaced.getCollectionTimeMs();
    KeyState replacement = createContextWrite(replaced, "new", 200);
    KeyState lower = createExpiringWrite(5, 300, 400);

    for (KeyState state : List.of(lower.merge(replacement), replacement.merge(lower))) {
      assertThat(getValues(state.collect(boundMs).merge(replaced))).containsExactly("new");
      assertThat(state.collect(boundMs + 1).vector().getActorCount()).isOne();
    }
  }

  /** Replicas collect at different watermarks, and {@code repair verify} compares the results. */
  @Test
  void earlierCollectionDoesNotChangeWhichDeleteIsKept() {
    KeyState expiring = createExpiringWrite(2, 100, 200);
    KeyState state = createWriterWrite("truck", 1, "permanent", 100).merge(expiring);
    long earlierMs = expiring.getCollectionTimeMs() + 1;
    VersionVector context = state.vector();
    for (int i = 0; i < 2; i++) {
      Version delete = Version.ofTombstone(generator.generateDot(KEY, 0, 0).dot(), 100_000);
      state = state.merge(KeyState.ofWrite(delete, context));
    }

    assertThat(state.collect(earlierMs)).isNotIn(state, state.collect(FAR_FUTURE_MS));
    assertThat(state.collect(earlierMs).collect(FAR_FUTURE_MS))
        .isEqualTo(state.collect(FAR_FUTURE_MS));
  }

  @Test
  void discardedVersionReplacesNothingAndItsSiblingStays() {
    KeyState seen = createWriterWrite("truck", 1, "seen", 100);
    KeyState orphan = createContextWrite(seen, "orphan", 200);
    KeyState sibling = createWriterWrite("van", 1, "sibling", 300);
    Set<Dot> dots = Set.of(orphan.versions().get(0).dot());

    assertThat(orphan.merge(sibling).discardVersions(dots)).isEqualTo(sibling);
    assertThat(seen.discardVersions(dots)).isSameAs(seen);
  }

  @Test
  void repeatedWriteExpiresWithTheLastOfItsAttempts() {
    KeyState original = createExpiringWrite(1, 100, 900);

    assertThat(original.merge(createExpiringWrite(1, 200, 1_000)).versions())
        .extracting(Version::expiresAtMs)
        .containsExactly(1_000L);
    assertThat(original.merge(createExpiringWrite(1, 200, 300)).versions())
        .extracting(Version::expiresAtMs)
        .containsExactly(900L);
  }

  @Test
  void contextOfAnExpiredValueKeepsItsLongerRetry() {
    KeyState expired = createExpiringWrite(1, 100, 900);
    var time = new ReadTime(5_000, 5_000);
    var context = new KeyState(ReadContext.createContext(expired, 0, time), List.of());

    KeyState retried = expired.merge(createExpiringWrite(1, 5_100, 60_000));

    assertThat(retried.merge(context).countLiveVersions(6_000)).isOne();
  }

  @Test
  void contextDoesNotCoverValuesThatAFastClockHid() {
    KeyState state = createExpiringWrite(1, 100, 900);
    for (long expiresAtMs : new long[] {5_000, 900, 5_000}) {
      Version version =
          Version.ofValue(
              generateDot(generator), 100, expiresAtMs, Long.toString(expiresAtMs).getBytes(UTF_8));
      state = state.merge(KeyState.ofWrite(version, VersionVector.EMPTY));
    }

    assertThat(getValues(state.merge(createContextWrite(state, "new", 1_000))))
        .containsExactlyInAnyOrder("expiring", "900", "new");
  }

  @Test
  void streamOfShortLivedValuesStaysSmallWithoutCollection() {
    KeyState state = KeyState.EMPTY;
    for (long nowMs = 0; nowMs < 60_000; nowMs += 20) {
      DotGenerator.Generated generated = generator.generateDot(KEY, 1_000, nowMs);
      Version version = Version.ofValue(generated.dot(), nowMs, nowMs + 1_000, new byte[1]);
      state = state.merge(KeyState.ofWrite(version, generated.expired()));

      assertThat(state.countLiveVersions(nowMs)).isEqualTo(Math.min(50, nowMs / 20 + 1));
      assertThat(state.countMetadataEntries()).isLessThanOrEqualTo(101);
    }
  }

  /** 16,500 other keys evict the key's counter. */
  @ParameterizedTest
  @CsvSource({"3, 0", "16500, 0", "3, 2", "16500, 2"})
  void shortLivedValuesStaySmallBetweenWritesToOtherKeys(int otherKeyCount, int refusedCount) {
    List<Key> otherKeys =
        IntStream.range(0, otherKeyCount).mapToObj(i -> Key.of("other" + i)).toList();
    KeyState state = KeyState.EMPTY;
    for (long nowMs = 0; nowMs < 10_000; nowMs += 250) {
      for (int i = 0; i <= refusedCount; i++) {
        DotGenerator.Generated generated = generator.generateDot(KEY, 1_000, nowMs);
        Version version = Version.ofValue(generated.dot(), nowMs, nowMs + 1_000, new byte[1]);
        KeyState write = KeyState.ofWrite(version, generated.expired());
        boolean isStored = i == refusedCount;
        generator.finishWrite(
            KEY, write, isStored ? DotGenerator.Outcome.STORED : DotGenerator.Outcome.REFUSED);
        state = isStored ? state.merge(write) : state;
      }
      for (int i = 0; i < 16_500; i++) {
        generator.generateDot(otherKeys.get(i % otherKeyCount), 1_000, nowMs);
      }

      assertThat(state.countLiveVersions(nowMs)).isEqualTo(Math.min(4, nowMs / 250 + 1));
      assertThat(state.countMetadataEntries()).isLessThanOrEqualTo(otherKeyCount == 3 ? 9 : 17);
    }
  }

  private static Dot generateDot(DotGenerator generator) {
    return generator.generateDot(KEY, Version.NEVER_EXPIRES, 0).dot();
  }

  private static KeyState createExpiringWrite(long sequence, long timestampMs, long expiresAtMs) {
    var dot = new Dot(new Actor(true, "truck".getBytes(UTF_8)), sequence, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, timestampMs, expiresAtMs, "expiring".getBytes(UTF_8)),
        VersionVector.EMPTY);
  }

  private static KeyState createWriterWrite(
      String writer, long sequence, String value, long timestampMs) {
    Dot dot =
        DotGenerator.createWriterDot(
            writer.getBytes(UTF_8), 0, sequence, value.getBytes(UTF_8), null);
    return createWrite(dot, KeyState.EMPTY, value, timestampMs);
  }

  private KeyState createContextWrite(KeyState seen, String value, long timestampMs) {
    return createWrite(generateDot(generator), seen, value, timestampMs);
  }

  private static KeyState createWrite(Dot dot, KeyState seen, String value, long timestampMs) {
    return KeyState.ofWrite(
        Version.ofValue(dot, timestampMs, Version.NEVER_EXPIRES, value.getBytes(UTF_8)),
        ContextToken.decode(
                1,
                KEY,
                ContextToken.encode(
                    1,
                    KEY,
                    ReadContext.createContext(
                        seen, timestampMs - WATERMARK_LAG_MS, ReadTime.ofWallTime(timestampMs))),
                timestampMs,
                List::of)
            .context());
  }

  private static List<String> getValues(KeyState state) {
    List<String> values = new ArrayList<>();
    state.versions().forEach(version -> values.add(new String(version.value(), UTF_8)));
    return values;
  }
}
