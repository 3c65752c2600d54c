package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Every write succeeds while its coordinator reaches two healthy nodes, whichever they are. */
class ReachablePairTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);

  /** What happens to a node outside the healthy set. */
  enum Outage {
    PARTITIONED,
    CRASHED,
    STALLED_DISK,
    FULL_DISK
  }

  @ParameterizedTest
  @CsvSource({"12, 4, 2000", "120, 2, 200"})
  void minorityAcceptsWritesFromTheStartOfAPartition(
      int nodeCount, int healthyCount, int writesPerSecond) {
    checkWrites(
        new Random(1), nodeCount, healthyCount, writesPerSecond, List.of(Outage.PARTITIONED));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pair.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomHealthySetAcceptsWrites(long seed) {
    var random = new Random(new SplittableRandom(seed).nextLong());
    List<Outage> outages =
        random
            .ints(random.nextInt(1, 4), 0, Outage.values().length)
            .mapToObj(index -> Outage.values()[index])
            .toList();
    checkWrites(
        random, random.nextInt(8, 25), random.nextInt(2, 4), 1 << random.nextInt(1, 9), outages);
  }

  private static void checkWrites(
      Random random, int nodeCount, int healthyCount, int writesPerSecond, List<Outage> outages) {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .seed(random.nextLong())
            .nodeCount(nodeCount)
            .partitionCount(64)
            .build();
    cluster.runFor(Duration.ofMillis(random.nextInt(1_000, 2_000)));
    List<SimulatedHost> hosts = new ArrayList<>(cluster.getHosts());
    Collections.shuffle(hosts, random);
    List<SimulatedHost> healthy = hosts.subList(0, healthyCount);
    for (SimulatedHost host : hosts.subList(healthyCount, nodeCount)) {
      switch (outages.get(random.nextInt(outages.size()))) {
        case PARTITIONED ->
            healthy.forEach(
                other -> {
                  cluster.getNetwork().blockLink(host.getId(), other.getId());
                  cluster.getNetwork().blockLink(other.getId(), host.getId());
                });
        case CRASHED -> host.crash();
        case STALLED_DISK -> host.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
        case FULL_DISK -> host.getDisk().setCondition(SimulatedDisk.Condition.FULL);
      }
    }

    List<Response<WriteOutcome>> responses = new ArrayList<>();
    for (int index = 0; index < writesPerSecond * FAULT_DURATION.toSeconds(); index++) {
      responses.add(
          cluster.submitWrite(healthy.get(random.nextInt(healthyCount)), "key" + index, "value"));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(writesPerSecond));
    }
    assertThat(
            responses.stream().map(cluster::waitForResponse).map(Response::getErrorCode).distinct())
        .containsOnlyNulls();

    cluster.getNetwork().heal();
    for (SimulatedHost host : hosts) {
      host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
      host.start();
    }
    cluster.waitUntilConverged();
    for (int index = 0; index < responses.size(); index++) {
      for (SimulatedHost replica : cluster.getReplicas("key" + index)) {
        assertThat(cluster.getDurableValues(replica, "key" + index)).containsExactly("value");
      }
    }
  }
}
