package dev.weir.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class BatchingPolicyTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long MAX_INTERVAL_NANOS = 2 * MILLISECOND;

  private final BatchingPolicy policy = new BatchingPolicy(MAX_INTERVAL_NANOS, 0);
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;

  /** Returns the share of a minute spent batching. {@code gap} maps an interval to the next gap. */
  private double runLoad(boolean isConcurrent, LongUnaryOperator gap) {
    long durationNanos = 60_000 * MILLISECOND;
    long batchedNanos = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      policy.recordRequest(nowNanos, isConcurrent);
      long intervalNanos = getIntervalNanos(nowNanos);
      long gapNanos = gap.applyAsLong(intervalNanos);
      batchedNanos += intervalNanos > 0 ? gapNanos : 0;
      nowNanos += gapNanos;
    }
    return (double) batchedNanos / durationNanos;
  }

  private long getIntervalNanos(long timeNanos) {
    return policy.getIntervalNanos(timeNanos, timeNanos / MILLISECOND);
  }

  private double runPoissonLoad(double requestsPerSecond) {
    return runLoad(true, unused -> (long) (random.nextExponential() * 1e9 / requestsPerSecond));
  }

  @Test
  void batchesSteadyOpenLoopLoad() {
    assertThat(runPoissonLoad(3_333)).isGreaterThan(0.95);
  }

  @Test
  void neverDelaysSparseRequests() {
    assertThat(runPoissonLoad(300)).isZero();
  }

  @Test
  void neverDelaysSequentialRequests() {
    assertThat(runLoad(false, unused -> 100_000)).isZero();
  }

  @Test
  void backsOffForClientsThatWaitForReplies() {
    assertThat(runLoad(true, intervalNanos -> (500_000 + intervalNanos) / 8)).isLessThan(0.07);
    assertThat(runPoissonLoad(3_333)).isGreaterThan(0.85);
  }

  @Test
  void noticesClientsThatChangeToWaitingForReplies() {
    runPoissonLoad(3_333);
    runLoad(true, intervalNanos -> (500_000 + intervalNanos) / 8);
    assertThat(runLoad(true, intervalNanos -> (500_000 + intervalNanos) / 8)).isLessThan(0.07);
  }

  @Test
  void shortensTheIntervalAtHighRatesAndDropsItWhenIdle() {
    runLoad(true, unused -> 10_000);
    assertThat(getIntervalNanos(nowNanos)).isBetween(300_000L, 350_000L);
    assertThat(getIntervalNanos(nowNanos + 30 * MILLISECOND)).isZero();
  }

  /** Sends 1,667 frames/s, and returns the interval. {@code spansMs} gives each frame's span. */
  private long runFrames(LongSupplier spansMs) {
    runLoad(
        true,
        unused -> {
          policy.recordFrame(6, spansMs.getAsLong());
          return 600_000;
        });
    return getIntervalNanos(nowNanos);
  }

  @Test
  void growsTheIntervalToHalfOfTheFramesSpanWithinALimit() {
    assertThat(runFrames(() -> 9)).isEqualTo(4_500_000);
    assertThat(runFrames(() -> Long.MAX_VALUE)).isEqualTo(3 * MAX_INTERVAL_NANOS);
    assertThat(runFrames(() -> 2)).isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void keepsTheIntervalDespiteSkewedClocksOrAFewPausedClients() {
    assertThat(runFrames(() -> random.nextLong(-10, 13))).isEqualTo(MAX_INTERVAL_NANOS);
    assertThat(runFrames(() -> random.nextInt(10) == 0 ? 500 : 1)).isEqualTo(MAX_INTERVAL_NANOS);
  }

  @Test
  void keepsTheIntervalForFewFramesOfManyRecords() {
    runLoad(
        true,
        unused -> {
          policy.recordFrame(100, 0);
          return MILLISECOND;
        });
    assertThat(getIntervalNanos(nowNanos)).isEqualTo(MAX_INTERVAL_NANOS);
  }
}
