package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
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
  private final List<NodeId> disconnectedPeers = new ArrayList<>();
  private RespTestClient client;

  @BeforeEach
  void freezePeers() throws IOException {
    cluster
        .getHost(0)
        .getNode()
        .getContext()
        .messenger()
        .addPeerUnreachableListener(disconnectedPeers::add);
    List.of(1, 2).forEach(index -> cluster.getHost(index).getLoop().pause());
    client = new RespTestClient(port.openSocket());
  }

  @AfterEach
  void closePort() throws IOException {
    client.close();
    port.close();
    // A closed peer connection would fail the writes before their deadline. The simulated network
    // has no peer.timeout_ms, and must keep the connection to a paused node.
    assertThat(disconnectedPeers).isEmpty();
  }

  /** Each further 16,384 commands once waited for one more deadline. */
  @Test
  void refusesTheExcessOfALongPipelineInOrder() throws IOException {
    int writeCount = 60_000;
    for (int index = 0; index < writeCount; index++) {
      client.appendCommand("KV.PUT", "key" + index, "v");
    }
    List<String> replies = client.appendCommand("PING").readRawToEnd().lines().toList();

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
        .appendCommand("KV.PUT", "key", "v");

    assertThat(
            client
                .readRawToEnd()
                .lines()
                .dropWhile(line -> !line.equals(":2"))
                .skip(1)
                .findFirst()
                .orElseThrow())
        .startsWith("-")
        .doesNotContain("on this connection");
  }
}
