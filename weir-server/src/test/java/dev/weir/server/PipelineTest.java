package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.Limits;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  @Test
  void shedsUnorderedCommandsThatWaitedForTheLoop() throws Exception {
    client.call("KV.UNORDERED");
    client.appendRaw("GET absent\r\n".repeat(50_000));
    cluster.getServer(0).queryNode(node -> slowDownLoop(node.getContext().loop(), 20));
    client.flush();

    Set<String> outcomes = new HashSet<>();
    for (int index = 0; index < 50_000; index++) {
      outcomes.add(String.valueOf(asList(client.readReply()).get(1)));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("null", "-OVERLOADED short of CPU");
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
      TestSupport.waitUntil("replies are buffered", () -> http.readMetric(REPLY_BYTES) > 0);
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
