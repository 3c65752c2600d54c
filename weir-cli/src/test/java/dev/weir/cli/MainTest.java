package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Arguments and failures that need no running node. */
class MainTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  private int runCommand(String line) {
    String[] arguments = line.replace("DIR", directory.toString()).split(" ");
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
  }

  static Stream<String> listCommands() {
    return listSubcommands(Main.createCommandLine());
  }

  private static Stream<String> listSubcommands(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .flatMap(
            command ->
                Stream.concat(
                    Stream.of(command.getCommandSpec().qualifiedName().replace("weir ", "")),
                    listSubcommands(command)));
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void everyCommandHasHelp(String command) {
    assertThat(runCommand(command + " --help")).isZero();
    assertThat(output.toString()).contains("Usage: weir " + command);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "stauts | Did you mean",
        "repair | Missing required subcommand",
        "status --host localhost | expected HOST:PORT",
        "status --host localhost:70000 | port must be between",
        "status --timeout 0 | --timeout must be between",
        "put key -hold | Unknown option: '-hold'",
        "delete M\uFFFDller --timeout 0 | not valid UTF-8",
        "cluster start --nodes 2 --dir DIR/K\uFFFDln | not valid UTF-8",
        "transfer abort seven | not a long",
        "cluster start --dir DIR --nodes 2 | --nodes must be at least 3",
        "cluster start --dir DIR --base-port 65530 | ports outside",
        "cluster start --dir DIR --partitions 100 | power of two",
        "cluster start --dir DIR --set no.such.setting=1 | no.such.setting",
        "demo --dir DIR --fault-seconds 0 | --fault-seconds must be",
      })
  void badArgumentsNameTheCauseAndCreateNothing(String line, String expectedMessage) {
    assertThat(runCommand(line)).isEqualTo(2);
    assertThat(output.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void commandWhoseOutputFailsExitsWithOne() {
    var closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();

    assertThat(
            Main.createCommandLine()
                .setOut(closedOutput)
                .setErr(new PrintWriter(output))
                .execute("--version"))
        .isEqualTo(1);
    assertThat(output.toString()).contains("cannot write to standard output");
  }

  @Test
  void stopWithoutClusterFileFails() {
    assertThat(runCommand("cluster stop --dir DIR")).isEqualTo(1);
    assertThat(output.toString()).contains("cluster.json does not exist");
  }

  @Test
  void damagedClusterFileIsReportedAndKept() throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.json"), "{\"nodes\": [");
    assertThat(runCommand("cluster start --dir DIR")).isEqualTo(1);
    assertThat(output.toString()).contains("is damaged");
    assertThat(file).hasContent("{\"nodes\": [");
  }

  @Test
  void usedPortIsReportedBeforeAnyNodeStarts() throws IOException {
    int basePort = Ports.findBasePort(3);
    try (var listener = new ServerSocket(basePort + 22, 1, InetAddress.getLoopbackAddress())) {
      assertThat(runCommand("cluster start --dir DIR --base-port " + basePort)).isEqualTo(1);
      assertThat(output.toString()).contains("n2: port " + listener.getLocalPort() + " is in use");
    }
    assertThat(directory.resolve("logs")).doesNotExist();
  }

  @Test
  void nodeThatNeverRepliesTimesOut() throws IOException {
    int port = Ports.findBasePort(1);
    try (var listener = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      assertThat(runCommand("status --timeout 0.2 --host 127.0.0.1:" + port)).isEqualTo(1);
      assertThat(output.toString()).contains("no reply", "HTTP port " + listener.getLocalPort());
    }
  }
}
