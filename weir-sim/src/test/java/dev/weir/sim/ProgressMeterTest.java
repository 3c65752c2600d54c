package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.ProgressMeter;
import dev.weir.core.runtime.WorkProgress;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressMeterTest {
  private final Simulator simulator = new Simulator(1);
  private final ProgressMeter meter = new ProgressMeter(new SimulatedLoop(simulator, "n0"));
  private long remainingCount = 5_000;

  @Test
  void stalledWorkHasNeitherRateNorEstimate() {
    assertThat(runTwentySeconds(0).remainingSeconds()).isEqualTo(30);

    simulator.runFor(Duration.ofSeconds(10));

    assertThat(meter.getProgress(remainingCount))
        .isEqualTo(new WorkProgress(2_000, 3_000, 0, null));
  }

  @Test
  void estimateIncludesNewWork() {
    assertThat(runTwentySeconds(50).remainingSeconds()).isEqualTo(80);
    assertThat(runTwentySeconds(150).remainingSeconds()).isNull();
  }

  private WorkProgress runTwentySeconds(long newCountPerSecond) {
    for (int second = 0; second < 20; second++) {
      simulator.runFor(Duration.ofSeconds(1));
      meter.recordDone(100);
      remainingCount += newCountPerSecond - 100;
      meter.getProgress(remainingCount);
    }
    return meter.getProgress(remainingCount);
  }
}
