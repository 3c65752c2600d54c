package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadQuorumTest {
  private static final String KEY = "vehicle-17";

  private static final String LARGE_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);

  private final SimulatedCluster cluster = SimulatedCluster.builder().build();
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost coordinator = replicas.get(0);

  @Test
  void readIsHedgedPastAPausedReplica() {
    cluster.writeValue(coordinator, KEY, "speed=40");
    cluster.runFor(Duration.ofMillis(100));
    replicas.get(1).getLoop().pause();

    Response<ReadResult> read = cluster.submitRead(coordinator, KEY, false);
    cluster.runUntil(read::isDone, Duration.ofMillis(30));

    assertThat(SimulatedCluster.decodeValues(read.getResult().siblings()))
        .containsExactly("speed=40");
  }

  @Test
  void retryAtFailingReplicaKeepsSlowRepliesOfOtherTwo() {
    cluster.writeValue(coordinator, KEY, "speed=40");
    cluster.runFor(Duration.ofSeconds(1));
    coordinator.getDisk().setCondition(SimulatedDisk.Condition.FAILING);
    // A read then takes 450 to 1,350 ms.
    replicas.subList(1, 3).forEach(host -> host.getDisk().setSyncLatency(Duration.ofSeconds(9)));

    for (Response<ReadResult> read : submitReads(20, false)) {
      assertThat(
              SimulatedCluster.decodeValues(cluster.waitForResponse(read).getResult().siblings()))
          .containsExactly("speed=40");
    }
  }

  @Test
  void readWithoutAQuorumIsRefusedUnlessItAllowsAStaleResult() {
    cluster.writeValue(coordinator, KEY, "speed=40");
    replicas.get(1).crash();
    replicas.get(2).getLoop().pause();

    Response<ReadResult> strict = cluster.submitRead(coordinator, KEY, false);
    ReadResult stale =
        cluster.waitForResponse(cluster.submitRead(coordinator, KEY, true)).getResult();

    assertThat(cluster.waitForResponse(strict).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stale.source()).isEqualTo(ReadSource.STALE);
    assertThat(SimulatedCluster.decodeValues(stale.siblings())).containsExactly("speed=40");
  }

  @Test
  void readDoesNotWaitForTheLeaseOfTheLastReplica() {
    replicas.subList(1, 3).forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(10));

    Response<ReadResult> read = cluster.submitRead(coordinator, KEY, false);
    cluster.runFor(Duration.ofMillis(100));

    assertThat(read.isDone()).isTrue();
    assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void staleReadFindsAWriteThatOnlyFallbacksHold() {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    replicas.forEach(SimulatedHost::crash);

    assertThat(cluster.writeValue(fallback, KEY, "speed=40")).isEqualTo(WriteOutcome.HINTED);
    ReadResult stale = cluster.waitForResponse(cluster.submitRead(fallback, KEY, true)).getResult();

    assertThat(SimulatedCluster.decodeValues(stale.siblings())).containsExactly("speed=40");
  }

  private List<Response<ReadResult>> submitReads(int readCount, boolean allowsStale) {
    return Stream.generate(() -> cluster.submitRead(coordinator, KEY, allowsStale))
        .limit(readCount)
        .toList();
  }

  private void assertLargeValue(Response<ReadResult> read, ReadSource expectedSource) {
    ReadResult result = cluster.waitForResponse(read).getResult();
    assertThat(result.source()).isEqualTo(expectedSource);
    assertThat(SimulatedCluster.decodeValues(result.siblings())).containsExactly(LARGE_VALUE);
  }

  @Test
  void concurrentReadsOfALargeValueAreFetchedAFewAtATime() {
    cluster.writeValue(coordinator, KEY, LARGE_VALUE);
    cluster.runFor(Duration.ofSeconds(1));

    List<Response<ReadResult>> reads = submitReads(40, false);
    // The reads reserve their bytes in the order of the replies, not of the requests.
    cluster.runUntil(
        () -> reads.stream().filter(Response::isDone).count() >= 2,
        SimulatedCluster.REQUEST_TIMEOUT);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != ReplicaProtocol.READ.id() && id != ReplicaProtocol.LIVE_READ.id());
    cluster.runFor(Duration.ofMillis(100));
    // The first read, and up to three groups of 4 that started before the filter.
    assertThat(reads).filteredOn(Response::isDone).hasSizeLessThanOrEqualTo(13);

    cluster.runFor(Duration.ofSeconds(3));
    // All but those 13, and the group of 4 whose requests were dropped.
    assertThat(reads)
        .filteredOn(read -> read.getErrorCode() == ErrorCode.OVERLOADED)
        .hasSizeGreaterThanOrEqualTo(23);
    cluster.getNetwork().setFrameFilter((sender, receiver, id) -> true);
    cluster.runFor(Duration.ofSeconds(3));
    submitReads(40, false).forEach(read -> assertLargeValue(read, ReadSource.QUORUM));
  }

  /** The store omits all values by the stored size, which includes the expired sibling. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void concurrentReadsReturnTheLiveSiblingWhileALargeOneIsCollected(long seed) {
    SimulatedCluster collecting =
        SimulatedCluster.builder().seed(seed).setting("tombstone.grace_ms", "5000").build();
    var random = new Random(seed);
    SimulatedHost host = collecting.getHost(0);
    byte[] largeValue = new byte[(32 + random.nextInt(64)) << 10];
    var expiring = new WriteRequest(new Key(KEY.getBytes(UTF_8)), largeValue, null, 0, null, 1);
    collecting.waitForResponse(collecting.submitWrite(host, expiring)).getResult();
    collecting.writeValue(host, KEY, "small");
    collecting.runFor(Duration.ofSeconds(2));

    for (int step = 0; step < 200; step++) {
      for (var read :
          Stream.generate(() -> collecting.submitRead(host, KEY, false)).limit(40).toList()) {
        ReadResult result = collecting.waitForResponse(read).getResult();
        assertThat(SimulatedCluster.decodeValues(result.siblings())).containsExactly("small");
      }
      collecting.runFor(Duration.ofMillis(random.nextInt(600)));
    }
  }

  @Test
  void staleReadsReturnALargeValueBesideReadsWithoutAQuorum() {
    cluster.writeValue(coordinator, KEY, LARGE_VALUE);
    cluster.runFor(Duration.ofSeconds(1));
    replicas.get(1).getLoop().pause();
    replicas.get(2).getLoop().pause();

    submitReads(20, false);
    submitReads(10, true).forEach(read -> assertLargeValue(read, ReadSource.STALE));
  }

  @Test
  void readRepairsAReplicaThatMissedTheWrite() {
    int writeMessageId = 1;
    int firstAntiEntropyMessageId = 50;
    int lastHandoffMessageId = 89;
    int claimMessageId = 60;
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !(id == writeMessageId && receiver.equals(coordinator.getId()))
                    && (id < firstAntiEntropyMessageId
                        || id > lastHandoffMessageId
                        || id == claimMessageId));
    cluster.writeValue(replicas.get(1), KEY, "speed=40");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getDurableValues(coordinator, KEY)).isEmpty();

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("speed=40");
    cluster.runFor(Duration.ofMillis(500));

    assertThat(cluster.getDurableValues(coordinator, KEY)).containsExactly("speed=40");
  }
}
