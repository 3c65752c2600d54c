package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes without a writer, while round trips to all peers vary around the maximum hedge delay. */
class SlowDotQuorumTest {
  /** The median latency follows the delay within 10 s. */
  @ParameterizedTest
  @CsvSource({
    "4, 170, 10, 0",
    "8, 170, 10, 0",
    "4, 200, 0, 0",
    "8, 200, 0, 0",
    "4, 300, 0, 0",
    "8, 300, 0, 0",
    "8, 300, 0, 2"
  })
  void everyWriteIsAcknowledgedWhileAllPeersAreSlow(
      int nodeCount, long maxFrameDelayMs, int waitSeconds, long ttlSeconds) {
    var fixture =
        new RepairFixture(SimulatedCluster.builder().nodeCount(nodeCount).partitionCount(8));
    SimulatedCluster cluster = fixture.cluster;
    cluster.getNetwork().setConditions(new SimulatedNetwork.Conditions(0, 0, 1, maxFrameDelayMs));
    fixture.runSeconds(waitSeconds);

    List<Response<WriteOutcome>> responses = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      var request = new WriteRequest(Key.of("key" + index), new byte[1], null, 0, null, ttlSeconds);
      responses.add(cluster.submitWrite(cluster.getHosts().get(0), request));
      fixture.runSeconds(0.025);
    }

    responses.forEach(cluster::waitForResponse);
    assertThat(responses.stream().filter(response -> !response.isSuccess()).count())
        .as("failed writes")
        .isZero();
  }

  /** Each write waits for its witnesses for longer than a write to an idle key does. */
  @Test
  void streamOfExpiringValuesToOneKeyStaysBelowTheMetadataLimitOnASlowNetwork() {
    var fixture = new RepairFixture(SimulatedCluster.builder().nodeCount(3).partitionCount(8));
    SimulatedCluster cluster = fixture.cluster;
    cluster.getNetwork().setConditions(new SimulatedNetwork.Conditions(0, 0, 1, 280));

    List<Response<WriteOutcome>> responses = new ArrayList<>();
    for (int index = 0; index < 800; index++) {
      var request = new WriteRequest(Key.of("key"), new byte[1], null, 0, null, 1);
      responses.add(cluster.submitWrite(cluster.getHosts().get(0), request));
      fixture.runSeconds(0.05);
    }

    responses.forEach(cluster::waitForResponse);
    assertThat(responses.stream().filter(it -> !it.isSuccess()).map(Response::getErrorCode))
        .doesNotContain(ErrorCode.SIBLINGS);
  }

  /** No floor drops the actor of a replaced value until the watermark has passed it. */
  @ParameterizedTest
  @ValueSource(longs = {0, 300})
  void valuesThatAConsumerDeletesLeaveFewActorsOnASlowNetwork(long ttlSeconds) {
    var fixture = new RepairFixture(SimulatedCluster.builder().nodeCount(3).partitionCount(8));
    SimulatedCluster cluster = fixture.cluster;
    SimulatedHost host = cluster.getHosts().get(0);
    Key key = Key.of("key");
    cluster.getNetwork().setConditions(new SimulatedNetwork.Conditions(0, 0, 1, 280));

    int maxActorCount = 0;
    for (int round = 0; round < 20; round++) {
      for (int index = 0; index < 10; index++) {
        cluster.submitWrite(host, new WriteRequest(key, new byte[1], null, 0, null, ttlSeconds));
        fixture.runSeconds(0.05);
      }
      byte[] context =
          cluster.waitForResponse(cluster.submitRead(host, "key", true)).getResult().context();
      cluster.submitWrite(host, new WriteRequest(key, null, null, 0, context, 0));
      KeyState state = host.getStore().getState(fixture.getPartitionIndex("key"), key);
      maxActorCount = Math.max(maxActorCount, state.vector().getActorCount());
    }

    assertThat(maxActorCount).isBetween(1, 20);
  }
}
