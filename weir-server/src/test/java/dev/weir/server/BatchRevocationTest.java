package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An open {@code POST /v1/kv} whose shared password is replaced. */
@Timeout(120)
class BatchRevocationTest {
  private static final String OLD_PASSWORD = "the-old-client-password";
  private static final String NEW_PASSWORD = "the-new-client-password";

  @Test
  void openBatchWritesNothingAndClosesAfterItsPasswordIsRevoked(@TempDir Path directory)
      throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("password"), OLD_PASSWORD + "\n");
    try (var cluster = new TestCluster(directory, Map.of(), "auth.password_file=" + passwordFile)) {
      cluster.formRing(() -> connectClient(cluster, OLD_PASSWORD));
      try (Socket active = startBatch(cluster);
          Socket idle = startBatch(cluster)) {
        Path nextFile = Files.writeString(directory.resolve("next"), NEW_PASSWORD + "\n");
        Files.move(nextFile, passwordFile, StandardCopyOption.ATOMIC_MOVE);
        var http = new HttpTestClient(cluster.getPort(0));
        TestSupport.waitUntil(
            "the old password is refused",
            () -> http.get("/v1/kv/k", "Authorization: Bearer " + OLD_PASSWORD).status() == 401);

        sendLine(active, "revoked");

        assertThat(readResult(active)).contains("NOAUTH", "\"aborted\":true");
        idle.setSoTimeout(5_000);
        assertThat(new String(idle.getInputStream().readAllBytes(), ISO_8859_1))
            .contains("NOAUTH", "\"aborted\":true");
      }
      try (RespTestClient client = connectClient(cluster, NEW_PASSWORD)) {
        assertThat(client.call("GET", "revoked")).isNull();
      }
    }
  }

  private static RespTestClient connectClient(TestCluster cluster, String password)
      throws IOException {
    RespTestClient client = cluster.connect(0);
    client.call("AUTH", password);
    return client;
  }

  private static Socket startBatch(TestCluster cluster) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(0) + 1);
    socket.setSoTimeout(30_000);
    String head =
        "POST /v1/kv HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n"
            + ("Authorization: Bearer " + OLD_PASSWORD + "\r\n\r\n");
    socket.getOutputStream().write(head.getBytes(ISO_8859_1));
    sendLine(socket, "permitted");
    assertThat(readResult(socket)).contains("outcome");
    return socket;
  }

  private static void sendLine(Socket socket, String key) throws IOException {
    String line = "{\"key\":\"" + key + "\",\"value\":\"v\"}\n";
    String chunk = Integer.toHexString(line.length()) + "\r\n" + line + "\r\n";
    socket.getOutputStream().write(chunk.getBytes(ISO_8859_1));
  }

  private static String readResult(Socket socket) throws IOException {
    var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    return reader.lines().filter(line -> line.startsWith("{")).findFirst().orElseThrow();
  }
}
