package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LagSourceTest {
  private static final long MINUTE_MS = 60_000;
  private static final long SLOW_CLOCK_OFFSET_MS = 3_600_000;

  @Test
  void eachOfNineLagsKeepsItsLength() {
    assertSeparateLengths(9);
  }

  @Test
  @ExpectedToFail("VE-12: the lags beyond the eighth share one length")
  void eachOfTenLagsKeepsItsLength() {
    assertSeparateLengths(10);
  }

  @Test
  void overflowShortensNoLagAndConverges() {
    StampLag lag = mergeLags(IntStream.rangeClosed(1, 20));

    for (int minutes = 1; minutes <= 20; minutes++) {
      assertThat(lag.getLagMs(createValue(minutes))).isGreaterThanOrEqualTo(minutes * MINUTE_MS);
    }
    assertThat(lag.sources())
        .hasSize(9)
        .isEqualTo(mergeLags(IntStream.rangeClosed(1, 20).map(it -> 21 - it)).sources())
        .isEqualTo(LagSource.LIST_CODEC.fromBytes(LagSource.LIST_CODEC.toBytes(lag.sources())));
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
                    WriteRange.ofWrite(createValue(it), 1), it * MINUTE_MS, SLOW_CLOCK_OFFSET_MS))
        .reduce(StampLag.NONE, StampLag::merge);
  }

  private static Version createValue(int lagMinutes) {
    long timeMs = lagMinutes * MINUTE_MS;
    return Version.ofValue(
        new Dot(new Actor(true, new byte[1]), 1, 0), timeMs, timeMs + MINUTE_MS, new byte[1]);
  }
}
