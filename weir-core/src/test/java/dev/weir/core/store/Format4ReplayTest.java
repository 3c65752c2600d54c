package dev.weir.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import org.junit.jupiter.api.Test;

/** Each history has another result under {@link KeyState#merge}. */
class Format4ReplayTest {
  private static final long START_MS = 1_000_000;
  private static final long DAY_MS = 86_400_000;

  @Test
  void retryKeepsTheExpiryTimeOfTheFirstAttempt() {
    KeyState first = createWrite(1, START_MS, 60_000);
    KeyState retry = createWrite(1, START_MS + 50_000, 60_000);

    assertThat(replayDelta(first, retry).versions()).containsAll(first.versions());
    assertThat(first.merge(retry).versions()).isEqualTo(retry.versions());
  }

  @Test
  void retryWithALongerTtlExtendsTheValue() {
    KeyState retry = createWrite(1, START_MS + 50_000, DAY_MS);

    assertThat(replayDelta(createWrite(1, START_MS, 60_000), retry).versions())
        .extracting(Version::expiresAtMs)
        .containsExactly(START_MS + 50_000 + DAY_MS);
  }

  @Test
  void replacedValueStaysReplacedUntilItsOwnBound() {
    KeyState lower = createWrite(1, START_MS, 10 * DAY_MS);
    KeyState higher = createWrite(2, START_MS, 1_000);
    KeyState retry = createWrite(1, START_MS + DAY_MS, 10 * DAY_MS);
    Dot dot = lower.versions().get(0).dot();

    assertThat(replayDelta(replayDelta(higher, lower), retry).hasVersion(dot)).isFalse();
    assertThat(higher.merge(lower).merge(retry).hasVersion(dot)).isTrue();
  }

  @Test
  void supersededWriteIsSkippedIfItsRefusalMayBeLost() {
    KeyState higher = createWrite(2, START_MS, 1_000);
    KeyState lower = createWrite(1, START_MS, DAY_MS);

    assertThat(Format4Replay.replayDelta(higher, lower, /* mayLackRefusal= */ true))
        .isSameAs(higher);
    assertThat(replayDelta(higher, lower).vector().findEntry(lower.versions().get(0).dot()))
        .isNotNull();
  }

  private static KeyState replayDelta(KeyState current, KeyState delta) {
    return Format4Replay.replayDelta(current, delta, /* mayLackRefusal= */ false);
  }

  private static KeyState createWrite(long sequence, long timeMs, long ttlMs) {
    var dot = new Dot(new Actor(true, new byte[1]), sequence, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, timeMs, timeMs + ttlMs, new byte[1]), VersionVector.EMPTY);
  }
}
