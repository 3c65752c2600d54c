package dev.weir.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.data.RangeArguments;
import dev.weir.server.data.ReadScope;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DepartedClientTest {
  private static final int READ_COUNT = 50;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost host = cluster.getHost(0);
  private boolean isConnected = true;

  @ParameterizedTest
  @CsvSource({
    "KV.GET k, false, 50",
    "KV.GET k, true, 0",
    "DIRECT.READ k PRIMARY, false, 50",
    "DIRECT.READ k PRIMARY, true, 0"
  })
  void startsNoPipelinedReadAfterTheClose(String command, boolean disconnects, long expectedCount)
      throws IOException {
    try (var port = new SimulatedClientPort(cluster)) {
      long initialCount = countQuorumReads();
      var client = new RespTestClient(port.openSocket());
      cluster.getHosts().forEach(it -> it.getDisk().setSyncLatency(Duration.ofMillis(100)));
      client.appendRaw("PING\r\nKV.PUT k v\r\n" + (command + "\r\n").repeat(READ_COUNT)).flush();
      assertThat(client.readReply()).isEqualTo("+PONG"); // The reads now wait for the write.

      if (disconnects) {
        client.close();
      }
      port.runFor(Duration.ofSeconds(2));

      assertThat(countQuorumReads() - initialCount).isEqualTo(expectedCount);
      assertThat(cluster.getDurableValues(host, "k")).containsExactly("v");
    }
  }

  private long countQuorumReads() {
    return host.getNode()
        .getCoordinator()
        .getStatus()
        .reads()
        .outcomeCounts()
        .getOrDefault("QUORUM", 0L);
  }

  @Test
  void startsNoRangeReadThatWaitedForAPermit() {
    RangeQuery query =
        new RangeArguments("tag".getBytes(UTF_8), null, null, null, null, null, null)
            .toQuery(ReadScope.ALL);
    List<String> outcomes = new ArrayList<>();
    var callback =
        new ResultCallback<RangeResult>() {
          @Override
          public void onSuccess(RangeResult page) {
            outcomes.add("page");
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            outcomes.add(message);
          }

          @Override
          public boolean isAbandoned() {
            return !isConnected;
          }
        };
    host.getLoop()
        .execute(
            () -> {
              for (int count = 0; count < READ_COUNT; count++) {
                host.getNode().getRanges().readRange(query, host.getLoop().getNanos(), callback);
              }
              isConnected = false;
            });
    cluster.runUntil(() -> outcomes.size() == READ_COUNT, SimulatedCluster.REQUEST_TIMEOUT);

    assertThat(outcomes).containsOnly("page", ResultCallback.ABANDONED_MESSAGE);
    assertThat(outcomes).filteredOn("page"::equals).hasSize(4); // The permits of one partition.
  }
}
