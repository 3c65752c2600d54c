package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.server.resp.SimulatedClientPort;
import dev.weir.sim.SimulatedCluster;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeCommandTest extends SharedCluster {
  private static List<Object> listKeys(Object page) {
    return asList(asList(page).get(1)).stream().<Object>map(entry -> asList(entry).get(0)).toList();
  }

  private List<?> readPage(String arguments) throws IOException {
    return client.callForList(("KV.RANGE " + arguments).split(" "));
  }

  private void writeKeys(String... keys) throws IOException {
    for (String key : keys) {
      assertThat(client.call("KV.PUT", key, "v", "WRITER", "w", "SEQ", "1")).isEqualTo("+OK");
    }
  }

  @Test
  void selectsKeysOfOneTagInByteOrder() throws IOException {
    writeKeys("{a}:2", "{a}:10", "{a}:ÿÿ", "z{a}", "{a}", "{a};", "a", "{ab}:1", "{}{a}");

    assertThat(listKeys(readPage("a")))
        .containsExactly("z{a}", "{a}", "{a}:10", "{a}:2", "{a}:ÿÿ", "{a};");
    assertThat(listKeys(readPage("{a} prefix {a}: order desc")))
        .containsExactly("{a}:ÿÿ", "{a}:2", "{a}:10");
    String bounded = "{a} FROM {a} TO {a}:2 ORDER DESC LIMIT 2";
    List<?> first = readPage(bounded);
    List<?> second = readPage(bounded + " CURSOR " + first.get(0));
    assertThat(listKeys(first)).containsExactly("{a}:2", "{a}:10");
    assertThat(second)
        .isEqualTo(Arrays.asList(null, List.of(List.of("{a}", client.call("KV.GET", "{a}")))));
    assertThat(readPage("{a} PREFIX z FROM {a}:1")).isEqualTo(Arrays.asList(null, List.of()));
    assertThat(readPage("{absent} LIMIT 999999999999")).isEqualTo(Arrays.asList(null, List.of()));
  }

  @Test
  void seesTheEarlierWritesOfItsPipeline() throws IOException {
    try (var port = new SimulatedClientPort(SimulatedCluster.builder().nodeCount(3).build());
        var client = new RespTestClient(port.openSocket())) {
      for (int number = 100; number < 200; number++) {
        // The read makes the write wait, so that the range read could overtake it.
        client.appendCommand("GET", "{p}" + number).appendCommand("KV.PUT", "{p}" + number, "v");
        client.appendCommand("KV.RANGE", "{p}", "FROM", "{p}" + number, "TO", "{p}" + number);
      }
      client.flush();
      for (int number = 100; number < 200; number++) {
        assertThat(Arrays.asList(client.readReply(), client.readReply()))
            .containsExactly(null, "+OK");
        assertThat(listKeys(client.readReply())).containsExactly("{p}" + number);
      }
    }
  }

  @Test
  void pagesOverHttp() throws IOException {
    writeKeys("{h/1}a", "{h/1}b", "{h/1}c");
    String uri = "/v1/range/h/1?order=desc&limit=1&to=%7Bh/1%7Db";

    JsonNode first = http.get(uri).getJson();
    JsonNode second = http.get(uri + "&cursor=" + first.get("cursor").asText()).getJson();

    assertThat(first.at("/entries/0/key").binaryValue()).asString(ISO_8859_1).isEqualTo("{h/1}b");
    assertThat(second.get("cursor").isNull()).isTrue();
    JsonNode entry = ((ObjectNode) second.at("/entries/0")).without("key");
    assertThat(entry).isEqualTo(http.get("/v1/kv/%7Bh/1%7Da").getJson());
    assertThat(http.get("/v1/range/h?reverse").getOutcome()).isEqualTo("400 ERR");
  }

  @ParameterizedTest
  @CsvSource({
    "{}, -ERR expected a hash tag",
    "{a}:, -ERR expected a hash tag",
    "x{a}, -ERR expected a hash tag",
    "{a} FROM 100, -ERR FROM must have the hash tag",
    "{a} TO {b}, -ERR TO must have the hash tag",
    "{a} PREFIX {b}, -ERR PREFIX must have the hash tag",
    "{a} FROM {a}2 TO {a}10, -ERR FROM '{a}2' is above TO",
    "{a} LIMIT 0, -ERR LIMIT must be",
    "{a} LIMIT, -ERR LIMIT needs a value",
    "{a} ORDER up, -ERR ORDER must be",
    "{a} CURSOR 0, -ERR CURSOR",
    "{a} CURSOR e2J9, -ERR CURSOR",
    "{a} PREFIX LONG, -TOOLARGE",
    "LONG, -TOOLARGE"
  })
  void refusesInvalidArguments(String arguments, String expectedError) throws IOException {
    String command = "KV.RANGE " + arguments.replace("LONG", "x".repeat(2000));
    assertThat(client.callForText(command.split(" "))).startsWith(expectedError);
  }
}
