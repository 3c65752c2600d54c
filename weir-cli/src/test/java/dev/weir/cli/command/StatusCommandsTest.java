package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.api.NodeAddress;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.cluster.dataloss.CopyStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class StatusCommandsTest {
  @ParameterizedTest
  @CsvSource({"3000, 200", "200, 3000"})
  void lagFromBeforeTheCommandBlocksARestart(long hintAgeMs, long syncLagMs) {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    status
        .withArray("nodes")
        .addObject()
        .putObject("report")
        .set(
            "copies",
            new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .valueToTree(new CopyStatus(hintAgeMs, syncLagMs, false, 0, List.of())));

    assertThat(StatusCommands.Status.listBlockingCodes(status, 2_000))
        .containsExactly("COPIES_MISSING");
    assertThat(StatusCommands.Status.listBlockingCodes(status, 4_000)).isEmpty();
  }

  @Test
  void everyCodeThatConcernsCopiesOrQuorumsBlocksARestart() {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    for (HealthCode code : HealthCode.values()) {
      status.withArray("health").addObject().put("code", code.name());
    }

    assertThat(StatusCommands.Status.listBlockingCodes(status, 0))
        .hasSize(HealthCode.values().length - 4)
        .doesNotContain(
            "CERTIFICATE_EXPIRING", "WRITES_SLOW", "ZONE_REDUNDANCY_LOST", "NODE_ABSENT");
  }

  /** The first reply has a lag of 9 s, which the nodes' own checks tolerate. */
  @ParameterizedTest
  @CsvSource({"--timeout=60, 900000, DEGRADED", "--wait, 0, HEALTHY", "--timeout=60, 0, HEALTHY"})
  void statusIsHealthyOnlyOnceEarlierWritesHaveTheirCopies(
      String option, long laterLagMs, String expectedVerdict) throws IOException {
    var requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/status",
        exchange -> {
          byte[] body =
              "{\"health\": [], \"nodes\": [{\"report\": {\"copies\": {\"sync_lag_ms\": %d}}}]}"
                  .formatted(requestCount.getAndIncrement() == 0 ? 9_000 : laterLagMs)
                  .getBytes(UTF_8);
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    var output = new StringWriter();
    int clientPort = server.getAddress().getPort() - 1; // The HTTP port follows it.
    String[] arguments = {option, "--host", "127.0.0.1:" + clientPort};

    try {
      assertThat(
              new CommandLine(new StatusCommands.Status())
                  .registerConverter(NodeAddress.class, NodeAddress::parse)
                  .setOut(new PrintWriter(output))
                  .execute(arguments))
          .isZero();
    } finally {
      server.stop(0);
    }

    assertThat(output.toString()).startsWith(expectedVerdict);
    assertThat(requestCount).hasValueGreaterThan(1);
  }
}
