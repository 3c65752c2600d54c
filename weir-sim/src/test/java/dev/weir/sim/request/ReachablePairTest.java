package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A write succeeds exactly if its coordinator reaches two healthy holders, whichever they are. */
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

  @ParameterizedTest
  @CsvSource({"12, 2", "24, 3", "20, 5"})
  void isolatedZoneAcceptsEveryKey(int nodeCount, int zoneCount) {
    var builder = SimulatedCluster.builder().nodeCount(nodeCount).zoneCount(zoneCount);
    SimulatedCluster cluster = builder.partitionCount(32).build();
    cluster.getHosts().stream()
        .filter(host -> !host.getDescriptor().zone().equals("z0"))
        .forEach(cluster::isolateHost);

    List<Response<WriteOutcome>> responses =
        IntStream.range(0, 200)
            .mapToObj(index -> cluster.submitWrite(cluster.getHost(0), "key" + index, "value"))
            .toList();

    assertThat(responses).allMatch(response -> cluster.waitForResponse(response).isSuccess());
  }

  @Test
  void restartedFallbackWritesWithAFallbackThatIsNoClockSource() {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .nodeCount(15)
            .partitionCount(4)
            .setting("tombstone.grace_ms", "5000")
            .build();
    // The first horizon confirms all stamp clocks, after which few frames carry their state.
    cluster.runFor(Duration.ofSeconds(10));
    SimulatedHost coordinator = cluster.getHost(6);
    SimulatedHost peer = cluster.getHost(5);
    assertThat(cluster.getFallbacks("k0")).contains(coordinator, peer);
    cluster.getHosts().stream()
        .filter(host -> host != coordinator && host != peer)
        .forEach(cluster::isolateHost);
    coordinator.crash();
    coordinator.start();
    cluster.runFor(FAULT_DURATION);

    var request = new WriteRequest(Key.of("k0"), new byte[1], new byte[1], 1, null, 0);

    assertThat(cluster.waitForResponse(cluster.submitWrite(coordinator, request)).getResult())
        .isEqualTo(WriteOutcome.HINTED);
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
    List<SimulatedHost> pair =
        hosts.stream().filter(host -> isHolder(cluster, host, "key0")).limit(2).toList();
    hosts.sort(Comparator.comparing(host -> !pair.contains(host)));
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
    List<String> storedKeys = new ArrayList<>();
    for (int index = 0; index < responses.size(); index++) {
      String key = "key" + index;
      boolean isAcknowledged = cluster.waitForResponse(responses.get(index)).isSuccess();
      assertThat(isAcknowledged)
          .as(key)
          .isEqualTo(healthy.stream().filter(host -> isHolder(cluster, host, key)).count() >= 2);
      if (isAcknowledged) {
        storedKeys.add(key);
      }
    }

    cluster.getNetwork().heal();
    for (SimulatedHost host : hosts) {
      host.getDisk().setCondition(SimulatedDisk.Condition.HEALTHY);
      host.start();
    }
    cluster.waitUntilConverged();
    for (String key : storedKeys) {
      for (SimulatedHost replica : cluster.getReplicas(key)) {
        assertThat(cluster.getDurableValues(replica, key)).containsExactly("value");
      }
    }
  }

  private static boolean isHolder(SimulatedCluster cluster, SimulatedHost host, String key) {
    return cluster.getReplicas(key).contains(host) || cluster.getFallbacks(key).contains(host);
  }
}
