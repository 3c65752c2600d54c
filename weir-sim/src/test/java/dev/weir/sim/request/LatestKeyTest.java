package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatestKeyTest {
  private static final String LATEST = "{17}:status";

  private final SimulatedCluster cluster = SimulatedCluster.builder().build();
  private final DirectClient client = new DirectClient(cluster.getSimulator(), () -> 200_000);
  private final List<SimulatedHost> replicas = cluster.getReplicas(LATEST);
  private final SimulatedHost first = replicas.get(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesALateReportAndKeepsTheNewestAfterTheHistoryExpires(boolean isDirect) {
    assertThat(sendReport(2, isDirect).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(sendReport(1, isDirect).getResult()).isEqualTo(WriteOutcome.OK);

    assertThat(cluster.readValues(first, "{17}:1")).containsExactly("v1");
    assertThat(cluster.readValues(first, "{17}:2")).containsExactly("v2");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.readValues(first, "{17}:2")).isEmpty();
    assertThat(cluster.readValues(first, LATEST)).containsExactly("v2");
  }

  @Test
  void separatePutOfTheSameValueIsARetry() {
    sendReport(1, /* isDirect= */ true).getResult();
    KeyState state = getLatestState();

    sendWrite(createPut(LATEST, "w", 1, 0)).getResult();

    assertThat(getLatestState().versions()).hasSize(1);
    assertThat(getLatestState().versions().get(0).dot()).isEqualTo(state.versions().get(0).dot());
  }

  @Test
  void succeedsBehindAHigherSequenceWithATtl() {
    sendWrite(createPut(LATEST, "w", 9, 60)).getResult();

    assertThat(sendReport(1, /* isDirect= */ false).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(cluster.readValues(first, LATEST)).containsExactly("v9");
  }

  @Test
  void supersededDescribesTheReportsOwnKey() {
    sendWrite(createPut("{17}:1", "w", 9, 0)).getResult();

    assertThat(sendReport(1, /* isDirect= */ false).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(cluster.readValues(first, "{17}:1")).containsExactly("v9");
    assertThat(cluster.readValues(first, LATEST)).containsExactly("v1");
  }

  @Test
  void isNotAcknowledgedIfTheLatestKeyHasTooManySiblings() {
    for (int index = 0; index < Limits.MAX_SIBLING_COUNT; index++) {
      sendWrite(createPut(LATEST, "other" + index, 0, 0)).getResult();
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(sendReport(1, /* isDirect= */ true).isSuccess()).isFalse();
    assertThat(sendReport(1, /* isDirect= */ false).getErrorCode()).isEqualTo(ErrorCode.SIBLINGS);
  }

  @Test
  void primaryForwardsBothKeysToAReplicaThatTheClientSkips() {
    pollClocks();
    client.write(replicas.subList(0, 2), createReport(1), new Response<>());
    cluster.runFor(Duration.ofMillis(50));

    assertThat(cluster.getDurableValues(replicas.get(2), "{17}:1")).containsExactly("v1");
    assertThat(cluster.getDurableValues(replicas.get(2), LATEST)).containsExactly("v1");
  }

  @Test
  void fallbackStoresBothKeys() {
    replicas.get(1).crash();
    replicas.get(2).crash();

    assertThat(sendReport(1, /* isDirect= */ false).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.getFallbacks(LATEST))
        .anySatisfy(
            fallback -> {
              assertThat(cluster.getDurableValues(fallback, "{17}:1")).containsExactly("v1");
              assertThat(cluster.getDurableValues(fallback, LATEST)).containsExactly("v1");
            });
  }

  private KeyState getLatestState() {
    cluster.runFor(Duration.ofMillis(50));
    return first.getStore().getState(cluster.getPlacement(LATEST).partitionIndex(), Key.of(LATEST));
  }

  private void pollClocks() {
    client.pollClocks(cluster.getHosts());
    cluster.runFor(Duration.ofMillis(5));
  }

  private Response<WriteOutcome> sendReport(long sequence, boolean isDirect) {
    if (!isDirect) {
      return sendWrite(createReport(sequence));
    }
    pollClocks();
    var response = new Response<WriteOutcome>();
    client.write(replicas, createReport(sequence), response);
    return cluster.waitForResponse(response);
  }

  private Response<WriteOutcome> sendWrite(WriteRequest request) {
    return cluster.waitForResponse(cluster.submitWrite(first, request));
  }

  private static WriteRequest createReport(long sequence) {
    return createPut("{17}:" + sequence, "w", sequence, 5).withLatestKey(Key.of(LATEST));
  }

  private static WriteRequest createPut(String key, String writer, long sequence, long ttlSeconds) {
    byte[] value = ("v" + sequence).getBytes(UTF_8);
    return new WriteRequest(Key.of(key), value, writer.getBytes(UTF_8), sequence, null, ttlSeconds);
  }
}
