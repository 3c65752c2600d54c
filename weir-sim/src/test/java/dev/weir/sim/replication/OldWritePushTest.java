package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedHost;
import dev.weir.sim.version.SingleKeyScenario;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OldWritePushTest extends SingleKeyScenario {
  OldWritePushTest() {
    super(3);
  }

  /** Without the exchange, a replica sees the others' complete times only in its own syncs. */
  @Test
  void backfillEndsAlthoughAPeerIsAheadInEverySync() {
    putSequence(first, 1, 0).getResult();
    waitUntilWatermarkPassesNow();
    fixture.disableExchange();
    for (SimulatedHost host : replicas) {
      host.crash();
      host.start();
      fixture.runSeconds(0.15);
    }
    fixture.runSeconds(30);

    for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
      fixture.runSeconds(0.1);
      assertThat(replicas)
          .noneMatch(
              host ->
                  IntStream.range(0, cluster.getView().getPartitionCount())
                      .anyMatch(host.getNode().getRepair()::hasPendingBackfill));
    }
  }
}
