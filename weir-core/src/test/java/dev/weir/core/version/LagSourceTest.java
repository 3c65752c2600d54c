package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagSourceTest {
  private static final long MINUTE_MS = 60_000;
  private static final long SLOW_CLOCK_OFFSET_MS = 7_200_000;

  @Test
  void eachOfHundredLagsKeepsItsLength() {
    assertSeparateLengths(100);
  }

  @Test
  void eachOfTenLagsKeepsItsLength() {
    assertSeparateLengths(10);
  }

  @Test
  void mergeOrderDoesNotChangeTheSources() {
    StampLag lag = mergeLags(IntStream.rangeClosed(1, 20));

    assertThat(lag.sources())
        .hasSize(20)
        .isEqualTo(mergeLags(IntStream.rangeClosed(1, 20).map(it -> 21 - it)).sources())
        .isEqualTo(LagSource.LIST_CODEC.fromBytes(LagSource.LIST_CODEC.toBytes(lag.sources())));
  }

  @Test
  void horizonDropsOnlyTheSourcesThatItHasPassed() {
    StampLag lag = mergeLags(IntStream.rangeClosed(1, 20)).dropIfPassed(16 * MINUTE_MS);

    assertThat(lag).isEqualTo(mergeLags(IntStream.rangeClosed(16, 20)));
  }

  private static void assertSeparateLengths(int lagCount) {
    StampLag lag = mergeLags(IntStream.rangeClosed(1, lagCount));
    for (int minutes = 1; minutes <= lagCount; minutes++) {
      assertThat(lag.getLagMs(createValue(minutes))).isEqualTo(minutes * MINUTE_MS);
    }
  }

  private static StampLag mergeLags(IntStream lagMinutes) {
    return lagMinutes
        .mapToObj(
            it ->
                new StampLag(
                    WriteRange.ofWrite(createValue(it), (it + 1) * MINUTE_MS),
                    it * MINUTE_MS,
                    SLOW_CLOCK_OFFSET_MS))
        .reduce(StampLag.NONE, StampLag::merge);
  }

  private static Version createValue(int lagMinutes) {
    long timeMs = lagMinutes * MINUTE_MS;
    return Version.ofValue(
        new Dot(new Actor(true, new byte[1]), 1, 0), timeMs, timeMs + MINUTE_MS, new byte[1]);
  }
}
