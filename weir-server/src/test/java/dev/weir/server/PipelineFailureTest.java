package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Two of three nodes are frozen, so each write that starts takes its whole deadline. */
class PipelineFailureTest extends SharedCluster {
  @Override
  String[] getSettings() {
    return new String[] {"peer.timeout_ms=60000", "request.timeout_ms=1900"};
  }

  @BeforeAll
  void freezePeers() {
    List.of(1, 2).forEach(cluster::freezeNode);
  }

  @Test
  void countsTheWaitBehindAFailureAcrossBarriers() throws IOException {
    String replies = client.appendRaw("KV.PUT key v\r\nHELLO 2\r\n".repeat(6)).readRawToEnd();

    assertThat(replies).startsWith("-UNAVAILABLE").contains("ms to start");
  }

  @Test
  void countsTheWaitBehindAFailureOverHttp() throws IOException {
    try (var connection = new RespTestClient(http.clientPort() + 1)) {
      connection.appendRaw("PUT /v1/kv/key HTTP/1.1\r\nContent-Length: 1\r\n\r\nv".repeat(6));

      assertThat(connection.readRawToEnd()).contains("UNAVAILABLE", "ms to start");
    }
  }
}
