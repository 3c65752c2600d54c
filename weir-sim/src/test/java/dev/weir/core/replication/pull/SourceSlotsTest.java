package dev.weir.core.replication.pull;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceSlotsTest {
  private final Simulator simulator = new Simulator(1);
  private final SourceSlots slots =
      new SourceSlots(new SimulatedLoop(simulator, "receiver"), () -> 8);
  private long remainingKeyCount = 100_000;
  private final List<SourceSlots.Request> requests =
      IntStream.range(0, 10)
          .mapToObj(i -> slots.createRequest(2, i, () -> {}, () -> 0, () -> remainingKeyCount))
          .toList();

  private long countGrantedSlots() {
    simulator.runFor(Duration.ofMillis(10));
    return requests.stream().filter(slots::isGranted).count();
  }

  @Test
  void runsFourLongPullsOrShortOnesInEverySlot() {
    requests.forEach(slots::acquireSlot);
    assertThat(countGrantedSlots()).isEqualTo(4);

    remainingKeyCount = 100;
    slots.releaseSlot(requests.get(0));

    assertThat(countGrantedSlots()).isEqualTo(8);
  }
}
