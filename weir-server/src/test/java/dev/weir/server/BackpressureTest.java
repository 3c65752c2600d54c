package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class BackpressureTest extends SharedCluster {
  /** The limit to which a cold or congested node lowers its admission. */
  @Override
  String[] getSettings() {
    return new String[] {"admission.max_requests=256", "client.max_reply_bytes=1048576"};
  }

  @Test
  void countsRepliesOtherThanReadResultsTowardsTheBudget() throws IOException {
    client
        .appendCommand("ECHO", "e".repeat(1 << 20))
        .appendCommand("ECHO", "e".repeat(1 << 16))
        .flush();
    assertThat((String) client.readReply()).startsWith("-OVERLOADED too many reply bytes");
    assertThat((String) client.readReply()).hasSize(1 << 16);
  }

  @Test
  void reportsTheRepliesThatAClientHasNotRead() throws Exception {
    String series = "weir_client_reply_buffer_bytes";
    client.call("KV.PUT", "unread", "v".repeat(1 << 15));
    try (RespTestClient stalled = cluster.connect(0)) {
      TestSupport.waitUntil(
          "replies are buffered",
          () -> {
            stalled.appendRaw("GET unread\r\n".repeat(16)).flush();
            return http.readMetric(series) > 0;
          });
    }
    TestSupport.waitUntil("the replies are freed", () -> http.readMetric(series) == 0);
  }

  @Test
  void keepsSeveralPipelinesTogetherWithinAdmissionLimit() throws IOException {
    var clients = new ArrayList<RespTestClient>();
    for (int clientIndex = 0; clientIndex < 6; clientIndex++) {
      RespTestClient pipeline = cluster.connect(0);
      clients.add(pipeline);
      for (int index = 0; index < 500; index++) {
        pipeline.appendCommand("KV.PUT", clientIndex + ":" + index, "v");
      }
    }
    for (RespTestClient pipeline : clients) {
      pipeline.flush();
    }
    for (RespTestClient pipeline : clients) {
      try (pipeline) {
        assertThat(pipeline.readRawToEnd().lines()).hasSize(500).containsOnly("+OK");
      }
    }
  }

  @Test
  void keepsOrderedPipelineWithinAdmissionLimit() throws IOException {
    for (int index = 0; index < 3_000; index++) {
      client.appendCommand("KV.PUT", "key" + index, "v");
    }
    assertThat(client.readRawToEnd().lines()).hasSize(3_000).containsOnly("+OK");
  }
}
