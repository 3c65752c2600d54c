package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.WritePriority;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator holds back the excess of one flow, and stores nothing of what it refuses. */
class FlowTest {
  private static final int FLOOD_COUNT = 10_000;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(4).build();
  private final SimulatedHost coordinator = cluster.getHost(0);

  /** The flood exceeds {@code admission.max_requests}, which would refuse the later writes. */
  @ParameterizedTest
  @CsvSource({"{hot}, NORMAL", "backlog, LOW"})
  void refusesTheExcessOfAFloodAndServesOtherWrites(String keyPrefix, WritePriority priority) {
    submitWrites(1, index -> "first", WritePriority.NORMAL);
    cluster.runFor(Duration.ofMillis(100));
    cluster.getHosts().forEach(host -> host.getDisk().setSyncLatency(Duration.ofMillis(40)));
    cluster.runFor(Duration.ofSeconds(10));

    var flood = submitWrites(FLOOD_COUNT, index -> keyPrefix + index, priority);
    var others = submitWrites(100, index -> "vehicle" + index, WritePriority.NORMAL);
    cluster.runFor(Duration.ofMillis(150));
    assertThat(others).allMatch(response -> response.getResult() == WriteOutcome.OK);

    cluster.runFor(SimulatedCluster.REQUEST_TIMEOUT);
    assertThat(flood.get(0).getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(flood.get(FLOOD_COUNT - 1).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cluster.readValues(coordinator, keyPrefix + (FLOOD_COUNT - 1))).isEmpty();
    assertThat(cluster.getHosts())
        .allMatch(host -> host.getNode().getReplica().getStatus().hintWriteCount() == 0);
  }

  private List<Response<WriteOutcome>> submitWrites(
      int count, IntFunction<String> keys, WritePriority priority) {
    byte[] bytes = "w".getBytes(UTF_8);
    return IntStream.range(0, count)
        .mapToObj(index -> new WriteRequest(Key.of(keys.apply(index)), bytes, bytes, 1, null, 0))
        .map(request -> cluster.submitWrite(coordinator, request.withPriority(priority)))
        .toList();
  }
}
