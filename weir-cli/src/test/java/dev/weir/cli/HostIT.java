package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs three hosts with {@code weir host run}. The first has two nodes on one disk. */
class HostIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  private final int basePort = Ports.findBasePort(4);
  private final List<Process> hosts = new ArrayList<>();

  @AfterEach
  void stopHosts() {
    hosts.forEach(Process::destroy);
    assertThat(hosts).allSatisfy(host -> assertThat(host.onExit().join().exitValue()).isZero());
  }

  @Test
  void nodesOfOneDiskShareAProcessUnlessOneCannotStart() throws IOException {
    startHost("a", 0, 2);
    startHost("b", 2, 1);
    startHost("c", 3, 1);
    long firstPid = waitForPid(0);
    assertThat(waitForPid(1)).isEqualTo(firstPid);
    runWeir("cluster", "init", "--expect-nodes", "4", "--partitions", "16");
    runWeir("put", "vehicle-1", "parked");

    runWeir("host", "restart", "a");

    long secondPid = waitForPid(0);
    assertThat(waitForPid(1)).isEqualTo(secondPid).isNotEqualTo(firstPid);
    assertThat(runWeir("get", "vehicle-1")).contains("parked");
    assertThat(Files.readAllLines(directory.resolve("a.log")))
        .anyMatch(line -> line.matches("a-0 .* node a-0 is listening .*"))
        .anyMatch(line -> line.matches("a-1 .* node a-1 is listening .*"));

    Files.writeString(directory.resolve("a/node-1/identity"), "format_version=99\n");
    ProcessHandle.of(secondPid).orElseThrow().destroyForcibly();

    assertThat(Polling.waitUntil(TIMEOUT, this::hasLoggedStartFailure)).isTrue();
    assertThat(waitForPid(0)).isNotEqualTo(secondPid);
    assertThat(findPid(1)).isEmpty();
  }

  private boolean hasLoggedStartFailure() {
    String log = directory.resolve("a.log").toString();
    return Programs.runProgram(Map.of(), List.of("grep", "^a-1 weir: .*format_version=99", log))
            .exitStatus()
        == 0;
  }

  private void startHost(String hostId, int firstNodeIndex, int nodeCount) throws IOException {
    var builder =
        new ProcessBuilder(
            Programs.LAUNCHER.toString(),
            "host",
            "run",
            "--data-dir=" + directory.resolve(hostId),
            "--host-id=" + hostId,
            "--nodes=" + nodeCount,
            "--listen=" + formatAddress(firstNodeIndex),
            "--seeds=" + formatAddress(0));
    builder.environment().putAll(Map.of("WEIR_NO_BUILD", "1", "WEIR_FOOTPRINT", "small"));
    hosts.add(builder.redirectError(directory.resolve(hostId + ".log").toFile()).start());
  }

  private long waitForPid(int nodeIndex) {
    assertThat(Polling.waitUntil(TIMEOUT, () -> findPid(nodeIndex).isPresent())).isTrue();
    return findPid(nodeIndex).orElseThrow();
  }

  private Optional<Long> findPid(int nodeIndex) {
    return new AdminClient(NodeAddress.parse(formatAddress(nodeIndex)), TIMEOUT, null)
        .getIfAvailable("/v1/process")
        .map(process -> process.get("pid").asLong());
  }

  private String formatAddress(int nodeIndex) {
    return "127.0.0.1:" + (basePort + nodeIndex * ClusterOptions.PORT_STRIDE);
  }

  private String runWeir(String... words) {
    List<String> command = new ArrayList<>(List.of(Programs.LAUNCHER.toString()));
    command.addAll(List.of(words));
    command.add("--host=" + formatAddress(0));
    Result result = Programs.runProgram(Map.of(), command);
    assertThat(result.exitStatus()).as("%s: %s", command, result).isZero();
    return result.stdout();
  }
}
