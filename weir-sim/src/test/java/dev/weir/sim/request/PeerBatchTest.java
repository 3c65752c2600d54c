package dev.weir.sim.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerBatchTest {
  private static final int WRITE_COUNT = 100;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();

  @Test
  void writesThatArriveTogetherShareRepliesAndEachSucceeds() {
    SimulatedHost pausedHost = cluster.getHost(2);
    pausedHost.getLoop().pause();
    List<Response<WriteOutcome>> responses =
        IntStream.range(0, WRITE_COUNT)
            .mapToObj(index -> cluster.submitWrite(cluster.getHost(index % 2), "key" + index, "v"))
            .toList();
    cluster.runFor(Duration.ofMillis(20));
    responses.forEach(response -> assertThat(response.getResult()).isEqualTo(WriteOutcome.OK));
    long earlierCount = cluster.getNetwork().getFrameCount(ReplicaProtocol.WRITE_REPLY.id());

    pausedHost.getLoop().resume();
    cluster.runFor(Duration.ofMillis(20));

    assertThat(cluster.getNetwork().getFrameCount(ReplicaProtocol.WRITE_REPLY.id()) - earlierCount)
        .isBetween(2L, WRITE_COUNT / 2L);
    for (int index = 0; index < WRITE_COUNT; index++) {
      assertThat(cluster.getDurableValues(pausedHost, "key" + index)).containsExactly("v");
    }
  }
}
