package dev.weir.sim.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random hidden pauses of up to 5 of 7 hosts and random partitions free no value early, and hide a
 * value early by at most the pauses that precede its write.
 */
class HiddenPauseModelTest {
  private static final int TTL_SECONDS = 240;

  /** The error of a clock comparison, and the time that the reads take. */
  private static final long MAX_ERROR_MS = 1_100;

  /** {@code maxLagMs} is the total of the pauses before {@code startMs}. */
  private record Write(String key, long startMs, long maxLagMs, Response<WriteOutcome> response) {}

  private final List<Write> writes = new ArrayList<>();
  private final Random random = new Random();
  private SimulatedCluster cluster;
  private long totalPauseMs;

  /** In the first four, one node stores a lagging stamp of a write that is then stamped again. */
  static LongStream listSeeds() {
    return LongStream.concat(
            LongStream.of(48, 82, 177, 216),
            LongStream.range(0, Long.getLong("weir.pauseSeedCount", 8)))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAcknowledgedValueIsStoredForItsTtl(long seed) {
    runHistory(seed);

    for (Write write : writes) {
      runUntilMs(write.startMs + TTL_SECONDS * 1_000 - 1);
      if (write.response.isSuccess()) {
        assertThat(cluster.getReplicas(write.key))
            .as("%s with startMs=%d", write.key, write.startMs)
            .allMatch(host -> cluster.getDurableValues(host, write.key).size() == 1);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyAcknowledgedValueIsShownForItsTtlLessTheEarlierPauses(long seed) {
    runHistory(seed);
    writes.sort(Comparator.comparingLong(HiddenPauseModelTest::computeLastReadMs));

    for (Write write : writes) {
      runUntilMs(computeLastReadMs(write));
      if (write.response.isSuccess()) {
        assertThat(cluster.readValues(cluster.getHost(random.nextInt(7)), write.key))
            .as("%s with startMs=%d, maxLagMs=%d", write.key, write.startMs, write.maxLagMs)
            .hasSize(1);
      }
    }
  }

  private static long computeLastReadMs(Write write) {
    return write.startMs + TTL_SECONDS * 1_000 - write.maxLagMs - MAX_ERROR_MS;
  }

  private void runUntilMs(long timeMs) {
    cluster.runFor(Duration.ofMillis(Math.max(0, timeMs - getNowMs())));
  }

  private void runHistory(long seed) {
    random.setSeed(seed);
    cluster =
        SimulatedCluster.builder()
            .seed(seed)
            .nodeCount(7)
            .partitionCount(4)
            .setting("tombstone.grace_ms", "5000")
            .build();
    List<SimulatedHost> hosts = new ArrayList<>(cluster.getHosts());
    Collections.shuffle(hosts, random);
    List<SimulatedHost> pausable = new ArrayList<>(hosts.subList(0, 5));
    Collections.shuffle(hosts, random);
    List<SimulatedHost> coordinators = hosts.subList(0, 1 + random.nextInt(3));
    submitWrites(coordinators);
    for (int roundIndex = random.nextInt(3); roundIndex < 3; roundIndex++) {
      Collections.shuffle(pausable, random);
      List<SimulatedHost> paused = pausable.subList(0, 1 + random.nextInt(5));
      partitionNetwork(random.nextBoolean() ? paused : pausable.subList(0, random.nextInt(6)));
      pauseBothClocks(paused, 6_000 + random.nextInt(25_000));
      submitWrites(coordinators);
      partitionNetwork(pausable.subList(0, random.nextInt(6)));
      submitWrites(coordinators);
    }
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(10));
    // Slow wall clocks would keep a value although its TTL has ended on the stamp clock.
    hosts.forEach(host -> host.setClockSkewMs(0));
  }

  private void submitWrites(List<SimulatedHost> coordinators) {
    for (int count = random.nextInt(8); count > 0; count--) {
      String key = "key" + writes.size();
      var request = new WriteRequest(Key.of(key), new byte[1], new byte[1], 1, null, TTL_SECONDS);
      SimulatedHost coordinator = coordinators.get(random.nextInt(coordinators.size()));
      writes.add(
          new Write(key, getNowMs(), totalPauseMs, cluster.submitWrite(coordinator, request)));
      cluster.runFor(Duration.ofMillis(1L << random.nextInt(13)));
    }
  }

  private void pauseBothClocks(List<SimulatedHost> hosts, long pauseMs) {
    hosts.forEach(host -> host.getLoop().suspend());
    cluster.runFor(Duration.ofMillis(pauseMs));
    totalPauseMs += pauseMs;
    hosts.forEach(host -> host.setClockSkewMs(host.getClockSkewMs() - pauseMs));
    hosts.forEach(host -> host.getLoop().resume());
  }

  private void partitionNetwork(List<SimulatedHost> side) {
    cluster.getNetwork().heal();
    for (SimulatedHost sender : cluster.getHosts()) {
      for (SimulatedHost receiver : cluster.getHosts()) {
        if (side.contains(sender) != side.contains(receiver)) {
          cluster.getNetwork().blockLink(sender.getId(), receiver.getId());
        }
      }
    }
  }

  private long getNowMs() {
    return cluster.getSimulator().getNanos() / 1_000_000;
  }
}
