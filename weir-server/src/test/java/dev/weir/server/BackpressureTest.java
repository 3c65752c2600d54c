package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class BackpressureTest extends SharedCluster {
  /** The limit to which a cold or congested node lowers its admission. */
  @Override
  String[] getSettings() {
    return new String[] {"admission.max_requests=256"};
  }

  @Test
  void keepsOrderedPipelineWithinAdmissionLimit() throws IOException {
    for (int index = 0; index < 3_000; index++) {
      client.appendCommand("KV.PUT", "key" + index, "v");
    }
    assertThat(client.readRawToEnd().lines()).hasSize(3_000).containsOnly("+OK");
  }
}
