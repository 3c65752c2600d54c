package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.api.Polling;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code mqtt_bridge.py} between a Mosquitto broker and three nodes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MqttExampleIT {
  private static final String MOSQUITTO = "/usr/sbin/mosquitto";

  private final String brokerPort = Integer.toString(Ports.findBasePort(1));
  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void killProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  /** Node 0 may have stored the report of the outage, so the broker's log is the evidence. */
  @Test
  void acknowledgesAReportOnlyAfterWeirDoes() throws IOException {
    assumeTrue(Files.isExecutable(Path.of(MOSQUITTO)));
    try (var cluster = new InProcessCluster(directory)) {
      startProcess("broker", "running", MOSQUITTO, "-v", "-p", brokerPort);
      Process bridge = startBridge(cluster, "first");
      publishReport("malformed");
      publishReport("{\"time_ms\":-1}");
      publishReport("{\"time_ms\":2}");
      waitForLog("broker", "Received PUBACK", 3);

      cluster.stopMajority();
      publishReport("{\"time_ms\":1}");
      waitForLog("first", "retrying", 2);
      bridge.destroyForcibly().onExit().join();
      assertThat(countLogLines("broker", "Received PUBACK")).isEqualTo(3);

      cluster.startMajority();
      startBridge(cluster, "second");
      waitForLog("broker", "Received PUBACK", 4);
      while (readValues(cluster, "report:0000000000001").isEmpty()) {
        Polling.sleep(Duration.ofMillis(100));
      }
      assertThat(readValues(cluster, "report:0000000000002")).containsExactly("{\"time_ms\":2}");
      assertThat(readValues(cluster, "status")).containsExactly("{\"time_ms\":2}");
      assertThat(countLogLines("first", "skipped a report")).isEqualTo(2);
    }
  }

  private static List<String> readValues(InProcessCluster cluster, String keySuffix) {
    return cluster
        .client
        .getStale(("vehicle:{17}:" + keySuffix).getBytes(UTF_8))
        .join()
        .siblings()
        .stream()
        .map(sibling -> new String(sibling.value(), UTF_8))
        .toList();
  }

  private Process startBridge(InProcessCluster cluster, String name) throws IOException {
    return startProcess(
        name,
        "subscribed",
        StockClient.findPython(),
        "-B",
        "../examples/python/mqtt_bridge.py",
        cluster.getAddress(0),
        "127.0.0.1:" + brokerPort);
  }

  private void publishReport(String report) {
    String script =
        "import sys, paho.mqtt.publish as publish;"
            + " publish.single('fleet/17/report', sys.argv[1], qos=1, hostname='127.0.0.1', port=int(sys.argv[2]))";
    Programs.Result result =
        Programs.runProgram(
            Map.of(), List.of(StockClient.findPython(), "-c", script, report, brokerPort));
    assertThat(result.exitStatus()).as(result.stderr()).isZero();
  }

  private Process startProcess(String name, String readyText, String... command)
      throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name).toFile())
            .start();
    processes.add(process);
    waitForLog(name, readyText, 1);
    return process;
  }

  private void waitForLog(String name, String text, int lineCount) throws IOException {
    while (countLogLines(name, text) < lineCount) {
      assertThat(processes.get(processes.size() - 1).isAlive())
          .as(Files.readString(directory.resolve(name)))
          .isTrue();
      Polling.sleep(Duration.ofMillis(50));
    }
  }

  private long countLogLines(String name, String text) throws IOException {
    return Files.readAllLines(directory.resolve(name)).stream()
        .filter(line -> line.contains(text))
        .count();
  }
}
