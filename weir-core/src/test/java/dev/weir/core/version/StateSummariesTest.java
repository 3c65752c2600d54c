package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StateSummariesTest {
  private static final Key KEY = Key.of("k");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void includedStateAddsNothingInAMerge() {
    int replacedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      KeyState left = createState();
      KeyState right = createState();
      if (StateSummaries.summarizeState(KEY, left)
          .includes(StateSummaries.summarizeState(KEY, right))) {
        assertThat(left.merge(right)).isEqualTo(left);
        replacedCount += right.isEmpty() || right.equals(left) ? 0 : 1;
      } else {
        assertThat(left).isNotEqualTo(right);
      }
    }
    assertThat(replacedCount).isGreaterThan(100);
  }

  private KeyState createState() {
    KeyState state = KeyState.EMPTY;
    for (int count = random.nextInt(3); count > 0; count--) {
      byte[] writer = {(byte) random.nextInt(2)};
      byte[] value = {(byte) random.nextInt(2)};
      Dot dot =
          DotGenerator.createWriterDot(writer, random.nextInt(2), random.nextInt(3), value, null);
      long timeMs = 1 + random.nextInt(2) * 2L * Bounds.DEFAULT_GRACE_MS;
      long expiresAtMs = random.nextBoolean() ? Version.NEVER_EXPIRES : timeMs + 1_000;
      VersionVector context = random.nextBoolean() ? state.vector() : VersionVector.EMPTY;
      state =
          state.merge(KeyState.ofWrite(Version.ofValue(dot, timeMs, expiresAtMs, value), context));
    }
    return state;
  }
}
