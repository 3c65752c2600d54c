package dev.weir.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.SimulatedLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node catches up beside new writes and a full repair, while clients saturate every loop. */
class SaturatedLoopTest {
  private static final int KEY_COUNT = 20_000;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final String VALUE = "v".repeat(1000);

  /** A step of 1 ms takes this long on a node that gets a fortieth of a core. */
  private static final long STARVED_STEP_MS = 40;

  private static final long STARVED_FOREGROUND_MS = 240;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(5).partitionCount(32).build();

  @ParameterizedTest
  @CsvSource({"40, 1", "800, 10"})
  void convergesWithinSixtySeconds(long foregroundMs, long stepMs) {
    assertConvergence(foregroundMs, stepMs, SaturatedLoopTest::computeServerSlice);
  }

  @Test
  void starvedNodesConvergeWithTwoThirdsOfEachPass() {
    assertConvergence(STARVED_FOREGROUND_MS, STARVED_STEP_MS, (nanos, isPreferred) -> 2 * nanos);
  }

  @Test
  void starvedNodesConvergeWithinSixtySeconds() {
    assertConvergence(
        STARVED_FOREGROUND_MS, STARVED_STEP_MS, SaturatedLoopTest::computeServerSlice);
  }

  private static long computeServerSlice(long foregroundNanos, boolean isPreferred) {
    return NettyEventLoop.computeSliceNanos(foregroundNanos, 0, isPreferred);
  }

  private void assertConvergence(
      long foregroundMs, long stepMs, BiFunction<Long, Boolean, Long> computeSlice) {
    cluster.runFor(Duration.ofSeconds(10));
    SimulatedHost returningHost = cluster.getHost(0);
    returningHost.crash();
    for (int index = 0; index < KEY_COUNT; index++) {
      submitWrite("missed", index);
      cluster.runFor(Duration.ofMillis(1));
    }
    cluster.runFor(SimulatedCluster.REQUEST_TIMEOUT);
    cluster.getHost(1).getNode().getRepair().startRepair(true);
    returningHost.start();
    long startMs = cluster.getSimulator().getWallClockMillis();
    long foregroundNanos = MILLISECONDS.toNanos(foregroundMs);
    for (SimulatedHost host : cluster.getHosts()) {
      SimulatedLoop loop = host.getLoop();
      loop.saturate(
          foregroundNanos,
          () -> computeSlice.apply(foregroundNanos, loop.isBackgroundPreferred()),
          MILLISECONDS.toNanos(stepMs));
      // The passes of different nodes are out of phase.
      cluster.runFor(Duration.ofMillis(foregroundMs * 3 / 10));
    }
    writeRepeatedly(0);

    Set<String> missingKeys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> "missed" + index)
            .filter(key -> cluster.getReplicas(key).contains(returningHost))
            .collect(Collectors.toCollection(HashSet::new));
    assertThat(missingKeys).isNotEmpty();
    long lastPollMs =
        startMs + SimulatedCluster.CONVERGENCE_TIMEOUT.minus(POLL_INTERVAL).toMillis();
    while (!missingKeys.isEmpty() && cluster.getSimulator().getWallClockMillis() <= lastPollMs) {
      cluster.runFor(POLL_INTERVAL);
      missingKeys.removeIf(key -> !cluster.getDurableValues(returningHost, key).isEmpty());
    }
    assertThat(missingKeys.size()).as("keys that the returning node lacks").isZero();
  }

  private void submitWrite(String keyPrefix, int index) {
    cluster.submitWrite(cluster.getHost(1 + index % 4), keyPrefix + index, VALUE);
  }

  private void writeRepeatedly(int index) {
    submitWrite("new", index);
    cluster.getSimulator().scheduleMillis(20, () -> writeRepeatedly(index + 1));
  }
}
