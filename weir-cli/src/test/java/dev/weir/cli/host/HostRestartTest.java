package dev.weir.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.HostClient;
import dev.weir.cli.api.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HostRestartTest {
  @Test
  void timeoutNamesTheDirectoryOfANodeThatDoesNotRestart() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String address = "127.0.0.1:" + (server.getAddress().getPort() - 1); // The HTTP port follows.
    byte[] body =
        "{\"addresses\": [\"%s\"], \"can_stop\": true, \"data_directory\": \"/mnt/disk1/node-1\"}"
            .formatted(address)
            .getBytes(UTF_8);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    var client = new AdminClient(NodeAddress.parse(address), Duration.ofMinutes(1), null);
    var restart = new HostRestart(new HostClient(client, "h1"), Duration.ZERO, line -> {});

    try {
      assertThatThrownBy(restart::restartNodes)
          .hasMessageContaining("has not restarted")
          .hasMessageContaining("the disk of /mnt/disk1/node-1");
    } finally {
      server.stop(0);
    }
  }
}
