package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release has preserved sequence 1, which followed sequence 50 but arrived first. */
class OriginRulesTest {
  private static final long GRACE_MS = 5_000;
  private static final long NO_TTL = Version.NEVER_EXPIRES;

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, NO_TTL})
  void laterSequenceAboveBothReplacesTheCopy(long ttlMs) {
    KeyState preserved = createCopyInBranch(ttlMs);

    assertThat(listSequences(preserved)).containsExactlyInAnyOrder(1L, 50L);
    assertThat(
            listSequences(WriteRule.mergeUnchecked(preserved, createWrite(0, 51, 300_000, ttlMs))))
        .containsExactly(51L);
  }

  @Test
  void retryExtendsTheCopyAndAnEarlierSuccessorStillReplacesIt() {
    KeyState preserved = createCopyInBranch(500_000);
    KeyState retry = createWrite(0, 1, 400_000, NO_TTL);

    WriteRule.Decision decision = WriteRule.decideWrite(preserved, retry, Origin.CLIENT, 150_000);

    assertThat(WriteRule.findRefusal(preserved, retry.versions().get(0))).isNull();
    assertThat(decision.result()).isEqualTo(ApplyResult.DURABLE);
    assertThat(listValues(decision.state())).hasSize(2).allMatch(it -> it.getTtlMs() == NO_TTL);
    assertThat(WriteRule.mergeUnchecked(preserved, decision.loggedDelta()))
        .isEqualTo(decision.state());
    KeyState successor = createWrite(0, 51, 300_000, NO_TTL);
    assertThat(listSequences(WriteRule.mergeUnchecked(decision.state(), successor)))
        .containsExactly(51L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savedContextOfTheOriginalReplacesTheCopy(boolean isRepair) {
    VersionVector context = createWrite(0, 1, 200_000, NO_TTL).vector();
    KeyState write =
        KeyState.ofWrite(createWrite(1, 7, 300_000, NO_TTL).versions().get(0), context);
    Origin origin = isRepair ? Origin.REPAIR : Origin.CLIENT;

    KeyState state = WriteRule.decideWrite(createCopyInBranch(NO_TTL), write, origin, 0).state();

    assertThat(listSequences(state)).containsExactlyInAnyOrder(7L, 50L);
  }

  /** Sequence 50 has a TTL, so the key keeps the entry of the original. */
  @ParameterizedTest
  @ValueSource(longs = {1_000_000, NO_TTL})
  void laterSequenceReplacesACopyWithoutAWriter(long ttlMs) {
    KeyState original = createWrite(0, 1, 200_000, NO_TTL);
    Version version = original.versions().get(0);
    long hash =
        Key.HASHER.hashLongLongToLong(version.dot().actor().getHash(), version.dot().getHash());
    var actor = new Actor(false, ByteBuffer.allocate(Long.BYTES).putLong(hash).array());
    KeyState preserved =
        Format4.mergeStates(original, createWrite(0, 50, 100_000, 500_000))
            .merge(KeyState.ofWrite(version.withDot(new Dot(actor, 0, 0)), VersionVector.EMPTY));
    KeyState successor = createWrite(0, 51, 300_000, ttlMs);

    assertThat(
            listSequences(WriteRule.mergeUnchecked(preserved, createWrite(0, 60, 110_000, ttlMs))))
        .as("a sequence that preceded the copy")
        .containsExactlyInAnyOrder(0L, 60L);
    assertThat(
            listSequences(WriteRule.mergeUnchecked(preserved, createWrite(1, 51, 300_000, ttlMs))))
        .as("another writer")
        .containsExactlyInAnyOrder(0L, 50L, 51L);
    assertThat(listSequences(WriteRule.mergeUnchecked(preserved, successor))).containsExactly(51L);
    assertThat(listSequences(WriteRule.mergeUnchecked(successor, preserved))).containsExactly(51L);
  }

  private static KeyState createCopyInBranch(long ttlMs) {
    KeyState original = createWrite(0, 1, 200_000, ttlMs);
    Version version = original.versions().get(0);
    var dot = new Dot(version.dot().actor().withOrigin(ClusterOrigin.LOCAL.withBranch(1)), 1, ~0);
    return createWrite(0, 50, 100_000, NO_TTL)
        .merge(
            KeyState.ofDatedWrite(
                version.withDot(dot), original.getBoundMs(version), VersionVector.EMPTY));
  }

  private static List<Version> listValues(KeyState state) {
    return state.selectVisibleVersions(0).versions().stream()
        .filter(it -> it.value() != null)
        .toList();
  }

  private static List<Long> listSequences(KeyState state) {
    return listValues(state).stream().map(it -> it.dot().sequence()).toList();
  }

  private static KeyState createWrite(int writer, long sequence, long timeMs, long ttlMs) {
    var dot = new Dot(new Actor(true, new byte[] {(byte) writer}), sequence, 0);
    long expiresAtMs = ttlMs == NO_TTL ? ttlMs : timeMs + ttlMs;
    Version version = Version.ofValue(dot, timeMs, expiresAtMs, new byte[1]);
    return KeyState.ofDatedWrite(
        version, Bounds.computeNewWriteBoundMs(version, GRACE_MS), VersionVector.EMPTY);
  }
}
