package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.weir.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code --wait}, against nodes that give scripted replies. */
class RebalanceWaitTest {
  private static final String TASK =
      "{\"kind\": \"rebalance\", \"unit\": \"copies\", \"progress\": {\"done_count\": 3, \"remaining_count\": 9, \"remaining_seconds\": 61}}";

  /** No test asks it. */
  private static final String UNUSED_ADDRESS = "127.0.0.1:1";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> changeUris = new CopyOnWriteArrayList<>();
  private final StringWriter output = new StringWriter();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  /** Returns the client address of a node that repeats the last of {@code statuses}. */
  private String startNode(String... statuses) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var statusCount = new AtomicInteger();
    server.createContext(
        "/v1/",
        exchange -> {
          String body = "{\"changed\": true, \"epoch\": 5, \"message\": \"started\"}";
          if (exchange.getRequestMethod().equals("POST")) {
            changeUris.add(
                exchange.getRequestURI().getPath() + "?" + exchange.getRequestURI().getQuery());
          } else {
            body = statuses[Math.min(statusCount.getAndIncrement(), statuses.length - 1)];
          }
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    servers.add(server);
    return "127.0.0.1:" + (server.getAddress().getPort() - 1);
  }

  private static String createStatus(
      long epoch, boolean hasLeader, boolean isRebalancing, String name, String address) {
    return """
        {"epoch": %d, "metadata": {"available": %b}, "rebalancing": %b, "health": [], "tasks": [%s],
         "nodes": [{"name": "%s", "host_id": "host-%5$s", "address": "%s"}]}"""
        .formatted(epoch, hasLeader, isRebalancing, isRebalancing ? TASK : "", name, address);
  }

  private int runCommand(String line) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(line.split(" "));
  }

  @Test
  void followsTheRebalanceOnAnotherNodeOnceTheFirstHasLeft() throws IOException {
    String staying = startNode(createStatus(9, true, false, "n0", UNUSED_ADDRESS));
    String leaving =
        startNode(
            createStatus(5, true, true, "n0", staying),
            createStatus(8, false, true, "n0", staying));

    assertThat(runCommand("node remove n1 n2 --wait --accept-risk --host " + leaving)).isZero();

    assertThat(changeUris)
        .singleElement()
        .asString()
        .startsWith("/v1/nodes/n1,n2/remove?")
        .contains("accept_risk=true");
    assertThat(output.toString())
        .containsSubsequence(
            "started", "3 copies done, 9 left, about 0:01:01", "the rebalance has finished");
  }

  @Test
  void statusFromBeforeTheChangeDoesNotEndTheWait() throws IOException {
    String node =
        startNode("{\"epoch\": 4, \"metadata\": {\"available\": true}, \"rebalancing\": false}");

    assertThat(runCommand("host add h4 h5 --wait --timeout 0.5 --host " + node)).isOne();
    assertThat(output.toString()).contains("the rebalance continues");
  }

  @Test
  void cancelledRemovalFails() throws IOException {
    String node = startNode(createStatus(6, true, false, "n0", UNUSED_ADDRESS));

    assertThat(runCommand("host replace host-n0 --with h7 --wait --host " + node)).isOne();
    assertThat(output.toString()).contains("n0 is still a member");
  }

  @Test
  void statusWaitsForTheRebalance() throws IOException {
    String node = startNode(createStatus(6, true, true, "n0", UNUSED_ADDRESS));

    assertThat(runCommand("status --wait --timeout 1 --host " + node)).isOne();
    assertThat(output.toString()).contains("a rebalance is unfinished");
  }
}
