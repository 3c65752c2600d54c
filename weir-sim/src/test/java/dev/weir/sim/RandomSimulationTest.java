package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.random.Fault;
import dev.weir.sim.random.FaultProfile;
import dev.weir.sim.random.RandomSimulation;
import dev.weir.sim.random.SeedRunner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomSimulationTest {
  private static final int SEED_COUNT = 300;

  @Test
  void keepsPromisesUnderEveryFault() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(0, SEED_COUNT, null, Throwable::printStackTrace);
    assertThat(summary.failures()).extracting(Throwable::getMessage).isEmpty();
    for (Fault fault : Fault.values()) {
      assertThat(summary.counters().get("fault " + fault)).as(fault.name()).isPositive();
    }
    for (String outcome :
        List.of(
            "direct write",
            "direct read",
            "direct SUPERSEDED",
            "direct UNAVAILABLE",
            "write OK",
            "report OK",
            "report HINTED",
            "write HINTED",
            "read QUORUM",
            "read STALE",
            "error UNAVAILABLE",
            "read of a restarted sequence",
            "collected key",
            "exported page",
            "restored page",
            "relaxation RETRY_EXTENDS_TTL",
            "relaxation UNACKNOWLEDGED_HIGHER_SEQUENCE",
            "relaxation EXPIRY_BY_MEASURED_AGE",
            "accepted remove node by force",
            "accepted replace node",
            "transfer FENCED",
            "restoration_finished",
            "restoration_suspended",
            "node_readmitted",
            "accepted abort transfer",
            "accepted force transfer")) {
      assertThat(summary.counters().get(outcome)).as(outcome).isPositive();
    }
  }

  /** Only about one in several hundred other seeds lasts until a fence. */
  @Test
  void keepsPromisesAcrossFences() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(0, 20, FaultProfile.FENCES, Throwable::printStackTrace);

    assertThat(summary.failures()).extracting(Throwable::getMessage).isEmpty();
    assertThat(summary.counters().get("node_fenced")).isGreaterThan(2);
  }

  @Test
  void keepsPromisesAtFloorsAndLimits() {
    SeedRunner.Summary summary =
        SeedRunner.runSeeds(
            RandomSimulation.FIRST_TINY_LIMITS_SEED, 60, null, Throwable::printStackTrace);

    assertThat(summary.failures()).extracting(Throwable::getMessage).isEmpty();
    assertThat(summary.counters().get("error SIBLINGS")).isPositive();
    assertThat(summary.counters().get("copy with markers that a context may omit")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void replaysSeedExactly(long seed) {
    List<String> trace = new ArrayList<>();
    List<String> replayedTrace = new ArrayList<>();
    long traceHash = RandomSimulation.runSeed(seed, null, trace::add).traceHash();
    RandomSimulation.runSeed(seed, null, replayedTrace::add);
    assertThat(replayedTrace).isEqualTo(trace);
    assertThat(RandomSimulation.runSeed(seed, null, null).traceHash()).isEqualTo(traceHash);
  }
}
