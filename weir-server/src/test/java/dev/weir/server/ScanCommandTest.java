package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.core.version.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanCommandTest extends SharedCluster {
  private void writeKeys(String... commands) throws IOException {
    for (String command : commands) {
      assertThat(client.call(("KV.PUT " + command).split(" "))).isEqualTo("+OK");
    }
  }

  private List<Object> scanKeys(String options) throws IOException {
    List<Object> keys = new ArrayList<>();
    Object cursor = null;
    do {
      String command = "KV.SCAN " + options + (cursor == null ? "" : " CURSOR " + cursor);
      List<?> page = client.callForList(command.split(" +"));
      asList(page.get(1)).forEach(entry -> keys.add(asList(entry).get(0)));
      cursor = page.get(0);
    } while (cursor != null);
    return keys;
  }

  @Test
  void selectsKeysByPatternSlotAndTtl() throws IOException {
    writeKeys("a1 v", "a2 v TTL 600", "a3 v", "a3 sibling TTL 600", "b1 v");
    int slot = Key.of("a2").getSlot();

    assertThat(scanKeys("")).contains("a1", "a2", "a3", "b1");
    assertThat(scanKeys("match a? limit 1")).containsExactlyInAnyOrder("a1", "a2", "a3");
    assertThat(scanKeys("PERSISTENT MATCH [ab]*")).containsExactlyInAnyOrder("a1", "a3", "b1");
    assertThat(scanKeys("SLOTS " + slot + " " + slot)).containsExactly("a2");
    assertThat(
            client
                .callForList(
                    "KV.SCAN",
                    "MATCH",
                    "a3",
                    "PERSISTENT",
                    "SLOTS",
                    "" + Key.of("a3").getSlot(),
                    "16383")
                .get(1))
        .isEqualTo(List.of(List.of("a3", client.call("KV.GET", "a3"))));
  }

  @Test
  void continuesOverHttpAndRefusesChangedCursors() throws IOException {
    writeKeys("h{1}a v", "h{1}b v");
    String slot = Integer.toString(Key.of("{1}").getSlot());
    String command = "KV.SCAN SLOTS " + slot + " " + slot + " MATCH h* LIMIT 1";
    String cursor = (String) client.callForList(command.split(" ")).get(0);

    JsonNode page =
        new HttpTestClient(cluster.getPort(1))
            .get("/v1/scan?match=h*&slots=" + slot + "-" + slot + "&cursor=" + cursor)
            .getJson();

    assertThat(page.get("entries")).hasSize(1);
    assertThat(page.at("/entries/0/key").binaryValue()).asString(UTF_8).isEqualTo("h{1}b");
    assertThat(page.get("cursor").isNull()).isTrue();
    assertThat(http.get("/v1/scan?slots=7").getOutcome()).isEqualTo("400 ERR");
    assertThat(client.callForText((command + " PERSISTENT CURSOR " + cursor).split(" ")))
        .contains("other options");
    for (int index = 0; index < cursor.length(); index++) {
      var damaged = new StringBuilder(cursor);
      damaged.setCharAt(index, cursor.charAt(index) == 'A' ? 'B' : 'A');
      for (String token : List.of(damaged.toString(), cursor.substring(0, index))) {
        assertThat(client.callForText((command + " CURSOR " + token).split(" ", -1)))
            .contains("it is damaged");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, unknown option '0'",
    "SLOTS 1, SLOTS needs 2 values",
    "SLOTS 2 1, SLOTS needs first <= last",
    "SLOTS 0 16384, SLOTS needs first <= last",
    "SLOTS -1 5, SLOTS must be an integer",
    "PERSISTENT PERSISTENT, PERSISTENT is given twice",
    "MATCH a[b, has a [ without a ]",
    "MATCH a\\, ends with a backslash",
    "MATCH LONG, the limit is 256",
    "CURSOR LONG, it is damaged",
    "CURSOR 0, omit it for the first page",
    "LIMIT 0, LIMIT must be"
  })
  void refusesInvalidArguments(String arguments, String expectedError) throws IOException {
    String command = "KV.SCAN " + arguments.replace("LONG", "x".repeat(3000));
    assertThat(client.callForText(command.split(" "))).startsWith("-ERR ").contains(expectedError);
  }
}
