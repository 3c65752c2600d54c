package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PriorityCommandTest extends SharedCluster {
  @Test
  void writesAndDeletesWithAPriority() throws IOException {
    assertThat(client.call("KV.PUT low v WRITER w SEQ 1 priority low".split(" "))).isEqualTo("+OK");
    assertThat(client.call("GET", "low")).isEqualTo("v");
    assertThat(client.call("KV.DEL low WRITER w SEQ 2 PRIORITY NORMAL".split(" ")))
        .isEqualTo("+OK");
    assertThat(client.call("GET", "low")).isNull();
  }

  @Test
  void writesWithALowPriorityOverHttp() throws IOException {
    assertThat(http.send("PUT /v1/kv/single?priority=low", "v").getOutcome()).isEqualTo("200 OK");
    http.send("POST /v1/kv?priority=low", "{\"key\":\"line\",\"value\":\"v\"}\n");

    assertThat(List.of(client.call("GET", "single"), client.call("GET", "line"))).containsOnly("v");
  }

  @Test
  void refusesAnUnknownPriority() throws IOException {
    assertThat((String) client.call("KV.PUT high v PRIORITY HIGH".split(" ")))
        .startsWith("-ERR PRIORITY must be NORMAL or LOW");
    assertThat(http.send("PUT /v1/kv/high?priority=high", "v").getOutcome()).isEqualTo("400 ERR");
    assertThat(
            http.send("POST /v1/kv?priority=high", "{\"key\":\"high\",\"value\":1}\n").getOutcome())
        .isEqualTo("400 ERR");
    assertThat(client.call("GET", "high")).isNull();
  }
}
