package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadConcurrencyLimitTest {
  private final ReadConcurrencyLimit limit = new ReadConcurrencyLimit();

  /** Runs one interval with the limit in use, and returns the latency by Little's law. */
  private long runInterval(long readsPerSecond) {
    long latencyNanos = SECONDS.toNanos(limit.getCountLimit()) / readsPerSecond;
    limit.recordRead(latencyNanos, limit.getCountLimit());
    limit.closeInterval();
    return latencyNanos;
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 3_000, 30_000})
  void keepsReplicasBusyWithShortQueues(long readsPerSecond) {
    for (int interval = 0; interval < 100; interval++) {
      assertThat(runInterval(readsPerSecond))
          .isBetween(MILLISECONDS.toNanos(interval < 10 ? 0 : 40), MILLISECONDS.toNanos(250));
    }
  }

  @Test
  void burstAfterIdleIntervalStartsAtInitialLimit() {
    int initialCount = limit.getCountLimit();
    runInterval(100_000);
    assertThat(limit.getCountLimit()).isGreaterThan(initialCount);

    limit.closeInterval();

    assertThat(limit.getCountLimit()).isEqualTo(initialCount);
  }
}
