package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatestKeyCommandTest extends SharedCluster {
  @Test
  void ordersPipelinedReadsAndWritesOnTheLatestKey() throws IOException {
    for (int index = 0; index < 100; index++) {
      client.appendRaw(
          "KV.PUT {a}%1$d v%1$d WRITER w SEQ %1$d TTL 60 LATEST {a}s\r\n".formatted(index));
      client.appendCommand("GET", "{a}s").appendCommand("GET", "{a}" + index);
    }
    client.flush();
    for (int index = 0; index < 100; index++) {
      assertThat(List.of(client.readReply(), client.readReply(), client.readReply()))
          .containsExactly("+OK", "v" + index, "v" + index);
    }
  }

  @Test
  void unorderedReadOfTheLatestKeyWaitsForTheWrite() throws IOException {
    client.call("KV.UNORDERED");
    client.appendRaw("KV.PUT {u}1 v WRITER w SEQ 1 LATEST {u}s\r\nGET {u}s\r\n").flush();

    assertThat(List.of(client.readReply(), client.readReply()))
        .containsExactly(List.of(0L, "+OK"), List.of(1L, "v"));
  }

  @Test
  void storesBothKeysOverHttp() throws IOException {
    assertThat(http.send("PUT /v1/kv/%7Bh%7D1?writer=w&seq=1&latest=%7Bh%7Ds", "v").getOutcome())
        .isEqualTo("200 OK");
    assertThat(List.of(client.call("GET", "{h}1"), client.call("GET", "{h}s"))).containsOnly("v");
  }

  @ParameterizedTest
  @CsvSource({
    "KV.PUT {b}1 v WRITER w SEQ 1 LATEST {c}s, the same hash tag",
    "KV.PUT {b}1 v WRITER w SEQ 1 LATEST b, the same hash tag",
    "KV.PUT {b}1 v WRITER w SEQ 1 LATEST {b}1, must differ",
    "KV.PUT {b}1 v LATEST {b}s, needs a put with WRITER",
    "KV.PUT {b}1 v WRITER w SEQ 1 CONTEXT x LATEST {b}s, without CONTEXT",
    "KV.DEL {b}1 WRITER w SEQ 1 LATEST {b}s, needs a put"
  })
  void refusesAnInvalidWriteAndStoresNothing(String command, String expectedMessage)
      throws IOException {
    assertThat((String) client.call(command.split(" ")))
        .startsWith("-ERR")
        .contains(expectedMessage);
    assertThat(client.call("GET", "{b}1")).isNull();
    assertThat(client.call("GET", "{b}s")).isNull();
  }
}
