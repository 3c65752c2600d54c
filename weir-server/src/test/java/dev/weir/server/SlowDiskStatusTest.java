package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SlowDiskStatusTest extends SharedCluster {
  private static final int DELAY_MS = 400;

  @Override
  String[] getSettings() {
    return new String[] {"fault_injection.enabled=true"};
  }

  @Test
  void reportsTheLatencyOfASlowDiskAfterOneWrite() throws Exception {
    var slowNode = new HttpTestClient(cluster.getPort(2));
    assertThat(slowNode.send("POST /v1/faults/disk-delay?delay_ms=" + DELAY_MS, "").status())
        .isEqualTo(200);
    client.call("KV.PUT", "k", "v");

    TestSupport.waitUntil("the status shows the delay", this::hasSlowNode);
  }

  private boolean hasSlowNode() throws IOException {
    return http.get("/v1/status").getJson().findValues("local_write_latency_ms").stream()
        .anyMatch(latency -> latency.asDouble() >= DELAY_MS / 2.0);
  }
}
