package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.server.http.HttpReply;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchWriteTest extends SharedCluster {
  private static final String GZIP = "Content-Encoding: gzip";

  /** It reuses its connection, so each request also checks the end of the previous one. */
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The limit of a congested node, which is below the window of one batch. */
  @Override
  String[] getSettings() {
    return new String[] {"admission.max_requests=256"};
  }

  @AfterEach
  void checkThatMemoryIsReleased() throws Exception {
    TestSupport.waitUntil(
        "no bytes are reserved",
        () ->
            cluster
                    .getServer(0)
                    .queryNode(node -> node.getContext().store().getValueBudget())
                    .getUsedBytes()
                == 0);
  }

  @Test
  void writesEachKindOfLine() throws Exception {
    String body =
        """
        \uFEFF{"key":"{1}a","value":{"speed": 4.50,"ü":[1]},"writer":"w","seq":2,"ttl":60,"latest":"{1}s"}\r
        \r
        {"key_base64":"/w==","value_base64":"AAE=","writer":null}
        {"key":"gone","value":"text","writer":"w","seq":"9007199254740993","epoch":1}
        {"key":"gone","delete":true,"writer":"w","seq":0,"epoch":2}""";

    assertThat(summarizeResults(postBody(body.getBytes(UTF_8), false)))
        .containsExactly("1 OK", "3 OK", "4 OK", "5 OK");
    assertThat(readValue("%7B1%7Ds")).asString(UTF_8).isEqualTo("{\"speed\": 4.50,\"ü\":[1]}");
    assertThat(readValue("%FF")).containsExactly(0, 1);
    assertThat(client.call("GET", "gone")).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{\"key\":\"k\" | malformed JSON",
        "[1] | must be a JSON object",
        "{\"key\":\"k\",\"value\":1} {} | more than one JSON value",
        "{\"key\":\"k\"} | either a value",
        "{\"key\":\"k\",\"value\":1,\"delete\":true} | either a value",
        "{\"key\":\"k\",\"value\":1,\"sequence\":1} | field 'sequence' is not one of",
        "{\"key\":\"k\",\"key_base64\":\"aw==\",\"value\":1} | is repeated",
        "{\"key\":[],\"value\":1} | must not be an object",
        "{\"key\":\"\\ud800\",\"value\":1} | unpaired surrogate",
        "{\"key\":\"k\",\"value_base64\":\"!\"} | is not base64",
        "{\"key\":\"k\",\"value\":1,\"writer\":\"w\",\"seq\":1.5} | SEQ must be an integer",
        "{\"key\":\"k\",\"value\":1,\"writer\":\"w\",\"seq\":1,\"latest\":\"l\"} | same hash tag"
      })
  void badLineFailsAlone(String line, String expectedMessage) throws Exception {
    var response =
        postBody((formatLine("a", 1) + line + "\n" + formatLine("b", 1)).getBytes(UTF_8), false);

    assertThat(summarizeResults(response)).containsExactly("1 OK", "2 ERR", "3 OK");
    assertThat(response.body()).contains(expectedMessage);
    assertThat(client.call("GET", "k")).isNull();
  }

  @Test
  void acceptsTheLargestValueAndSkipsALongerLine() throws Exception {
    String format = "{\"key\":\"large\",\"value\":\"%s\"}\n";
    String body = format.formatted("v".repeat(1 << 20)) + format.formatted("v".repeat(5 << 20));

    assertThat(summarizeResults(postBody((body + formatLine("a", 1)).getBytes(UTF_8), false)))
        .containsExactly("1 OK", "2 TOOLARGE", "3 OK");
    assertThat(readValue("large")).hasSize(1 << 20);
  }

  /** The gzip body has two members, and a line that spans them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersALongBodyInOrder(boolean isGzip) throws Exception {
    byte[] body = formatLines("long" + isGzip, 5_000);
    if (isGzip) {
      var members = new ByteArrayOutputStream();
      members.write(compressBytes(Arrays.copyOf(body, 100_001)));
      members.write(compressBytes(Arrays.copyOfRange(body, 100_001, body.length)));
      body = members.toByteArray();
    }

    HttpResponse<String> response = postBody(body, isGzip);

    assertThat(response.body().lines().filter(line -> line.contains("error")).limit(3)).isEmpty();
    assertThat(summarizeResults(response))
        .isEqualTo(IntStream.rangeClosed(1, 5_000).mapToObj(number -> number + " OK").toList());
    assertThat(client.call("GET", "long" + isGzip + 5_000)).isEqualTo("v5000");
  }

  @Test
  void answersALineBeforeTheBodyEndsAndSurvivesADisconnect() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(0) + 1)) {
      socket.setSoTimeout(20_000);
      OutputStream output = socket.getOutputStream();
      output.write("POST /v1/kv HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n".getBytes(UTF_8));
      output.write((formatLine("early", 1) + "{\"key\":\"partial\",\"value\":1}").getBytes(UTF_8));

      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(reader.lines().filter(line -> line.startsWith("{")).findFirst())
          .hasValue("{\"line\":1,\"outcome\":\"OK\"}");
    }
    checkThatMemoryIsReleased();
    assertThat(client.call("GET", "partial")).isNull();
  }

  @Test
  void truncatedGzipEndsWithTheFirstUnwrittenLine() throws Exception {
    byte[] body = compressBytes(formatLines("cut", 1_000));

    List<String> results = summarizeResults(postBody(Arrays.copyOf(body, body.length / 2), true));

    int lastNumber = results.size();
    assertThat(results.subList(0, lastNumber - 1)).isNotEmpty().allMatch(it -> it.endsWith(" OK"));
    assertThat(results).endsWith(lastNumber + " ERR aborted");
    assertThat(client.call("GET", "cut" + lastNumber)).isNull();
  }

  @Test
  void refusesADecompressionBomb() throws IOException {
    String bomb = new String(compressBytes(new byte[64 << 20]), ISO_8859_1);

    assertThat(http.send("POST /v1/kv", bomb, GZIP).getOutcome()).isEqualTo("413 TOOLARGE");
  }

  @Test
  void namesTheCauseOfAnUnreadableRequest() throws Exception {
    String line = formatLine("a", 1);
    assertThat(http.send("POST /v1/kv", line, GZIP).getBody()).contains("not valid gzip");
    assertThat(http.send("POST /v1/kv", line, "Content-Encoding: br").status()).isEqualTo(400);
    assertThat(http.send("POST /v1/kv?ttl=1", line).getBody()).contains("unknown parameter");
    assertThat(postBody(line.getBytes(UTF_16), false).body()).contains("UTF-16");
    assertThat(postBody(compressBytes(line.getBytes(UTF_8)), false).body()).contains("gzip");
    assertThat(postBody(new byte[0], false).body()).isEmpty();
  }

  @Test
  void answersAPipelinedRequestAfterTheBatch() throws IOException {
    String requests =
        HttpTestClient.formatRequest("POST /v1/kv", formatLine("pipelined", 1))
            + HttpTestClient.formatRequest("GET /v1/kv/pipelined1", "", "Connection: close");

    assertThat(http.sendRaw(requests).text()).containsSubsequence("\"OK\"", "200 OK", "djE=");
  }

  private static String formatLine(String prefix, int number) {
    return "{\"key\":\"%1$s%2$d\",\"value\":\"v%2$d\",\"writer\":\"w\",\"seq\":1}\n"
        .formatted(prefix, number);
  }

  private static byte[] formatLines(String prefix, int lineCount) {
    return IntStream.rangeClosed(1, lineCount)
        .mapToObj(number -> formatLine(prefix, number))
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  private static byte[] compressBytes(byte[] bytes) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(compressed)) {
      gzip.write(bytes);
    }
    return compressed.toByteArray();
  }

  private HttpResponse<String> postBody(byte[] body, boolean isGzip) throws Exception {
    return httpClient.send(
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + (cluster.getPort(0) + 1) + "/v1/kv"))
            .header("Content-Encoding", isGzip ? "gzip" : "identity")
            .timeout(Duration.ofSeconds(30))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** A busy machine can turn an {@code OK} into {@code HINTED}. */
  private static List<String> summarizeResults(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    var results = new ArrayList<String>();
    for (String line : response.body().lines().toList()) {
      JsonNode result = HttpReply.JSON.readTree(line);
      results.add(
          result.get("line")
              + " "
              + (result.has("outcome") ? "OK" : result.get("error").asText())
              + (result.has("aborted") ? " aborted" : ""));
    }
    return results;
  }

  private byte[] readValue(String encodedKey) throws IOException {
    return http.get("/v1/kv/" + encodedKey).getJson().at("/siblings/0/value").binaryValue();
  }
}
