package dev.weir.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.coordinator.ReadResult;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadQuorumTest {
  private static final String KEY = "vehicle-17";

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
  void staleReadFindsAWriteThatOnlyFallbacksHold() {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    replicas.forEach(SimulatedHost::crash);

    assertThat(cluster.writeValue(fallback, KEY, "speed=40")).isEqualTo(WriteOutcome.HINTED);
    ReadResult stale = cluster.waitForResponse(cluster.submitRead(fallback, KEY, true)).getResult();

    assertThat(SimulatedCluster.decodeValues(stale.siblings())).containsExactly("speed=40");
  }

  @Test
  void readRepairsAReplicaThatMissedTheWrite() {
    int writeMessageId = 1;
    int firstAntiEntropyMessageId = 50;
    int lastHandoffMessageId = 89;
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !(id == writeMessageId && receiver.equals(coordinator.getId()))
                    && (id < firstAntiEntropyMessageId || id > lastHandoffMessageId));
    cluster.writeValue(replicas.get(1), KEY, "speed=40");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getDurableValues(coordinator, KEY)).isEmpty();

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("speed=40");
    cluster.runFor(Duration.ofMillis(500));

    assertThat(cluster.getDurableValues(coordinator, KEY)).containsExactly("speed=40");
  }
}
