package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.Limits;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Uses simulated time, because on a busy host these reads outlast {@code request.timeout_ms}. */
class LargeMetadataPipelineTest {
  /** Concurrent reads of such a key exceed their allowance, and wait for the read budget. */
  @Test
  void readsAKeyWithMuchMetadataInAPipeline() throws IOException {
    try (var port = new SimulatedClientPort(SimulatedCluster.builder().nodeCount(3).build());
        var client = new RespTestClient(port.openSocket())) {
      for (int index = 0; index < Limits.UNMETERED_METADATA_ENTRY_COUNT * 2; index++) {
        assertThat(client.call("KV.DEL", "markers", "WRITER", "w" + index, "SEQ", "1"))
            .isEqualTo("+OK");
      }
      assertThat(client.call("KV.PUT", "markers", "v")).isEqualTo("+OK");

      int readCount = 32;
      client.appendRaw("GET markers\r\n".repeat(readCount));

      assertThat(client.readRawToEnd()).isEqualTo("$1\r\nv\r\n".repeat(readCount));
    }
  }
}
