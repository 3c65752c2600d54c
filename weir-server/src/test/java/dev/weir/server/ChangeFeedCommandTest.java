package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeFeedCommandTest extends SharedCluster {
  /** Returns the cursor after the page whose last entry has {@code expectedValues}. */
  private String readUntil(String firstCursor, String glob, String... expectedValues)
      throws IOException {
    for (String cursor = firstCursor; ; ) {
      List<?> page = client.callForList("KV.CHANGES", cursor, "MATCH", glob, "BLOCK", "30000");
      cursor = (String) page.get(0);
      List<?> entry = asList(asList(page.get(1)).get(0));
      if (RespTestClient.getValues(entry.get(1)).equals(List.of(expectedValues))) {
        return cursor;
      }
    }
  }

  @Test
  void deliversExistingKeysAndThenOverwritesAndDeletes() throws IOException {
    client.call("KV.PUT", "car", "old", "WRITER", "w", "SEQ", "1");
    String cursor = readUntil("start", "ca?", "old");
    client.call("KV.PUT", "car", "new", "WRITER", "w", "SEQ", "2");
    cursor = readUntil(cursor, "ca?", "new");
    client.call("KV.DEL", "car", "WRITER", "w", "SEQ", "3");
    cursor = readUntil(cursor, "ca?");

    assertThat(client.callForText("KV.CHANGES", cursor)).contains("other options");
    assertThat(client.callForText("KV.SCAN", "CURSOR", cursor)).contains("it is damaged");
    for (int index = 0; index < cursor.length(); index++) {
      var damaged = new StringBuilder(cursor);
      damaged.setCharAt(index, cursor.charAt(index) == 'a' ? 'b' : 'a');
      for (String token : List.of(damaged.toString(), cursor.substring(0, index))) {
        assertThat(client.callForText("KV.CHANGES", token, "MATCH", "ca?"))
            .contains("it is damaged");
      }
    }
  }

  @Test
  void limitsOnlyTheInitialScanToPersistentKeys() throws IOException {
    client.call("KV.PUT", "van1", "kept", "WRITER", "w", "SEQ", "1");
    client.call("KV.PUT", "van2", "history", "TTL", "3600");
    String[] command = {"KV.CHANGES", "START", "MATCH", "van?", "PERSISTENT", "BLOCK", "30000"};
    List<?> page = client.callForList(command);
    assertThat(page.get(1).toString()).contains("kept").doesNotContain("history");

    client.call("KV.PUT", "van1", "expiring", "WRITER", "w", "SEQ", "2", "TTL", "3600");
    while (!page.get(1).toString().contains("expiring")) {
      command[1] = (String) page.get(0);
      page = client.callForList(command);
      assertThat(asList(page.get(1))).isNotEmpty();
    }
  }

  @Test
  void runsAWriteThatIsPipelinedBehindABlockedRead() throws Exception {
    client.appendCommand("KV.CHANGES", "START", "MATCH", "late", "BLOCK", "0").flush();
    Thread.sleep(1_700); // Longer than request.timeout_ms.
    client.appendCommand("KV.PUT", "late", "value").flush();

    assertThat(client.readReply().toString()).contains("late", "value");
    assertThat(client.readReply()).isEqualTo("+OK");
  }

  @Test
  @Timeout(30)
  void stopsBlockingWhenTheClientClosesItsSide() throws IOException {
    client.appendCommand("KV.CHANGES", "NOW", "MATCH", "absent", "BLOCK", "0").flush();
    client.socket.shutdownOutput();
    assertThat(asList(asList(client.readReply()).get(1))).isEmpty();

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(0) + 1)) {
      socket
          .getOutputStream()
          .write(
              "GET /v1/changes?cursor=NOW&match=absent&block=0 HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .endsWith("\"entries\":[]}");
    }
  }

  /** Returns the id of the first event with {@code value}, which it writes after the first one. */
  private String streamUntil(String lastEventId, String value, boolean writesValue)
      throws IOException {
    URLConnection connection =
        URI.create(
                "http://127.0.0.1:" + (cluster.getPort(1) + 1) + "/v1/changes?cursor=NOW&match=sse")
            .toURL()
            .openConnection();
    connection.setRequestProperty("Accept", "text/event-stream");
    connection.setRequestProperty("Last-Event-ID", lastEventId);
    try (var lines =
        new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))) {
      String id = lines.readLine();
      if (writesValue) {
        client.call("KV.PUT", "sse", value);
      }
      while (!lines
          .readLine()
          .contains(Base64.getEncoder().encodeToString(value.getBytes(UTF_8)))) {
        assertThat(lines.readLine()).isEmpty();
        id = lines.readLine();
      }
      assertThat(id).startsWith("id: ");
      return id.substring(4);
    }
  }

  @Test
  void resumesServerSentEventsAtTheLastEventId() throws IOException {
    String id = streamUntil("", "while connected", true);
    client.call("KV.PUT", "sse", "while disconnected");
    streamUntil(id, "while disconnected", false);

    assertThat(http.get("/v1/changes?match=sse&cursor=" + id).getJson().at("/entries/0/siblings"))
        .hasSize(2);
    assertThat(http.get("/v1/changes").getOutcome()).isEqualTo("400 ERR");
    assertThat(http.get("/v1/changes?cursor=x", "Accept: text/event-stream").getOutcome())
        .isEqualTo("400 ERR");
  }

  @Test
  void reportsTheExpiryTimeOfEachSibling() throws IOException {
    client.call("KV.PUT", "expiring", "permanent");
    client.call("KV.PUT", "expiring", "temporary", "TTL", "3600");

    List<?> page =
        client.callForList(
            "KV.CHANGES", "START", "MATCH", "expiring", "WITHEXPIRY", "BLOCK", "30000");
    List<?> entry = asList(asList(page.get(1)).get(0));
    int index =
        asList(asList(asList(entry.get(1)).get(1)).get(0)).get(0).equals("temporary") ? 0 : 1;
    long expiresAtMs =
        (Long) asList(asList(asList(entry.get(1)).get(1)).get(index)).get(3) + 3_600_000;
    assertThat(asList(entry.get(2)).get(index)).isEqualTo(expiresAtMs);
    assertThat(asList(entry.get(2)).get(1 - index)).isNull();

    var siblings =
        http.get("/v1/changes?cursor=START&match=expiring&block=30000")
            .getJson()
            .at("/entries/0/siblings");
    assertThat(siblings.get(index).get("expires_at_ms").asLong()).isEqualTo(expiresAtMs);
    assertThat(siblings.get(1 - index).has("expires_at_ms")).isFalse();
    page = client.callForList("KV.CHANGES", "START", "MATCH", "expiring", "BLOCK", "30000");
    assertThat(asList(asList(page.get(1)).get(0))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "'', wrong number of arguments",
    "0, the first cursor is NOW or START",
    "NOW CURSOR 0, unknown option",
    "NOW SLOTS 2 1, SLOTS needs first <= last",
    "NOW BLOCK -1, BLOCK must be an integer",
    "NOW LIMIT 0, LIMIT must be"
  })
  void refusesInvalidArguments(String arguments, String expectedError) throws IOException {
    assertThat(client.callForText(("KV.CHANGES " + arguments).split(" ")))
        .startsWith("-ERR ")
        .contains(expectedError);
  }
}
