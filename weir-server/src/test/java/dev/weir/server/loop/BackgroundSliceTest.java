package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundSliceTest {
  private static final long MS = 1_000_000;

  private final BackgroundSlice slice = new BackgroundSlice(0);

  @Test
  void doesNotProlongAPauseOfTheLoop() {
    slice.recordEmptyQueue(100 * MS);

    assertThat(slice.computeNanos(102 * MS, 112 * MS)).isEqualTo(MS);
  }

  @Test
  void givesALastingBacklogTwiceTheForegroundTime() {
    assertThat(slice.computeNanos(102 * MS, 112 * MS)).isEqualTo(20 * MS);
    assertThat(slice.computeNanos(112 * MS, 112 * MS)).isEqualTo(MS);
  }
}
