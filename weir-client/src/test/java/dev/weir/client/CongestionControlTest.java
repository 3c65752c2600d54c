package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionControlTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int LOADED_COUNT = CongestionControl.MIN_REQUEST_COUNT_PER_TICK;

  private final CongestionControl control = new CongestionControl(0, 0);
  private long nowNanos;

  private void runTicks(int tickCount, double latenessMs, int requestCount, int connectionCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      IntStream.range(0, requestCount).forEach(unused -> control.recordRequest());
      nowNanos += NodeHealth.TICK_NANOS + (long) (latenessMs * MILLISECOND_NANOS);
      control.recordTick(connectionCount, nowNanos);
    }
  }

  private double measureDirectShare() {
    return IntStream.range(0, 100).filter(unused -> control.tryReserveDirectRequest(true)).count()
        / 100.0;
  }

  @Test
  void batchesForManyConnectionsBeforeItUsesCoordinators() {
    runTicks(200, 2, LOADED_COUNT, 6);
    assertThat(control.getFlushIntervalNanos()).isBetween(1L, MILLISECOND_NANOS);

    runTicks(1, 2, LOADED_COUNT, 120);
    assertThat(control.getFlushIntervalNanos()).isGreaterThan(5 * MILLISECOND_NANOS);
    assertThat(measureDirectShare()).isOne();
  }

  @Test
  void usesCoordinatorsWhileTheLoopIsLateAndReturnsAfterwards() {
    runTicks(14, 25, LOADED_COUNT, 12);
    assertThat(measureDirectShare()).isZero();
    assertThat(control.tryReserveDirectRequest(false)).isFalse();

    runTicks(200, 0, LOADED_COUNT, 12);
    assertThat(measureDirectShare()).isOne();
    assertThat(control.getFlushIntervalNanos()).isZero();
  }

  @Test
  void ignoresOnePauseLightTrafficAndOneSlowNode() {
    runTicks(1, 5_000, LOADED_COUNT, 12);
    assertThat(measureDirectShare()).isOne();

    runTicks(100, 25, LOADED_COUNT - 1, 12);
    assertThat(measureDirectShare()).isOne();

    for (int index = 0; index < 300; index++) {
      control.recordProbe(index % 3 == 0 ? 500 * MILLISECOND_NANOS : 0, 0);
      runTicks(1, 0, LOADED_COUNT, 3);
    }
    assertThat(measureDirectShare()).isOne();
  }

  /** The path is a queue that sends 10,000 packets/s, and each of 60,000 requests/s can be one. */
  @Test
  void batchesAndStaysDirectOnAPathThatIsLimitedByPackets() {
    double queueNanos = 0;
    var shares = new DoubleSummaryStatistics();
    for (int tick = 0; tick < 4_000; tick++) {
      double packetRate = Math.min(60_000, 120e9 / Math.max(1, control.getFlushIntervalNanos()));
      queueNanos = Math.max(0, queueNanos + (packetRate / 10_000 - 1) * NodeHealth.TICK_NANOS);
      control.recordProbe((long) queueNanos, 0);
      runTicks(1, 0, LOADED_COUNT, 120);
      if (tick >= 3_000) {
        shares.accept(measureDirectShare());
      }
    }

    assertThat(shares.getAverage()).isGreaterThan(0.95);
  }

  /** The link is a queue that sends {@code capacity} copies of each write. */
  @ParameterizedTest
  @ValueSource(doubles = {1.3, 2, 2.7})
  void settlesAtTheShareThatTheLinkCarries(double capacity) {
    double queueNanos = 0;
    var shares = new DoubleSummaryStatistics();
    for (int tick = 0; tick < 2_000; tick++) {
      double share = measureDirectShare();
      double excess = (1 + 2 * share) / capacity - 1;
      queueNanos = Math.max(0, queueNanos + excess * NodeHealth.TICK_NANOS);
      control.recordProbe((long) queueNanos, 0);
      runTicks(1, 0, LOADED_COUNT, 12);
      if (tick >= 1_000) {
        shares.accept(share);
      }
    }

    double expectedShare = (capacity - 1) / 2;
    assertThat(shares.getMin()).isGreaterThan(expectedShare - 0.1);
    assertThat(shares.getMax()).isLessThan(expectedShare + 0.1);
  }

  /** A node cannot report the delay that its saturated host adds outside the process. */
  @Test
  void staysDirectWhileCoordinatorsWouldWaitLongerInTheNodes() {
    for (int tick = 0; tick < 400; tick++) {
      control.recordProbe(50 * MILLISECOND_NANOS, 20 * MILLISECOND_NANOS);
      runTicks(1, 15, LOADED_COUNT, 12);
    }

    assertThat(measureDirectShare()).isOne();
    assertThat(control.getFlushIntervalNanos()).isGreaterThan(MILLISECOND_NANOS);
  }

  @Test
  void staysDirectIfTheLoopAndThePathKeepUpBetweenPauses() {
    for (int pauseIndex = 0; pauseIndex < 100; pauseIndex++) {
      IntStream.range(0, 20).forEach(unused -> control.recordProbe(60 * MILLISECOND_NANOS, 0));
      runTicks(2, 25, LOADED_COUNT, 120);
      assertThat(measureDirectShare()).isOne();

      control.recordProbe(0, 0);
      runTicks(2, 0, LOADED_COUNT, 120);
    }
  }
}
