package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.local.Ports;
import dev.weir.client.RangeQuery;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the examples from the unpacked release, against three nodes with TLS and a password. */
@DisabledIfSystemProperty(named = "quick", matches = ".*", disabledReason = "no tarball is built")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExamplesIT {
  private static final String PASSWORD = "client-password";
  private static final String JOBS_KEY = "vehicle:{0}:jobs";

  private final int basePort = Ports.findBasePort(5);
  private final String address = getAddress(0);
  private final List<WeirServer> servers = new ArrayList<>();
  private Path directory;
  private WeirClient client;
  private Process proxy;

  private String getAddress(int nodeIndex) {
    return "127.0.0.1:" + (basePort + 10 * nodeIndex);
  }

  @BeforeAll
  void startCluster(@TempDir Path releaseDirectory) throws IOException {
    assumeTrue(Programs.isInstalled("openssl"));
    directory = releaseDirectory;
    runScript(0, "tar -xzf \"$OLDPWD\"/target/weir-*.tar.gz --strip-components=1");
    Programs.generateCertificate(directory.resolve("node"));
    List<String> overrides =
        List.of(
            "tls.certificate_file=" + directory.resolve("node.pem"),
            "tls.key_file=" + directory.resolve("node.key"));
    for (int index = 0; index < 3; index++) {
      servers.add(
          WeirServer.start(
              ServerOptions.builder(directory.resolve("n" + index), "n" + index, getAddress(index))
                  .seeds(List.of(address))
                  .overrides(overrides)
                  .environment(Map.of("WEIR_PASSWORD", PASSWORD))
                  .build()));
    }
    runScript(0, "bin/weir cluster init --expect-nodes 3 --partitions 8 --host " + address);
    proxy =
        Programs.startProxy(
            Map.of("WEIR_PASSWORD", PASSWORD),
            directory.resolve("proxy.log"),
            "--listen=" + getAddress(4),
            "--host=" + address,
            "--trust-file=" + directory.resolve("node.pem"),
            "--set=" + overrides.get(0),
            "--set=" + overrides.get(1));
    client =
        WeirClient.builder()
            .seeds(address)
            .password(PASSWORD)
            .trustFile(directory.resolve("node.pem"))
            .build();
  }

  @AfterAll
  void stopCluster() {
    if (client != null) {
      client.close();
    }
    if (proxy != null) {
      proxy.destroy();
    }
    servers.forEach(WeirServer::close);
  }

  @ParameterizedTest
  @CsvSource({"java, 1", "python, 2"})
  void storeAndReadHistoryStatusAndSiblings(String language, int vehicleId) {
    String gateway = getCommand(language, "Gateway") + address;
    assertThat(runScript(0, gateway + " reports 20")).contains("reports of 20 vehicles");
    putValue(
        "vehicle:{" + vehicleId + "}:status",
        "parked",
        WriteOptions.ofWriter("vehicle-" + vehicleId, 500));
    String status = gateway + " status " + vehicleId;
    assertThat(runScript(1, status + " 0 1 driving")).contains("SUPERSEDED", "higher EPOCH");
    runScript(0, status + " 1 1 driving");
    List<String> jobs = List.of(language + "-1", language + "-2", language + "-3");
    putValue(JOBS_KEY, jobs.get(0), WriteOptions.NONE);
    putValue(JOBS_KEY, jobs.get(1), WriteOptions.NONE);
    String history = runWeir("range 0 --prefix vehicle:{0}:report: --order desc");

    assertThat(history).matches("(vehicle:\\{0}:report:\\d{13}\tspeed=\\d+\n)+");
    assertThat(runScript(0, getCommand(language, "Dispatcher") + address + " 4 " + jobs.get(2)))
        .contains("vehicle " + vehicleId + ": driving", "vehicle 3: no status")
        .contains(history.replace('\t', ' '), String.join(", ", jobs));
    assertThat(runWeir("range 0 --limit 1 --json")).as("the jobs").containsOnlyOnce("timestamp_ms");
  }

  @ParameterizedTest
  @CsvSource({"python, 600", "node, 700"})
  void storeReportsInPipelinesThroughTheProxy(String language, int vehicleCount) {
    long startMs = System.currentTimeMillis();
    runScript(0, getCommand(language, "Gateway") + getAddress(4) + " reports " + vehicleCount);
    for (int vehicleId = 0; vehicleId < vehicleCount; vehicleId++) {
      String prefix = "vehicle:{" + vehicleId + "}:report:";
      RangeQuery query = RangeQuery.ofTag("" + vehicleId).prefix(prefix).from(prefix + startMs);
      assertThat(client.getRange(query).join().entries()).as(prefix).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "python"})
  void reportARefusedConnectionWithoutAStackTrace(String language) {
    assertThat(runScript(1, getCommand(language, "Gateway") + getAddress(3) + " reports 1"))
        .contains(getAddress(3), "Connection refused")
        .doesNotContain("Traceback", "\tat ");
  }

  @Test
  void geofenceResumesAfterACrash() {
    String key = "vehicle:{90}:position";
    String geofence = getCommand("python", "geofence") + getAddress(4) + " geofence.db";
    String position = "{\"latitude\":52.52,\"longitude\":13.4}";
    putValue(key, position, WriteOptions.ofWriter("vehicle-90", 1));
    assertThat(runUntilFirstLine(geofence, "cat output")).isEqualTo(key + " entered\n");

    client.delete(key.getBytes(UTF_8), WriteOptions.ofWriter("vehicle-90", 2)).join();
    assertThat(runUntilFirstLine(geofence, "cat output")).isEqualTo(key + " left\n");
  }

  @Test
  void geofencePassesABinaryValueAndReportsAnExpiry() {
    String key = "vehicle:{92}:position";
    client
        .put(
            "vehicle:{91}:position".getBytes(UTF_8),
            new byte[] {(byte) 0xFF},
            WriteOptions.ofWriter("vehicle-91", 1))
        .join();
    String geofence = getCommand("python", "geofence") + getAddress(4) + " expiry.db";
    String position = "{\"latitude\":52.52,\"longitude\":13.4}";
    putValue(key, position, WriteOptions.ofWriter("vehicle-92", 1));
    runUntilFirstLine(geofence, "until grep -q 92 output || ! kill -0 $!; do sleep 0.1; done");
    putValue(key, position, WriteOptions.ofWriter("vehicle-92", 2).withTtl(Duration.ofSeconds(5)));

    assertThat(runUntilFirstLine(geofence, "cat output")).isEqualTo(key + " left\n");
  }

  /** The first reader of the pipe takes nothing, and ends after the command. */
  @Test
  void changesRepeatsTheLinesThatNoReaderHasTaken() {
    putValue("unread-line", "1", WriteOptions.ofWriter("writer", 1));
    String command =
        "bin/weir changes --host %s --match unread-line --cursor START --cursor-file unread.cursor --until-caught-up"
            .formatted(address);
    runScript(
        0,
        "{ %s; echo $? > unread.status; } | until [ -s unread.status ]; do sleep 0.1; done"
            .formatted(command));

    assertThat(directory.resolve("unread.status")).hasContent("0");
    assertThat(runScript(0, command)).contains("unread-line");
    assertThat(runScript(0, command)).doesNotContain("unread-line");
  }

  /** The first reader takes no line, and closes the socket after or before the command's end. */
  @ParameterizedTest
  @CsvSource({
    "socket-line, pass",
    "closed-line, 'reader.recv(1, socket.MSG_PEEK); reader.close()'"
  })
  void changesRepeatsTheLinesThatWaitInASocket(String key, String firstReader) {
    putValue(key, "1", WriteOptions.ofWriter("writer", 1));
    String command =
        "bin/weir changes --host %s --match %2$s --cursor START --cursor-file %2$s.cursor --until-caught-up"
            .formatted(address, key);
    String launcher =
        "python3 -c 'import socket, subprocess, sys; reader, writer = socket.socketpair();"
            + " child = subprocess.Popen(sys.argv[1:], stdout=writer); writer.close();"
            + " %s; sys.exit(child.wait())' %s";
    runScript(0, launcher.formatted(firstReader, command));

    String reading = launcher.formatted("print(reader.makefile().read())", command);
    assertThat(runScript(0, reading)).contains(key);
    assertThat(runScript(0, reading)).doesNotContain(key);
  }

  @Test
  void changesRefusesACursorFileOnlyOnATerminal() {
    putValue("terminal-line", "1", WriteOptions.ofWriter("writer", 1));
    String command =
        "bin/weir changes --host %s --match terminal-line --cursor START --until-caught-up"
            .formatted(address);
    String savingCommand = command + " --cursor-file terminal.cursor";
    String terminalLauncher =
        "python3 -c 'import os, subprocess, sys; reader, writer = os.openpty();"
            + " sys.exit(subprocess.call(sys.argv[1:], stdout=writer))' ";

    assertThat(runScript(1, terminalLauncher + savingCommand))
        .contains("standard output is a terminal");
    assertThat(directory.resolve("terminal.cursor")).doesNotExist();

    runScript(0, terminalLauncher + command);
    runScript(0, savingCommand + " > /dev/null");
    assertThat(directory.resolve("terminal.cursor")).exists();
  }

  @Test
  void changesEndsAPartialLineOfItsOutputFile() {
    putValue("appended-line", "1", WriteOptions.ofWriter("writer", 1));
    String command =
        "bin/weir changes --host %s --match appended-line --cursor START --until-caught-up >> appended"
            .formatted(address);

    assertThat(
            runScript(0, "printf partial > appended; %1$s; %1$s; cat appended".formatted(command)))
        .matches("partial\n(\\{.*appended-line.*\n)+");
  }

  @Test
  void scanEndsAPartialLineOfItsOutputFile() {
    putValue("scanned-line", "1", WriteOptions.ofWriter("writer", 1));
    String command = "bin/weir scan --host %s --match scanned-line >> scanned".formatted(address);

    assertThat(runScript(0, "printf partial > scanned; %s; cat scanned".formatted(command)))
        .matches("partial\n\\{.*scanned-line.*\n");
  }

  @Test
  @ExpectedToFail("FE-31: a command without state cannot see the partial line in its pipe")
  void firstEntryIsWholeAfterAPartialLineInAReusedPipeOfAScan() {
    assertFirstEntryIsWhole("scan");
  }

  @Test
  @ExpectedToFail("FE-31: a command without state cannot see the partial line in its pipe")
  void firstEntryIsWholeAfterAPartialLineInAReusedPipeOfTheFeed() {
    assertFirstEntryIsWhole("changes --cursor START --until-caught-up");
  }

  private void assertFirstEntryIsWhole(String command) {
    putValue("piped-line", "1", WriteOptions.ofWriter("writer", 1));
    String script = "(printf partial; bin/weir %s --host %s --match piped-line) | cat";

    assertThat(runScript(0, script.formatted(command, address)).lines())
        .anyMatch(it -> it.matches("\\{.*piped-line.*"));
  }

  @Test
  void pythonClientRefreshesItsSlotTableWithoutAnError() {
    String program =
        """
        import connection, os
        from unittest import mock
        os.chdir("../..")  # The path of the trust file is relative.
        with connection.open_client("%s") as client:
            manager = client.nodes_manager
            manager.initialize = mock.Mock(wraps=manager.initialize)
            for elapsed_seconds in 0, connection.REFRESH_INTERVAL_SECONDS, 0:
                client.refresh_time -= elapsed_seconds
                client.execute_command("KV.GET", "absent")
                print(manager.initialize.call_count)
            print(len(client.execute_command("KV.LOCAL", "absent", target_nodes=client.ALL_NODES)))
        """
            .formatted(address);

    assertThat(runWithGeofenceDatabase(program)).containsExactly("0", "1", "1", "3");
  }

  @Test
  void geofenceUsesAnOlderSiblingAfterTheNewestHasExpired() {
    String program =
        """
        inside = [b"{\\"latitude\\": 52.52, \\"longitude\\": 13.4}"]
        entry = (b"key", (b"", [inside, inside, [b"outside"], inside], b""), [1000, 3000, 2000, 4000])
        for page in (b"c", [entry], 0), (b"c", [], 1000), (b"c", [], 3000), (b"c", [], 4000):
            print([event for _, event in geofence.apply_page(database, *page) if event])
        """;

    assertThat(runWithGeofenceDatabase(program))
        .containsExactly("['entered']", "[]", "[]", "['left']");
  }

  @Test
  void geofenceExpiresNoPositionBeforeItHasCaughtUp() {
    String program =
        """
        entry = (b"key", (b"", [[b"{\\"latitude\\": 52.52, \\"longitude\\": 13.4}"]], b""), [1000])
        for page in (b"b", [entry], 2000), (b"a", [], 2000), (b"c", [], 999), (b"c", [], 2000):
            print([event for _, event in geofence.apply_page(database, *page)])
        """;

    assertThat(runWithGeofenceDatabase(program))
        .containsExactly("['entered']", "[]", "[]", "['left']");
  }

  /** Returns the output lines of the Python {@code program}. */
  private List<String> runWithGeofenceDatabase(String program) {
    String preamble =
        """
        import sqlite3, geofence
        database = sqlite3.connect(":memory:")
        database.executescript(geofence.SCHEMA)
        """;
    return runScript(
            0,
            "cd examples/python && %s -B -c '%s'"
                .formatted(StockClient.findPython(), preamble + program))
        .lines()
        .toList();
  }

  /** Returns the output of {@code script}, which runs before {@code program} is killed. */
  private String runUntilFirstLine(String program, String script) {
    return runScript(
        0,
        "rm -f output; %s > output & until [ -s output ] || ! kill -0 $!; do sleep 0.1; done; %s; kill -9 $!"
            .formatted(program, script));
  }

  /** The program loses the first reply to a put, as it would to a paused node. */
  @Test
  void pythonClientSendsPutWithoutWriterOnce() throws IOException {
    Files.writeString(
        directory.resolve("examples/python/lose_reply.py"),
        """
        import copy
        import sys
        import redis
        from connection import open_client

        parse_response = redis.Redis.parse_response

        def lose_first_reply(*arguments, **options):
            redis.Redis.parse_response = parse_response
            parse_response(*arguments, **options)
            raise redis.TimeoutError("the reply was lost")

        with open_client(sys.argv[1]) as client:
            copy.deepcopy(client)  # As redis-py 4.3 does after a node has failed.
            redis.Redis.parse_response = lose_first_reply
            client.execute_command("KV.PUT", "sent-once", "value")
        """);

    assertThat(runScript(1, getCommand("python", "lose_reply") + address)).contains("was lost");
    assertThat(client.get("sent-once".getBytes(UTF_8)).join().siblings()).hasSize(1);
  }

  /** An empty local repository keeps an installed client out; this build's serves the rest. */
  @Test
  void compileInMavenWithTheClientOfTheRelease() throws IOException {
    assumeTrue(Programs.isInstalled("mvn"));
    Files.writeString(
        directory.resolve("settings.xml"),
        """
        <settings>
          <localRepository>%s</localRepository>
          <mirrors><mirror><id>build</id><mirrorOf>central</mirrorOf><url>%s</url></mirror></mirrors>
        </settings>
        """
            .formatted(
                directory.resolve("repository"),
                Path.of(System.getProperty("localRepository")).toUri()));

    assertThat(
            runScript(
                0, "mvn -B -s settings.xml -gs settings.xml -f examples/java compiler:compile"))
        .containsPattern("Downloaded from weir: \\S+/weir-protocol-\\S+\\.jar")
        .doesNotContain("weir-parent");
    assertThat(directory.resolve("examples/java/target/classes/Gateway.class")).exists();
  }

  /** The locale ar_EG has digits other than ASCII, which must not reach a key. */
  private static String getCommand(String language, String name) {
    if (language.equals("node")) {
      return "NODE_PATH='%s' node examples/node/%s.js "
          .formatted(StockClient.findNodeModules(), name.toLowerCase(Locale.ROOT));
    }
    return language.equals("python")
        ? "%s examples/python/%s.py "
            .formatted(StockClient.findPython(), name.toLowerCase(Locale.ROOT))
        : "'%s/bin/java' -XX:TieredStopAtLevel=1 -Duser.language=ar -Duser.country=EG -cp $(cat lib/jars.txt) examples/java/%s.java "
            .formatted(System.getProperty("java.home"), name);
  }

  private void putValue(String key, String value, WriteOptions options) {
    client.put(key.getBytes(UTF_8), value.getBytes(UTF_8), options).join();
  }

  private String runWeir(String arguments) {
    return runScript(0, "bin/weir " + arguments + " --host " + address);
  }

  /** Returns the standard output of a success, or the standard error of a failure. */
  private String runScript(int expectedStatus, String script) {
    Result result =
        Programs.runProgram(
            Map.of("WEIR_PASSWORD", PASSWORD, "WEIR_TRUST_FILE", "node.pem"),
            List.of("sh", "-c", "cd \"$0\" && " + script, directory.toString()));
    assertThat(result.exitStatus()).as("%s: %s", script, result).isEqualTo(expectedStatus);
    return expectedStatus == 0 ? result.stdout() : result.stderr();
  }
}
