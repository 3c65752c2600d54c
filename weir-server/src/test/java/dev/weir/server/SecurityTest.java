package dev.weir.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.server.config.ConfigurationException;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
  private static final Map<String, String> SECRETS =
      Map.of(
          "WEIR_PASSWORD", "for-clients",
          "WEIR_OPERATOR_PASSWORD", "for-operators",
          "WEIR_PEER_SECRET", "for-peers");

  @TempDir Path directory;
  private final int port = TestSupport.findFreePorts();

  @Test
  void refusesANonLoopbackAddressWithoutThreeDistinctSecrets() {
    for (String variable : SECRETS.keySet()) {
      Map<String, String> environment = new HashMap<>(SECRETS);
      environment.remove(variable);
      assertWildcardIsRefused(environment, "set " + variable);
      environment.put(variable, environment.values().iterator().next());
      assertWildcardIsRefused(environment, "must all differ");
    }
    assertWildcardIsRefused(SECRETS, "set --advertise");
  }

  private void assertWildcardIsRefused(Map<String, String> environment, String expectedText) {
    ServerOptions options =
        ServerOptions.builder(directory, "n0", "0.0.0.0:" + port).environment(environment).build();
    assertThatThrownBy(() -> WeirServer.start(options))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("for-");
  }

  @Test
  void requiresTheRightPasswordOnEachPort() throws IOException {
    WeirServer server =
        WeirServer.start(
            TestCluster.createOptions(directory, "n0", port, List.of())
                .environment(SECRETS)
                .build());
    try (server;
        var client = new RespTestClient(port);
        var guesser = new RespTestClient(port)) {
      for (String command : List.of("PING", "INFO", "GET k", "HELLO 3", "AUTH for-operators")) {
        assertThat(client.callForText(command.split(" "))).startsWith("-NOAUTH");
      }
      String large = "x".repeat(100_000);
      assertThat(client.callForText("ECHO", large)).startsWith("-NOAUTH");
      client.appendRaw("HELLO 2 AUTH default for-clients\r\n").appendCommand("ECHO", large).flush();
      assertThat(client.readReply()).isInstanceOf(List.class);
      assertThat(client.readReply()).isEqualTo(large);
      assertThat(guesser.appendRaw("AUTH wrong\r\n".repeat(5)).readRawToEnd().lines()).hasSize(3);

      var http = new HttpTestClient(port);
      String clientHeader = "Authorization: Bearer for-clients";
      String operatorHeader =
          "Authorization: Basic "
              + Base64.getEncoder().encodeToString("any:for-operators".getBytes(UTF_8));
      assertThat(http.get("/healthz").status()).isEqualTo(200);
      assertThat(http.get("/metrics").getOutcome()).isEqualTo("401 NOAUTH");
      assertThat(http.get("/metrics", clientHeader).status()).isEqualTo(401);
      assertThat(http.get("/metrics", operatorHeader).status()).isEqualTo(200);
      assertThat(http.get("/v1/kv/k", operatorHeader).status()).isEqualTo(401);
      assertThat(http.get("/v1/kv/k", clientHeader).getOutcome()).isEqualTo("503 UNAVAILABLE");
      assertThat(http.get("/metrics", operatorHeader).getBody())
          .contains("weir_auth_failures_total{protocol=\"resp\"} 4.0")
          .contains("weir_auth_failures_total{protocol=\"http\"} 2.0");
    }
  }

  @Test
  void readOnlyPasswordPermitsOnlyReadsAndOnlyUntilItIsRemoved() throws Exception {
    Path file = Files.writeString(directory.resolve("readers"), "old\nnew\n");
    try (var cluster =
        new TestCluster(directory, SECRETS, "auth.read_only_password_file=" + file)) {
      cluster.formRing(() -> connectWithPassword(cluster, "for-clients"));
      try (RespTestClient writer = connectWithPassword(cluster, "for-clients");
          RespTestClient reader = connectWithPassword(cluster, "old")) {
        var http = new HttpTestClient(cluster.getPort(0));
        String header = "Authorization: Bearer old";
        assertThat(writer.call("KV.PUT", "{t}k", "stored")).isEqualTo("+OK");
        for (String command :
            List.of(
                "KV.PUT {t}k other",
                "KV.DEL {t}k",
                "DIRECT.WRITE frame",
                "CLIENT LIST",
                "CLIENT KILL TYPE normal")) {
          assertThat(reader.callForText(command.split(" "))).startsWith("-NOAUTH the read-only");
        }
        for (String method : List.of("PUT", "DELETE")) {
          assertThat(http.send(method + " /v1/kv/%7Bt%7Dk", "", header).getOutcome())
              .isEqualTo("403 NOAUTH");
        }
        for (String command :
            List.of(
                "GET {t}k",
                "KV.GET {t}k",
                "KV.MGET {t}k",
                "KV.RANGE {t}",
                "KV.SCAN SLOTS 15891 15891",
                "KV.CHANGES START SLOTS 15891 15891")) {
          assertThat(reader.call(command.split(" ")).toString()).contains("stored");
        }
        assertThat(http.get("/v1/kv/%7Bt%7Dk", header).status()).isEqualTo(200);
        assertThat(http.get("/v1/range/t", header).status()).isEqualTo(200);
        assertThat(http.get("/v1/scan", header).status()).isEqualTo(200);
        assertThat(http.get("/v1/status", header).status()).isEqualTo(401);

        Files.writeString(file, "");
        String operatorHeader = "Authorization: Bearer for-operators";
        TestSupport.waitUntil(
            "the status shows the failed reload",
            () ->
                http.get("/v1/status", operatorHeader).getBody().contains("n0 keeps its previous"));
        assertThat(http.get("/metrics", operatorHeader).getBody())
            .contains("\nweir_credential_reload_failed 1.0");
        assertThat(reader.call("AUTH", "old")).isEqualTo("+OK");

        Files.writeString(file, "new\n");
        TestSupport.waitUntil(
            "the open connection is refused",
            () -> reader.callForText("GET", "{t}k").startsWith("-NOAUTH"));
        assertThat(http.get("/v1/range/t", header).status()).isEqualTo(401);
        assertThat(writer.call("GET", "{t}k")).isEqualTo("stored");

        Files.writeString(file, "new\nold\n");
        TestSupport.waitUntil(
            "the open connection is accepted again",
            () -> reader.callForText("GET", "{t}k").equals("stored"));
        Files.writeString(file, "new\n");
        TestSupport.waitUntil(
            "the open connection is refused again",
            () -> reader.callForText("GET", "{t}k").startsWith("-NOAUTH"));
        assertThat(reader.call("AUTH", "new")).isEqualTo("+OK");
        assertThat(reader.call("GET", "{t}k")).isEqualTo("stored");
      }
    }
  }

  private static RespTestClient connectWithPassword(TestCluster cluster, String password)
      throws IOException {
    RespTestClient client = cluster.connect(0);
    assertThat(client.call("AUTH", password)).isEqualTo("+OK");
    return client;
  }

  @Test
  void servesAllThreePortsOverTls() throws Exception {
    var certificate = TestCertificate.generateFiles(directory, "node");
    SSLSocketFactory sockets = certificate.createSocketFactory();
    try (var cluster =
        new TestCluster(
            directory,
            Map.of("WEIR_PEER_SECRET", "for-peers"),
            "tls.certificate_file=" + certificate.certificateFile(),
            "tls.key_file=" + certificate.keyFile())) {
      int firstPort = cluster.getPort(0);
      cluster.formRing(() -> new RespTestClient(sockets.createSocket("127.0.0.1", firstPort)));
      try (var client = new RespTestClient(sockets.createSocket("127.0.0.1", firstPort));
          Socket https = sockets.createSocket("127.0.0.1", cluster.getPort(1) + 1);
          RespTestClient plaintext = cluster.connect(0)) {
        assertThat(client.call("KV.PUT", "k", "hi")).isEqualTo("+OK");
        String request = HttpTestClient.formatRequest("GET /v1/kv/k", "", "Connection: close");
        assertThat(HttpTestClient.sendRawRequest(https, request).getBody()).contains("aGk=");
        assertThat(plaintext.appendCommand("GET", "k").readRawToEnd()).doesNotContain("hi");
        assertThat(client.call("CLUSTER", "SHARDS").toString())
            .contains("tls-port, " + firstPort)
            .doesNotContain(" port,");
        // Sends close_notify and half-closes the socket before the reply exists.
        assertThat(client.appendCommand("KV.PUT", "k", "last").readRawToEnd()).isEqualTo("+OK\r\n");
      }
      var oldSocket = (SSLSocket) sockets.createSocket("127.0.0.1", firstPort);
      oldSocket.setEnabledProtocols(new String[] {"TLSv1.2"});
      try (var client = new RespTestClient(oldSocket)) {
        assertThat(
                client
                    .appendRaw("KV.PUT old v WRITER w SEQ 1\r\n".repeat(50))
                    .readRawToEnd()
                    .lines())
            .hasSize(50);
      }
    }
  }

  @Test
  void newConnectionDisplacesOnlyAnUnauthenticatedOne() throws IOException {
    WeirServer server =
        WeirServer.start(
            TestCluster.createOptions(directory, "n0", port, List.of("client.max_connections=2"))
                .environment(SECRETS)
                .build());
    try (server;
        var authenticated = new RespTestClient(port);
        var idle = new RespTestClient(port)) {
      assertThat(authenticated.call("AUTH", "for-clients")).isEqualTo("+OK");
      assertThat(idle.callForText("PING")).startsWith("-NOAUTH");
      try (var writer = new RespTestClient(port)) {
        assertThat(writer.call("AUTH", "for-clients")).isEqualTo("+OK");
      }
      assertThatThrownBy(idle::readReply).isInstanceOf(EOFException.class);
      assertThat(authenticated.call("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void onlyAConnectionThatMayWriteDisplacesAReadOnlyOne() throws IOException {
    Map<String, String> environment = new HashMap<>(SECRETS);
    environment.put("WEIR_READ_ONLY_PASSWORD", "for-readers");
    WeirServer server =
        WeirServer.start(
            TestCluster.createOptions(directory, "n0", port, List.of("client.max_connections=1"))
                .environment(environment)
                .build());
    try (server;
        var reader = new RespTestClient(port)) {
      assertThat(reader.call("AUTH", "for-readers")).isEqualTo("+OK");
      try (var excess = new RespTestClient(port)) {
        assertThat(excess.appendRaw("AUTH for-readers\r\nPING\r\n").readRawToEnd())
            .startsWith("+OK\r\n-OVERLOADED client.max_connections=1");
      }
      assertThat(reader.call("PING")).isEqualTo("+PONG");
      try (var writer = new RespTestClient(port)) {
        assertThat(writer.call("AUTH", "for-clients")).isEqualTo("+OK");
        assertThat(writer.call("PING")).isEqualTo("+PONG");
      }
      assertThatThrownBy(reader::readReply).isInstanceOf(EOFException.class);
    }
  }
}
