package dev.weir.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  @Test
  void batchesLongerForMoreConnections() {
    runTicks(200, 2, LOADED_COUNT, 6);
    assertThat(control.getFlushIntervalNanos()).isBetween(1L, MILLISECOND_NANOS);

    runTicks(1, 2, LOADED_COUNT, 120);
    assertThat(control.getFlushIntervalNanos()).isGreaterThan(5 * MILLISECOND_NANOS);

    runTicks(200, 0, LOADED_COUNT, 120);
    assertThat(control.getFlushIntervalNanos()).isZero();
  }

  @Test
  void ignoresLightTrafficAndOneSlowNode() {
    runTicks(100, 25, LOADED_COUNT - 1, 12);
    assertThat(control.getFlushIntervalNanos()).isZero();

    for (int index = 1; index < 300; index++) {
      control.recordProbe(index % 3 == 0 ? 500 * MILLISECOND_NANOS : 0);
      runTicks(1, 0, LOADED_COUNT, 3);
    }
    assertThat(control.getFlushIntervalNanos()).isZero();
  }

  /** The path is a queue that sends 10,000 packets/s, and each of 60,000 requests/s can be one. */
  @Test
  void settlesAtTheIntervalThatAPathLimitedByPacketsCarries() {
    double queueNanos = 0;
    var queuesNanos = new DoubleSummaryStatistics();
    for (int tick = 0; tick < 4_000; tick++) {
      double packetRate = Math.min(60_000, 120e9 / Math.max(1, control.getFlushIntervalNanos()));
      queueNanos = Math.max(0, queueNanos + (packetRate / 10_000 - 1) * NodeHealth.TICK_NANOS);
      control.recordProbe((long) queueNanos);
      runTicks(1, 0, LOADED_COUNT, 120);
      if (tick >= 3_000) {
        queuesNanos.accept(queueNanos);
      }
    }
    assertThat(queuesNanos.getAverage()).isLessThan(10 * MILLISECOND_NANOS);
  }
}
