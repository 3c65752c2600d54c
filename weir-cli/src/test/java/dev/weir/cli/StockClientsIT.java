package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.StockClient.Library;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.NodeProcesses;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stock clients on three processes. Each client connects through n0 and stays open while n2, to
 * which the cluster clients send a third of their keys, is killed.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StockClientsIT {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final int KEY_COUNT = 30;

  record Setup(Library library, boolean isCluster) {
    String getKey(int index) {
      return library + ":" + isCluster + ":" + index;
    }
  }

  private final int port = Ports.findBasePort(4);
  private final int proxyPort = port + 30;
  private final Map<Setup, StockClient> clients = new HashMap<>();
  private LocalCluster cluster;
  private Process proxy;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new LocalCluster(directory, RECOVERY_TIMEOUT, null, true);
    runProgram(
        Programs.LAUNCHER.toString(),
        "cluster start --small --nodes 3 --partitions 16 --base-port " + port + " --dir",
        directory.toString());
    proxy =
        Programs.startProxy(
            StockClient.ENVIRONMENT,
            directory.resolve("proxy.log"),
            "--listen=127.0.0.1:" + proxyPort,
            "--host=127.0.0.1:" + port);
  }

  @AfterAll
  void destroyCluster() {
    clients.values().forEach(client -> client.closer().run());
    if (proxy != null) {
      proxy.destroy();
    }
    cluster.destroy();
  }

  static Stream<Setup> listSetups() {
    return Stream.of(Library.values())
        .flatMap(library -> Stream.of(new Setup(library, false), new Setup(library, true)));
  }

  @Order(1)
  @ParameterizedTest
  @MethodSource("listSetups")
  void writesAndReadsOnAHealthyCluster(Setup setup) throws IOException {
    clients.put(setup, StockClient.connect(setup.library(), setup.isCluster(), port));
    StockClient.Caller caller = clients.get(setup).caller();
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = setup.getKey(index);
      assertThat(caller.callCommand("KV.PUT", key, "first", "WRITER", "w", "SEQ", "1"))
          .isEqualTo("OK");
      assertThat(caller.callCommand("GET", key)).isEqualTo("first");
    }
  }

  @Order(3)
  @Test
  void redisBenchmarkRunsOnAHealthyCluster() {
    runRedisBenchmark("healthy");
  }

  @Order(4)
  @ParameterizedTest
  @MethodSource("listSetups")
  void continuesAfterANodeIsKilled(Setup setup) {
    killNode();
    StockClient client = clients.get(setup);
    assumeTrue(client != null, "the client did not connect");
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = setup.getKey(index);
      callUntil("first", client, "GET", key);
      callUntil("OK", client, "KV.PUT", key, "second", "WRITER", "w", "SEQ", "2");
      callUntil("second", client, "GET", key);
    }
  }

  @Order(5)
  @Test
  void redisBenchmarkRunsAfterANodeIsKilled() {
    killNode();
    runRedisBenchmark("degraded");
  }

  @Order(6)
  @ParameterizedTest
  @MethodSource("listSetups")
  void needsNoRetryThroughTheProxyAfterANodeIsKilled(Setup setup) throws IOException {
    killNode();
    StockClient client = StockClient.connect(setup.library(), setup.isCluster(), proxyPort);
    try {
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = "proxy:" + setup.getKey(index);
        assertThat(client.caller().callCommand("KV.PUT", key, "third", "WRITER", "w", "SEQ", "3"))
            .isEqualTo("OK");
        assertThat(client.caller().callCommand("GET", key)).isEqualTo("third");
      }
    } finally {
      client.closer().run();
    }
  }

  private void killNode() {
    NodeProcesses.killNodes(List.of(cluster.getNode("n2")));
  }

  /** Retries errors as an application would. A wrong value fails at once. */
  private static void callUntil(
      String expected, StockClient client, String name, String key, String... arguments) {
    Instant deadline = Instant.now().plus(RECOVERY_TIMEOUT);
    while (true) {
      String reply;
      try {
        reply = client.caller().callCommand(name, key, arguments);
      } catch (IOException | RuntimeException e) {
        reply = "error: " + e;
      }
      if (!reply.matches("(?s)(error:|UNAVAILABLE).*") || Instant.now().isAfter(deadline)) {
        assertThat(reply).as("%s %s", name, key).isEqualTo(expected);
        return;
      }
      Polling.sleep(Duration.ofMillis(100));
    }
  }

  /** redis-benchmark exits with a failure at the first error reply. */
  private void runRedisBenchmark(String value) {
    assumeTrue(Programs.isInstalled("redis-benchmark"));
    String options = "-q -n 600 -c 6 -P 4 -r 5 -a " + StockClient.PASSWORD + " -p " + port;
    String write = " KV.PUT " + value + ":{tag}:__rand_int__ " + value + " WRITER w SEQ 1";
    assertThat(runProgram("redis-benchmark", options + write)).contains("requests per second");
    assertThat(runProgram("redis-benchmark", "--cluster " + options + write))
        .contains("requests per second");
    assertThat(runWeir("get " + value + ":{tag}:000000000004")).isEqualTo(value);
  }

  private String runWeir(String words) {
    return runProgram(Programs.LAUNCHER.toString(), words + " --host 127.0.0.1:" + port);
  }

  /** Splits {@code words} at spaces, but not {@code paths}. Returns the standard output. */
  private static String runProgram(String program, String words, String... paths) {
    List<String> command = new ArrayList<>(List.of(program));
    command.addAll(List.of(words.split(" ")));
    command.addAll(List.of(paths));
    Programs.Result result = Programs.runProgram(StockClient.ENVIRONMENT, command);
    assertThat(result.exitStatus()).as("%s", result).isZero();
    return result.stdout().strip();
  }
}
