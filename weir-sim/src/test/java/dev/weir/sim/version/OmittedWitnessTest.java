package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of five holders confirms dots slowly, and then the disks of three others fail. */
class OmittedWitnessTest extends SingleKeyScenario {
  OmittedWitnessTest() {
    super(5);
    fixture.runSeconds(5);
    cluster.getNetwork().delayFrames(fallbacks.get(1).getId(), TOKEN_REQUEST_ID + 128, 60);
    for (int index = 0; index < 5; index++) {
      assertThat(writeKey(first, null, 0, "earlier", null, 0).isSuccess()).isTrue();
      fixture.runSeconds(0.1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILING", "STALLED"})
  void writeUsesTheSlowHolderOnceTheOthersKnowThatTheirDisksFail(
      SimulatedDisk.Condition condition) {
    failDisks(condition);
    fixture.runSeconds(1.5);

    assertThat(writeKey(first, null, 0, "value", null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  @ExpectedToFail(
      value = "VE-57: only the nodes that have confirmed a dot can acknowledge its write",
      withExceptions = AssertionError.class)
  void writeUsesTheSlowHolderIfThreeDisksStallAtItsStart() {
    failDisks(SimulatedDisk.Condition.STALLED);

    assertThat(writeKey(first, null, 0, "value", null, 0).isSuccess()).isTrue();
  }

  private void failDisks(SimulatedDisk.Condition condition) {
    for (SimulatedHost host : List.of(second, third, fallbacks.get(0))) {
      host.getDisk().setCondition(condition);
    }
  }
}
