package dev.weir.server;

import static dev.weir.server.HttpTestClient.formatRequest;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.protocol.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest extends SharedCluster {
  @Test
  void exportsEveryMetricOfTheGrafanaDashboard() throws IOException {
    String metrics = http.get("/metrics").text() + http.get("/metrics/cluster").text();
    String dashboard = Files.readString(Path.of("../deploy/grafana/weir.json"));
    assertThat(
            Pattern.compile("(\\w+)\\{job=")
                .matcher(dashboard)
                .results()
                .map(match -> match.group(1)))
        .hasSizeGreaterThan(20)
        .filteredOn(
            name -> !metrics.contains("\n" + name + " ") && !metrics.contains("\n" + name + "{"))
        .as("only this metric has no series before the first automatic action")
        .containsExactly("weir_cluster_automatic_action_timestamp_seconds");
  }

  @Test
  void sharesBinaryKeysWithResp() throws IOException {
    String path = "/v1/kv/a/b+c;%20%FF%2F%3F";
    assertThat(http.send("PUT " + path + "?writer=w&seq=7&ttl=600", "hi").getOutcome())
        .isEqualTo("200 OK");
    assertThat(client.call("GET", "a/b+c; ÿ/?")).isEqualTo("hi");

    JsonNode body = http.get(path).getJson();
    assertThat(body.get("source").asText()).isEqualTo("QUORUM");
    assertThat(body.at("/siblings/0").toString())
        .startsWith("{\"value\":\"aGk=\",\"writer\":\"dw==\",\"sequence\":\"7\",\"timestamp_ms\":");
    assertThat(http.send("PUT " + path + "?writer=w&seq=6", "old").getOutcome())
        .isEqualTo("409 SUPERSEDED");
    http.send("PUT /v1/kv/reset?writer=w&seq=7", "frozen");
    assertThat(http.send("PUT /v1/kv/reset?writer=w&seq=1&epoch=1", "moving").status())
        .isEqualTo(200);
    assertThat(client.call("GET", "reset")).isEqualTo("moving");

    String context = body.get("context").asText();
    assertThat(http.send("DELETE " + path + "?context=" + context, "").status()).isEqualTo(200);
    assertThat(http.get(path + "?stale").status()).isEqualTo(404);
  }

  @Test
  void answersEveryRequestOfLongPipeline() throws IOException {
    int requestCount = 20_000;
    String pipeline =
        "GET /x HTTP/1.1\r\n\r\n".repeat(requestCount - 1)
            + formatRequest("GET /x", "", "Connection: close");
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), http.clientPort() + 1)) {
      socket.setSoTimeout(20_000);
      OutputStream output = socket.getOutputStream();
      var sender =
          new FutureTask<>(
              () -> {
                output.write(pipeline.getBytes(US_ASCII));
                return true;
              });
      new Thread(sender).start();
      String replies = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      assertThat(replies.split("HTTP/1.1 404", -1).length - 1).isEqualTo(requestCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /v1/kv/bad?tll=5, 400 ERR",
    "PUT /v1/kv/bad?ttl=5&ttl=6, 400 ERR",
    "PUT /v1/kv/bad?key=other, 400 ERR",
    "PUT /v1/kv/bad?writer=&seq=1, 400 ERR",
    "PUT /v1/kv/bad?context=junk, 400 BADCONTEXT",
    "PUT /v1/kv/bad%zz, 400 ERR",
    "DELETE /v1/kv/bad, 400 ERR",
    "GET /v1/kv/bad?stale=maybe, 400 ERR",
    "POST /v1/kv/bad, 405 ERR",
    "GET /v2, 404 ERR"
  })
  void refusesBadRequestsAndStoresNothing(String target, String expected) throws IOException {
    assertThat(http.send(target, "v").getOutcome()).isEqualTo(expected);
    assertThat(client.call("GET", "bad")).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/status?node=n1, node",
    "GET /v1/locate?key=a&slot=1, slot",
    "GET /v1/backup/page?cluster_id=0&partition=0&aftr=00, aftr",
    "POST /v1/restore/page?cluster_id=0&partition=0&dry_run, dry_run",
    "POST /v1/repair/start?ful, ful"
  })
  void refusesUnknownOperatorParameter(String target, String name) throws IOException {
    var reply = http.send(target, "");

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("unknown parameter '" + name + "'");
  }

  @Test
  void refusesAnOversizedBodyInEveryFraming() throws IOException {
    String value = "v".repeat(Limits.MAX_VALUE_BYTES);
    String start = "PUT /v1/kv/huge HTTP/1.1\r\nConnection: close\r\n";
    String chunks = "100000\r\n" + value + "\r\n1\r\nv\r\n0\r\n\r\n";

    assertThat(http.send("PUT /v1/kv/huge", value + "v").getOutcome()).isEqualTo("413 TOOLARGE");
    assertThat(http.sendRaw(start + "Transfer-Encoding: chunked\r\n\r\n" + chunks).status())
        .isEqualTo(413);
    assertThat(
            http.sendRaw(start + "Expect: 100-continue\r\nContent-Length: 9999999999\r\n\r\n")
                .status())
        .isEqualTo(413);
    assertThat(client.call("GET", "huge")).isNull();
    assertThat(http.send("PUT /v1/kv/huge", value).status()).isEqualTo(200);
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String requests =
        formatRequest("PUT /v1/kv/piped", "hi")
            + formatRequest("GET /absent", "")
            + formatRequest("GET /v1/kv/piped", "", "Connection: close");
    assertThat(http.sendRaw(requests).text()).containsSubsequence("outcome", "404", "aGk=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Origin: http://site.invalid",
        "Origin: null",
        "Sec-Fetch-Site: cross-site",
        "Host: site.invalid:7401"
      })
  void refusesRequestsFromForeignPages(String header) throws IOException {
    assertThat(http.send("PUT /v1/kv/foreign", "v", header).getOutcome()).isEqualTo("403 NOAUTH");
    assertThat(http.get("/metrics", header).status()).isEqualTo(403);
    assertThat(client.call("GET", "foreign")).isNull();
  }

  @Test
  void acceptsItsOwnOrigin() throws IOException {
    assertThat(http.get("/metrics", "Host: localhost:1", "Origin: http://localhost:1").status())
        .isEqualTo(200);
  }

  @Test
  void countsRequestsInMetrics() throws IOException {
    String series = "weir_request_duration_seconds_count{operation=\"write\"}";
    double countBefore = http.readMetric(series);
    client.call("KV.PUT", "counted", "v");

    assertThat(http.readMetric(series)).isEqualTo(countBefore + 1);
    assertThat(http.readMetric("weir_requests_total{operation=\"write\",result=\"ok\"}"))
        .isEqualTo(countBefore + 1);
    assertThat(http.readMetric("weir_ring_members")).isEqualTo(3);
    assertThat(http.get("/readyz").status()).isEqualTo(200);
  }

  private String sendAndCloseOutput(String requests) throws IOException {
    try (var raw = new RespTestClient(http.clientPort() + 1)) {
      return raw.appendRaw(requests).readRawToEnd();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "If-Match: \"1\"",
        "If-None-Match: *",
        "Content-Range: bytes 0-0/9",
        "Content-Encoding: gzip",
        "Transfer-Encoding: gzip"
      })
  void refusesUnsupportedConditionsAndEncodings(String header) throws IOException {
    try (var raw = new RespTestClient(http.clientPort() + 1)) {
      raw.appendRaw("PUT /v1/kv/conditional HTTP/1.1\r\nConnection: close\r\n" + header)
          .appendRaw("\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nv\r\n0\r\n\r\n")
          .flush();
      assertThat(raw.socket.getInputStream()).asString(US_ASCII).startsWith("HTTP/1.1 400");
    }
    assertThat(client.call("GET", "conditional")).isNull();
  }

  @Test
  void answersPipelineAfterHalfClose() throws IOException {
    String request = "PUT /v1/kv/half-closed?writer=w&seq=1 HTTP/1.1\r\nContent-Length: 1\r\n\r\nv";
    assertThat(sendAndCloseOutput(request.repeat(50)).split("HTTP/1.1 200", -1)).hasSize(51);
  }

  @Test
  void answersALargePipelineAfterHalfClose() throws IOException {
    String request =
        "PUT /v1/kv/large-pipeline?writer=w&seq=1 HTTP/1.1\r\nContent-Length: 4000\r\n\r\n"
            + "v".repeat(4000);
    assertThat(sendAndCloseOutput(request.repeat(250)).split("HTTP/1.1 200", -1).length)
        .isEqualTo(251);
  }

  @Test
  void acceptsAbsoluteTargetWithUnescapedLineSeparatorByte() throws IOException {
    sendAndCloseOutput(
        "PUT http://localhost/v1/kv/a\u0085b HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nv");
    assertThat(client.call("GET", "a\u0085b")).isEqualTo("v");
  }

  @Test
  void authorityOfAnAbsoluteTargetReplacesTheHostHeader() throws IOException {
    client.call("KV.PUT", "absolute", "v");
    String target = "http://127.0.0.1:7401/v1/kv/absolute";

    assertThat(http.get(target, "Host: 127.0.0.1").status()).isEqualTo(200);
    assertThat(http.get(target, "Host: site.invalid").status()).isEqualTo(200);
    assertThat(http.sendRaw("GET " + target + " HTTP/1.0\r\n\r\n").status()).isEqualTo(200);
    assertThat(http.get("http://site.invalid/v1/kv/absolute", "Host: localhost").getOutcome())
        .isEqualTo("403 NOAUTH");
    assertThat(http.get("http://user@localhost/v1/kv/absolute").getOutcome()).isEqualTo("400 ERR");
  }

  @Test
  void refusesHugeBodyBeforeItArrives() throws IOException {
    assertThat(
            sendAndCloseOutput("PUT /v1/kv/huge HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void refusesExcessiveHeaderCount() throws IOException {
    assertThat(
            http.get("/healthz", Collections.nCopies(200, "a: b").toArray(String[]::new))
                .getOutcome())
        .isEqualTo("400 ERR");
  }

  @Test
  void decodesContextOfTheLengthThatRespAccepts() throws IOException {
    assertThat(http.send("PUT /v1/kv/wide?context=" + "A".repeat(1 << 20), "v").getOutcome())
        .isEqualTo("400 BADCONTEXT");
  }
}
