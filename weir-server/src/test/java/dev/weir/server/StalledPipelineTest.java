package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of the three nodes are frozen, so every write waits for its whole deadline. */
class StalledPipelineTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder().nodeCount(3).setting("request.timeout_ms", "1900").build();
  private final SimulatedClientPort port = new SimulatedClientPort(cluster);
  private RespTestClient client;

  @BeforeEach
  void freezePeers() throws IOException {
    List.of(1, 2).forEach(index -> cluster.getHost(index).getLoop().pause());
    client = new RespTestClient(port.openSocket());
  }

  @AfterEach
  void closePort() throws IOException {
    client.close();
    port.close();
  }

  /** Each further 16,384 commands once waited for one more deadline. */
  @Test
  void refusesTheExcessOfALongPipelineInOrder() throws IOException {
    int writeCount = 60_000;
    for (int index = 0; index < writeCount; index++) {
      client.appendCommand("KV.PUT", "key" + index, "v");
    }
    List<String> replies = new ArrayList<>();
    client.appendCommand("PING").flush();
    do {
      replies.add((String) client.readReply());
    } while (!replies.get(replies.size() - 1).equals("+PONG"));

    assertThat(replies).hasSize(writeCount + 1).endsWith("+PONG");
    assertThat(replies.subList(0, writeCount))
        .allMatch(reply -> reply.startsWith("-UNAVAILABLE") || reply.startsWith("-OVERLOADED"))
        .contains("-OVERLOADED too many requests in flight on this connection");
  }

  @Test
  void waitingReadsGetNoWriteOfTheirConnectionRefused() throws IOException {
    String[] read =
        Stream.concat(Stream.of("KV.MGET"), IntStream.range(0, 10_000).mapToObj(Integer::toString))
            .toArray(String[]::new);
    client
        .appendCommand("KV.UNORDERED")
        .appendCommand(read)
        .appendCommand(read)
        .appendCommand("KV.PUT", "key", "v")
        .flush()
        .readReply();
    List<?> reply;
    do {
      reply = RespTestClient.asList(client.readReply());
    } while (!reply.get(0).equals(2L));

    assertThat((String) reply.get(1)).startsWith("-").doesNotContain("on this connection");
  }
}
