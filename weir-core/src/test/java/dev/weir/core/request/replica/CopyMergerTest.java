package dev.weir.core.request.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.LateMarkers.Source;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CopyMergerTest {
  private static final Key KEY = Key.of("key");
  private static final NodeId NODE = new NodeId("n0");
  private static final long NOW_MS = 1_000_000;
  private static final long GRACE_MS = 5_000;
  private static final CopyMerger MERGER = new CopyMerger(NOW_MS, /* keepsWriter= */ true);

  @Test
  void pointReadsPagesAndRepairAgreeOnAnyTwoCopies() {
    int preservingSeedCount = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      var random = new Random(seed);
      List<ReplicaCopy> copies = createCopies(random);
      ReplicaCopy first = copies.get(0);
      ReplicaCopy second = copies.get(1);
      KeyState merged = MERGER.mergeCopies(copies);
      List<ReplicaPage> pages = copies.stream().map(CopyMergerTest::createPage).toList();
      KeyState repaired = pullCopy(first, second.state()).merge(pullCopy(second, first.state()));
      ByteBuf encoded = Unpooled.buffer();
      KeyStateCodec.WITH_VALUES.encode(merged, encoded);

      assertThat(MERGER.mergeCopies(List.of(second, first))).as("seed=" + seed).isEqualTo(merged);
      KeyState repairedFromOnlyHolder =
          pullCopy(first, second.state(), Source.ONLY_HOLDER)
              .merge(pullCopy(second, first.state(), Source.ONLY_HOLDER));
      if (repairedFromOnlyHolder.equals(repaired)) {
        assertThat(MERGER.mergePages(pages, Comparator.naturalOrder()).entries())
            .as("seed=" + seed)
            .containsExactly(new KeyEntry(KEY, merged));
      } else {
        assertThatThrownBy(
                () -> MERGER.mergePages(pages, Comparator.naturalOrder()), "seed=" + seed)
            .isInstanceOf(UndecidedKeyException.class);
      }
      assertThat(listValues(repaired)).as("seed=" + seed).isEqualTo(listValues(merged));
      assertThat(KeyStateCodec.WITH_VALUES.decode(encoded)).as("seed=" + seed).isEqualTo(merged);
      preservingSeedCount += merged.vector().hasOrigins() ? 1 : 0;
    }
    assertThat(preservingSeedCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, Version.NEVER_EXPIRES})
  void laterSequenceAboveTheLateMarkerReplacesThePreservedValue(long ttlMs) {
    KeyState merged = mergeWithLateMarker(MERGER, createWrite(0, 1, 200_000, ttlMs));

    assertThat(listSequences(merged)).containsExactlyInAnyOrder(1L, 50L);
    assertThat(listSequences(WriteRule.mergeUnchecked(merged, createWrite(0, 51, 300_000, ttlMs))))
        .containsExactly(51L);
  }

  @Test
  void successorThatPrecedesALongerRetryReplacesThePreservedValue() {
    KeyState preserved = mergeWithLateMarker(MERGER, createWrite(0, 1, 200_000, 500_000));
    KeyState retry = createWrite(0, 1, 400_000, Version.NEVER_EXPIRES);

    WriteRule.Decision decision = WriteRule.decideWrite(preserved, retry, Origin.CLIENT, 150_000);

    assertThat(listValues(decision.state()))
        .hasSize(2)
        .allMatch(it -> it.expiresAtMs() == Version.NEVER_EXPIRES);
    assertThat(WriteRule.decideWrite(preserved, decision.loggedDelta(), Origin.CLIENT, 0).state())
        .as("a replay")
        .isEqualTo(decision.state());
    KeyState successor = createWrite(0, 51, 300_000, Version.NEVER_EXPIRES);
    assertThat(listSequences(WriteRule.mergeUnchecked(decision.state(), successor)))
        .containsExactly(51L);
  }

  @Test
  void preservedDeleteReplacesThePreservedValueOfAReplicaThatMissedIt() {
    Version delete = Version.ofTombstone(createDot(0, 2), 300_000);
    KeyState deleted =
        mergeWithLateMarker(
            MERGER, KeyState.ofWrite(delete, Bounds.PERMANENT, VersionVector.EMPTY));
    KeyState stale = mergeWithLateMarker(MERGER, createWrite(0, 1, 200_000, Version.NEVER_EXPIRES));

    assertThat(listSequences(deleted.merge(stale))).containsExactly(50L);
  }

  /** The late marker has a TTL, so the key keeps the marker of the original. */
  @ParameterizedTest
  @ValueSource(longs = {1_000_000, Version.NEVER_EXPIRES})
  void laterSequenceReplacesAValueThatThePreviousReleaseLeftWithoutAWriter(long ttlMs) {
    KeyState late = createWrite(0, 50, 100_000, 500_000);
    KeyState preserved =
        new CopyMerger(NOW_MS, /* keepsWriter= */ false)
            .mergeCopies(
                List.of(
                    new ReplicaCopy(
                        NODE, createWrite(0, 1, 200_000, Version.NEVER_EXPIRES), 150_000),
                    new ReplicaCopy(NODE, late, 0)));
    KeyState successor = createWrite(0, 51, 300_000, ttlMs);

    assertThat(
            listSequences(WriteRule.mergeUnchecked(preserved, createWrite(0, 60, 110_000, ttlMs))))
        .as("a second late marker")
        .containsExactlyInAnyOrder(0L, 60L);
    assertThat(
            listSequences(WriteRule.mergeUnchecked(preserved, createWrite(1, 51, 300_000, ttlMs))))
        .as("another writer")
        .containsExactlyInAnyOrder(0L, 50L, 51L);
    assertThat(listSequences(WriteRule.mergeUnchecked(preserved, successor))).containsExactly(51L);
    assertThat(listSequences(WriteRule.mergeUnchecked(successor, preserved))).containsExactly(51L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartSurvivesAnOldDiskThatPulledItBelowAnEndedMarker(boolean replacesValue) {
    KeyState sibling =
        replacesValue ? createWrite(1, 1, 50_000, Version.NEVER_EXPIRES) : KeyState.EMPTY;
    Version version = Version.ofValue(createDot(0, 1), 200_000, Version.NEVER_EXPIRES, new byte[1]);
    KeyState restart = KeyState.ofWrite(version, Bounds.PERMANENT, sibling.vector());
    KeyState oldDisk =
        WriteRule.mergeUnchecked(sibling.merge(createWrite(0, 100, 100_000, 200_000)), restart);
    var complete = new ReplicaCopy(NODE, restart, 150_000);

    assertThat(listSequences(oldDisk)).containsExactly(100L);
    assertThat(listSequences(pullCopy(complete, oldDisk))).contains(1L);
    assertThat(
            listSequences(MERGER.mergeCopies(List.of(complete, new ReplicaCopy(NODE, oldDisk, 0)))))
        .contains(1L);
  }

  @Test
  void retryAfterAnEndedSequenceStaysReplacedByTheMarkerOfAnotherReplica() {
    var retried = new ReplicaCopy(NODE, createRetryAfterEndedSequence(), 0);
    var replaced = new ReplicaCopy(NODE, createWrite(0, 5, 100_000, Version.NEVER_EXPIRES), 0);

    assertThat(listSequences(pullCopy(retried, replaced.state()))).containsExactly(6L);
    assertThat(listSequences(MERGER.mergeCopies(List.of(retried, replaced)))).containsExactly(6L);
  }

  @Test
  @ExpectedToFail("VE-63: one replica's copy does not show that the two others lack its marker")
  void restartOnTwoReplicasSurvivesAnUnacknowledgedMarkerOfTheThird() {
    var restarted = new ReplicaCopy(NODE, createRetryAfterEndedSequence(), 0);
    var third = new ReplicaCopy(NODE, createWrite(0, 5, 100_000, Version.NEVER_EXPIRES), 0);

    assertThat(listSequences(MERGER.mergeCopies(List.of(restarted, restarted, third))))
        .contains(4L);
  }

  @Test
  void readIsUndecidedIfTheThirdReplicaMayBeCompleteBeyondTheMarker() {
    var restarted =
        new ReplicaCopy(NODE, createWrite(0, 1, 200_000, Version.NEVER_EXPIRES), 50_000);
    var orphan = new ReplicaCopy(NODE, createWrite(0, 50, 100_000, Version.NEVER_EXPIRES), 50_000);
    List<ReplicaCopy> copies = List.of(restarted, orphan);

    assertThat(
            new CopyMerger(NOW_MS, /* keepsWriter= */ true, /* maxCompleteMs= */ 100_001)
                .findUndecidedCopy(copies))
        .isEqualTo(orphan);
    assertThat(
            new CopyMerger(NOW_MS, /* keepsWriter= */ true, /* maxCompleteMs= */ 100_000)
                .findUndecidedCopy(copies))
        .isNull();
  }

  private static KeyState createRetryAfterEndedSequence() {
    return createWrite(0, 6, 110_000, 1_000)
        .merge(createWrite(0, 4, 200_000, Version.NEVER_EXPIRES));
  }

  private static KeyState mergeWithLateMarker(CopyMerger merger, KeyState state) {
    return merger.mergeCopies(
        List.of(
            new ReplicaCopy(NODE, state, 150_000),
            new ReplicaCopy(NODE, createWrite(0, 50, 100_000, Version.NEVER_EXPIRES), 0)));
  }

  private static KeyState pullCopy(ReplicaCopy target, KeyState source) {
    return pullCopy(target, source, Source.ANY_HOLDER);
  }

  private static KeyState pullCopy(ReplicaCopy target, KeyState source, Source sourceKind) {
    KeyState preserved =
        LateMarkers.preserveValues(
            target.state(),
            target.watermarkMs(),
            NOW_MS,
            source,
            sourceKind,
            /* keepsWriter= */ true);
    return WriteRule.mergeUnchecked(target.state(), source.merge(preserved));
  }

  private static List<ReplicaCopy> createCopies(Random random) {
    List<KeyState> states = new ArrayList<>(Collections.nCopies(2, KeyState.EMPTY));
    for (int index = 1; index <= 5; index++) {
      long ttlMs = random.nextBoolean() ? Version.NEVER_EXPIRES : 10_000L * random.nextInt(1, 9);
      KeyState write = createWrite(random.nextInt(2), random.nextInt(6), 20_000L * index, ttlMs);
      int mask = random.nextInt(1, 4);
      for (int i = 0; i < 2; i++) {
        if ((mask & (1 << i)) != 0) {
          states.set(i, WriteRule.mergeUnchecked(states.get(i), write));
        }
      }
    }
    return states.stream().map(it -> new ReplicaCopy(NODE, it, random.nextInt(100_000))).toList();
  }

  private static ReplicaPage createPage(ReplicaCopy copy) {
    return new ReplicaPage(
        copy.node(),
        new KeyPage(List.of(new KeyEntry(KEY, copy.state())), null),
        copy.watermarkMs());
  }

  private static List<Version> listValues(KeyState state) {
    return state.selectVisibleVersions(0).versions().stream()
        .filter(it -> it.value() != null)
        .toList();
  }

  private static List<Long> listSequences(KeyState state) {
    return listValues(state).stream().map(it -> it.dot().sequence()).toList();
  }

  private static Dot createDot(int writer, long sequence) {
    return new Dot(new Actor(true, new byte[] {(byte) writer}), sequence, 0);
  }

  private static KeyState createWrite(int writer, long sequence, long timeMs, long ttlMs) {
    long expiresAtMs = ttlMs == Version.NEVER_EXPIRES ? ttlMs : timeMs + ttlMs;
    Version version =
        Version.ofValue(createDot(writer, sequence), timeMs, expiresAtMs, new byte[1]);
    return KeyState.ofDatedWrite(
        version, Bounds.computeNewWriteBoundMs(version, GRACE_MS), VersionVector.EMPTY);
  }
}
