package dev.weir.cli.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.Main;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.cli.local.Ports;
import dev.weir.client.RefusedException;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Slots;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.ProxyServer;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Users of the CLI, the Java client and the proxy, with three nodes in this process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class UserAccessTest {
  private static final String SLOW_LOG_SETTING = "slow_log.threshold_ms=200";

  private final int nodePort = Ports.findBasePort(5);
  private final int sharedProxyPort = nodePort + 30;
  private final int teamProxyPort = nodePort + 40;
  private final String seed = "127.0.0.1:" + nodePort;
  private final List<AutoCloseable> servers = new ArrayList<>();
  private Path directory;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    List<String> overrides =
        Stream.concat(
                StorageSettings.SMALL_FOOTPRINT.entrySet().stream().map(Object::toString),
                Stream.of(SLOW_LOG_SETTING, "fault_injection.enabled=true"))
            .toList();
    for (int index = 0; index < 3; index++) {
      servers.add(
          WeirServer.start(
              ServerOptions.builder(
                      directory.resolve("n" + index),
                      "n" + index,
                      "127.0.0.1:" + (nodePort + 10 * index))
                  .seeds(List.of(seed))
                  .overrides(overrides)
                  .environment(
                      Map.of(
                          "WEIR_PASSWORD",
                          getPassword("client"),
                          "WEIR_OPERATOR_PASSWORD",
                          getPassword("root")))
                  .build()));
    }
    ((WeirServer) servers.get(0))
        .queryNode(node -> node.getOperations().initCluster(3, 8, false))
        .join();
    addUser("billing", "--read billing:* --read vehicle:*:status --write billing:*");
    addUser("ingest", "--write vehicle:*");
    String[] probes =
        IntStream.range(0, 128).mapToObj(index -> "GET probe" + index).toArray(String[]::new);
    for (int index = 0; index < 3; index++) {
      int port = nodePort + 10 * index;
      waitUntil(() -> !sendCommands(port, "client", probes).contains("UNAVAILABLE"));
      waitUntil(() -> sendCommands(port, "ingest").startsWith("+OK"));
    }
    servers.add(
        0,
        startProxy(
            sharedProxyPort,
            "--metrics-listen",
            "127.0.0.1:" + (sharedProxyPort + 1),
            "--password-file",
            writePassword("client")));
    servers.add(
        0,
        startProxy(
            teamProxyPort, "--user", "billing", "--password-file", writePassword("billing")));
    sendCommands(
        nodePort,
        "ingest",
        "KV.PUT vehicle:{1}:status visible",
        "KV.PUT vehicle:{1}:driver hidden");
  }

  @AfterAll
  void stopCluster() throws Exception {
    for (AutoCloseable server : servers) {
      server.close();
    }
  }

  private ProxyServer startProxy(int port, String... arguments) {
    var command = new ProxyCommand();
    List<String> all =
        new ArrayList<>(
            List.of("--listen", "127.0.0.1:" + port, "--host", seed, "--set", SLOW_LOG_SETTING));
    all.addAll(List.of(arguments));
    new CommandLine(command).parseArgs(all.toArray(String[]::new));
    return ProxyServer.start(command.createOptions(Map.of()));
  }

  private static String getPassword(String name) {
    return "long-secret-of-" + name;
  }

  private String writePassword(String name) throws IOException {
    return Files.writeString(directory.resolve(name), "\uFEFF" + getPassword(name) + "\r\n")
        .toString();
  }

  /** Returns the exit code, a space and the output. */
  private String runCommand(String arguments) {
    var output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute((arguments + " --host " + seed).split(" "));
    return exitCode + " " + output;
  }

  private void addUser(String name, String options) throws IOException {
    String arguments =
        "add %s %s --password-file %s --operator-password-file %s"
            .formatted(name, options, writePassword(name), writePassword("root"));
    assertThat(runCommand("user " + arguments)).startsWith("0 added user " + name);
  }

  private static Socket connect(int port, String name, String... commands) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(20_000);
    String text =
        "AUTH " + name + " " + getPassword(name) + "\r\n" + String.join("\r\n", commands) + "\r\n";
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String sendCommands(int port, String name, String... commands) throws IOException {
    try (Socket socket = connect(port, name, commands)) {
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proxyAppliesTheUsersPatterns(boolean isTeamProxy) throws IOException {
    int port = isTeamProxy ? teamProxyPort : sharedProxyPort;
    assertThat(sendCommands(port, "billing", "KV.PUT billing:1 v", "GET vehicle:{1}:status"))
        .matches("(?s)\\+OK\r\n\\+(OK|HINTED)\r\n.*visible.*");
    for (String command :
        List.of(
            "GET vehicle:{1}:driver",
            "KV.MGET billing:1 vehicle:{1}:driver",
            "KV.PUT vehicle:{1}:status v",
            "KV.DEL vehicle:{1}:status WRITER w SEQ 1")) {
      assertThat(sendCommands(port, "billing", command))
          .as(command)
          .contains("-NOPERM")
          .doesNotContain("hidden");
    }
    // A first page covers at least one partition, however slow the machine is.
    String selection =
        " MATCH vehicle:* SLOTS %1$d %1$d".formatted(Slots.getSlot("1".getBytes(UTF_8)));
    for (String command :
        List.of(
            "KV.RANGE 1",
            "KV.SCAN" + selection,
            "KV.CHANGES START" + selection,
            "KV.CHANGES START BLOCK 5000" + selection)) {
      assertThat(sendCommands(port, "billing", command))
          .as(command)
          .contains("visible")
          .doesNotContain("hidden", "driver");
    }
    for (String command : List.of("KV.USERS 0", "KV.AS ingest KV.SCAN")) {
      assertThat(sendCommands(port, "billing", command)).as(command).startsWith("+OK\r\n-");
    }
    assertThat(sendCommands(port, "ingest")).startsWith(isTeamProxy ? "-NOAUTH" : "+OK");
  }

  @Test
  void proxyLearnsOfANewUserAndClosesItsConnectionsAfterTheRemoval() throws Exception {
    addUser("temporary", "--read *");
    waitUntil(() -> sendCommands(sharedProxyPort, "temporary").startsWith("+OK"));
    String removal = "remove temporary --password-file " + writePassword("root");
    try (Socket socket = connect(sharedProxyPort, "temporary")) {
      assertThat(socket.getInputStream().readNBytes(5)).asString(UTF_8).isEqualTo("+OK\r\n");

      assertThat(runCommand("user " + removal)).startsWith("0 removed");

      socket.setSoTimeout(5_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(runCommand("user " + removal)).startsWith("1 no user is named temporary");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void javaClientOfAWriteOnlyUserFailsOnlyTheDeniedRequests(boolean isDirect) {
    try (WeirClient client =
        WeirClient.builder()
            .seeds(seed)
            .user("ingest")
            .password(getPassword("ingest"))
            .directRequests(isDirect)
            .timeout(Duration.ofSeconds(20))
            .build()) {
      for (int round = 1; round <= 20; round++) {
        WriteOptions options = WriteOptions.ofWriter("w".getBytes(UTF_8), round);
        List<CompletableFuture<WriteOutcome>> writes =
            IntStream.range(0, 20)
                .mapToObj(
                    index ->
                        ((index % 2 == 0 ? "vehicle:" : "billing:") + isDirect + index)
                            .getBytes(UTF_8))
                .map(key -> client.put(key, new byte[100], options))
                .toList();
        for (int index = 0; index < writes.size(); index += 2) {
          assertThat(writes.get(index).join()).isNotNull();
          assertIsDenied(writes.get(index + 1));
        }
      }
      assertIsDenied(client.get("vehicle:{1}:status".getBytes(UTF_8)));
    }
  }

  private static void assertIsDenied(CompletableFuture<?> request) {
    assertThatThrownBy(request::join)
        .cause()
        .isInstanceOfSatisfying(
            RefusedException.class, it -> assertThat(it.getCode()).isEqualTo(ErrorCode.NOPERM));
  }

  @Test
  void slowLogAndClientsNameAUserBehindAProxy() throws Exception {
    String login = " --password-file " + writePassword("root");
    setDiskFault("/v1/faults/disk-delay", Map.of("delay_ms", 300));
    try {
      for (int port : List.of(sharedProxyPort, nodePort)) {
        sendCommands(
            port, "billing", "CLIENT SETNAME job", "KV.PUT billing:slow v WRITER w SEQ " + port);
      }
    } finally {
      setDiskFault("/v1/faults/clear", Map.of());
    }

    assertThat(sendCommands(sharedProxyPort, "billing", "SLOWLOG GET -1"))
        .contains("KV.PUT", "billing:slow", "job");
    assertThat(sendCommands(sharedProxyPort, "ingest", "SLOWLOG GET -1")).doesNotContain("billing");
    String proxy = "127.0.0.1:" + sharedProxyPort;
    waitUntil(
        () ->
            runCommand("clients" + login)
                .matches("(?s).*billing +127.0.0.1 +job +" + proxy + " .*"));
    assertThat(runCommand("slow-log --limit 1000" + login))
        .containsPattern("proxy " + proxy + " +billing +127.0.0.1 +job .* KV.PUT +1 +billing:slow")
        .containsPattern(" n0 +billing +127.0.0.1 +job .* KV.PUT +1 +billing:slow");
  }

  private void setDiskFault(String path, Map<String, ?> parameters) {
    for (int index = 0; index < 3; index++) {
      createHttpClient(nodePort + 10 * index, null, getPassword("root")).post(path, parameters);
    }
  }

  private static AdminClient createHttpClient(int clientPort, String user, String password) {
    return new AdminClient(
        new NodeAddress("127.0.0.1", clientPort), Duration.ofSeconds(20), user, password, null);
  }

  @Test
  void proxyShowsItsMetricsOnlyToAMonitor() throws Exception {
    addUser("scraper", "--role monitor");
    waitUntil(() -> sendCommands(sharedProxyPort, "scraper").startsWith("+OK"));
    sendCommands(sharedProxyPort, "ingest", "KV.PUT vehicle:metric v");

    assertThat(
            createHttpClient(sharedProxyPort, "scraper", getPassword("scraper"))
                .getBytes("/metrics", Map.of()))
        .asString(UTF_8)
        .contains(
            "weir_user_requests_total{operation=\"write\",user=\"ingest\"} 1.0",
            "weir_request_duration_seconds_bucket{operation=\"write\"",
            "weir_requests_total{operation=\"write\",result=\"overloaded\"}",
            "weir_client_connections",
            "weir_proxy_ready");
    for (AdminClient refused :
        List.of(
            createHttpClient(sharedProxyPort, null, null),
            createHttpClient(sharedProxyPort, "ingest", getPassword("ingest")))) {
      assertThatThrownBy(() -> refused.getBytes("/metrics", Map.of()))
          .isInstanceOf(RequestRefusedException.class);
    }
  }

  @Test
  void commandsRunWithTheRoleOfTheirUser() throws Exception {
    addUser("prometheus", "--role monitor --read x");
    String login = "--user prometheus --password-file " + writePassword("prometheus");
    waitUntil(() -> runCommand("ring " + login).startsWith("0 "));
    assertThat(runCommand("user list " + login))
        .startsWith("1 ")
        .contains("user prometheus may not use GET /v1/users");

    assertThat(
            runCommand(
                "user update prometheus --role operator --no-read --operator-password-file "
                    + writePassword("root")))
        .startsWith("0 updated user prometheus (read=[] write=[] role=operator)");

    waitUntil(() -> runCommand("user list " + login).startsWith("0 "));
    assertThat(runCommand("user list " + login))
        .containsPattern("billing +none +1 +billing:\\*,vehicle:\\*:status +billing:\\*");
  }
}
