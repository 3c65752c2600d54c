package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests without a quorum must not delay or displace requests that have one. */
class PartitionLatencyTest {
  private static final String KEY = "vehicle-17";
  private static final int MAX_LATENCY_MS = 200;

  private record Request(String description, int startMs, Response<?> response) {}

  /** One coordinator gets the fleet's write rate, and as many reads. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void reachableQuorumAnswersQuicklyFromTheStartOfAPartition(long seed) {
    SimulatedCluster cluster =
        SimulatedCluster.builder().seed(seed).nodeCount(12).partitionCount(64).build();
    var random = new Random(seed);
    List<SimulatedHost> hosts = new ArrayList<>(cluster.getHosts());
    Collections.shuffle(hosts, random);
    List<SimulatedHost> nearSide = hosts.subList(0, 4 + random.nextInt(5));
    SimulatedHost coordinator = nearSide.get(0);
    cluster.runFor(Duration.ofSeconds(3));
    for (SimulatedHost near : nearSide) {
      for (SimulatedHost far : hosts.subList(nearSide.size(), hosts.size())) {
        cluster.getNetwork().blockLink(near.getId(), far.getId());
        cluster.getNetwork().blockLink(far.getId(), near.getId());
      }
    }

    var requests = new ArrayDeque<Request>();
    int checkedCount = 0;
    for (int nowMs = 0; nowMs < 3_000; nowMs++) {
      for (int index = 0; index < 3; index++) {
        String key = "key" + random.nextInt();
        Response<ReadResult> read = cluster.submitRead(coordinator, key, false);
        Response<WriteOutcome> write = cluster.submitWrite(coordinator, key, "v");
        if (cluster.getReplicas(key).stream().filter(nearSide::contains).count() >= 2) {
          requests.add(new Request("read of " + key, nowMs, read));
          requests.add(new Request("write of " + key, nowMs, write));
        }
      }
      cluster.runFor(Duration.ofMillis(1));
      while (!requests.isEmpty() && nowMs + 1 - requests.element().startMs() >= MAX_LATENCY_MS) {
        Request request = requests.remove();
        assertThat(request.response().isSuccess())
            .as("%s at startMs=%d", request.description(), request.startMs())
            .isTrue();
        checkedCount++;
      }
    }
    assertThat(checkedCount).isBetween(1_000, 16_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4})
  void readFailsAtOnceWhenTwoReplicasHaveBeenSilentAndSucceedsWhenTheyResume(long seed) {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(seed).build();
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    cluster.writeValue(replicas.get(0), KEY, "v");
    replicas.subList(1, 3).forEach(host -> host.getLoop().pause());
    cluster.runFor(Duration.ofMillis(1_300));

    Response<ReadResult> read = cluster.submitRead(replicas.get(0), KEY, false);
    cluster.runUntil(read::isDone, Duration.ofMillis(30));
    assertThat(read.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);

    replicas.subList(1, 3).forEach(host -> host.getLoop().resume());
    // The coordinator skips both until the first message of either has crossed the network.
    cluster.runFor(Duration.ofMillis(2));
    assertThat(cluster.readValues(replicas.get(0), KEY)).containsExactly("v");
  }

  @Test
  void readWaitsForReplicasThatPauseBriefly() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();
    List<SimulatedHost> replicas = cluster.getReplicas(KEY);
    cluster.writeValue(replicas.get(0), KEY, "v");
    replicas.subList(1, 3).forEach(host -> host.getLoop().pause());

    Response<ReadResult> read = cluster.submitRead(replicas.get(0), KEY, false);
    cluster.runFor(Duration.ofMillis(600));
    replicas.get(1).getLoop().resume();

    assertThat(cluster.waitForResponse(read).getResult().siblings()).hasSize(1);
  }

  @Test
  void readsCannotFillTheWindowsThatWritesUse() {
    SimulatedCluster cluster =
        SimulatedCluster.builder().setting("peer.window_requests", "16").build();
    SimulatedHost coordinator = cluster.getReplicas(KEY).get(0);
    for (int index = 0; index < 100; index++) {
      cluster.submitRead(coordinator, KEY, false);
    }
    assertThat(cluster.writeValue(coordinator, KEY, "v")).isEqualTo(WriteOutcome.OK);
  }
}
