package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.Limits;
import dev.weir.server.loop.NettyEventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PipelineTest extends SharedCluster {
  private static final String REPLY_BYTES = "weir_client_reply_buffer_bytes";

  /** Each command waits for the previous one, and the slow passes alone exceed one deadline. */
  @Test
  void appliesPipelinedCommandsOnOneKeyInOrderBeyondOneDeadline() throws Exception {
    for (int index = 0; index < 100; index++) {
      client.appendCommand("KV.PUT", "ordered", "v" + index, "WRITER", "w", "SEQ", "" + index);
      client.appendCommand("GET", "ordered").appendCommand("ECHO", "e" + index);
    }
    cluster.getServer(0).queryNode(node -> slowDownLoop(node.getContext().loop(), 50));
    client.flush();
    for (int index = 0; index < 100; index++) {
      assertThat(List.of(client.readReply(), client.readReply(), client.readReply()))
          .containsExactly("+OK", "v" + index, "e" + index);
    }
  }

  @Test
  void slowsALongPipelineInsteadOfSheddingIt() throws IOException {
    int writeCount = 20_000;
    for (int index = 0; index < writeCount; index++) {
      client.appendCommand("KV.PUT", "bulk" + index, "v", "WRITER", "w", "SEQ", "1");
    }
    assertThat(client.readRawToEnd().lines()).hasSize(writeCount).containsOnly("+OK");
  }

  @Test
  void answersOutOfOrderAfterUnordered() throws IOException {
    client.appendRaw("KV.PUT before v\r\nKV.UNORDERED\r\nKV.PUT unordered v\r\nPING\r\n");
    client.appendRaw("GET unordered\r\n").flush();

    assertThat(List.of(client.readReply(), client.readReply())).containsOnly("+OK");
    assertThat(asList(client.readReply())).isEqualTo(List.of(1L, "+PONG"));
    assertThat(asList(client.readReply())).isEqualTo(List.of(0L, "+OK"));
    assertThat(asList(client.readReply())).isEqualTo(List.of(2L, "v"));
  }

  @Test
  void answersEarlierCommandsBeforeAProtocolErrorOrQuit() throws IOException {
    assertThat(client.appendRaw("KV.PUT early v\r\n*1\r\n$x\r\nPING\r\n").readRawToEnd())
        .matches("\\+OK\r\n-ERR Protocol error.*\r\n");
    try (RespTestClient other = cluster.connect(0)) {
      assertThat(other.appendRaw("GET early\r\nQUIT\r\nPING\r\n").readRawToEnd())
          .isEqualTo("$1\r\nv\r\n+OK\r\n");
    }
  }

  /** The loop pauses between reading the commands from the socket and parsing them. */
  @Test
  void shedsUnorderedCommandsThatWaitedForTheLoop() throws Exception {
    client.call("KV.UNORDERED");
    sendAndDelayParsing("GET absent\r\n".repeat(300), 600);
    for (long index = 0; index < 300; index++) {
      assertThat(client.readReply()).isEqualTo(List.of(index, "-OVERLOADED short of CPU"));
    }
    assertThat(asList(client.call("GET", "absent")).get(1)).isNull();
  }

  /** The second command waits for the first, which postpones its deadline. */
  @Test
  void measuresLatencyFromTheReceipt() throws Exception {
    String series = "weir_request_duration_seconds_sum{operation=\"read\"}";
    double initialSeconds = http.readMetric(series);
    sendAndDelayParsing("KV.PUT timed v\r\nGET timed\r\n", 200);
    assertThat(List.of(client.readReply(), client.readReply())).containsExactly("+OK", "v");
    assertThat(http.readMetric(series) - initialSeconds).isGreaterThanOrEqualTo(0.2);
  }

  private void sendAndDelayParsing(String commands, long delayMs) {
    cluster
        .getServer(0)
        .queryNode(
            node -> {
              var loop = (NettyEventLoop) node.getContext().loop();
              loop.executeAfterNextRead(
                  () ->
                      new CompletableFuture<>()
                          .completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS)
                          .join());
              return assertDoesNotThrow(() -> client.appendRaw(commands).flush());
            });
  }

  /** Makes each of the next {@code passCount} passes take 50 ms. */
  private static boolean slowDownLoop(EventLoop loop, int passCount) {
    if (passCount > 0) {
      loop.execute(
          () -> {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            slowDownLoop(loop, passCount - 1);
          });
    }
    return true;
  }

  @Test
  void boundsAndDisconnectsAClientThatDoesNotRead() throws Exception {
    client.call("KV.PUT", "large", "v".repeat(Limits.MAX_VALUE_BYTES));
    try (RespTestClient stalled = cluster.connect(0)) {
      stalled.appendRaw("GET large\r\n".repeat(500)).flush();
      assertThat(stalled.socket.getInputStream().read()).isEqualTo('$');
      TestSupport.waitUntil(
          "the client is disconnected",
          () -> {
            assertThat(client.call("KV.PUT", "beside", "v", "WRITER", "w", "SEQ", "1"))
                .isEqualTo("+OK");
            assertThat(http.readMetric(REPLY_BYTES)).isLessThan(70 << 20);
            return http.readMetric("weir_client_connections") == 1;
          });
      TestSupport.waitUntil("the replies are freed", () -> http.readMetric(REPLY_BYTES) == 0);
    }
  }
}
