package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.Programs.Result;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import dev.weir.cli.local.NodeProcesses;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Drives one cluster of real processes through bin/weir. Later tests build on earlier ones. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EndToEndIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int PORT = Ports.findBasePort(4);

  /** The C locale checks that non-ASCII arguments survive. */
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "LC_ALL", "C",
          "WEIR_PASSWORD", "client-secret",
          "REDISCLI_AUTH", "client-secret",
          "WEIR_OPERATOR_PASSWORD", "operator-secret");

  private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory.resolve("test cluster");
    cluster = new LocalCluster(directory, TIMEOUT, "operator-secret", true);
    runClusterCommand(
        "start --small --partitions 16 --set fault_injection.enabled=true"
            + " --set transfer.stall_timeout_ms=off --base-port "
            + PORT);
  }

  @AfterAll
  static void destroyCluster() {
    cluster.destroy();
  }

  @Test
  @Order(1)
  void newClusterIsHealthy() {
    JsonNode status = runJsonCommand("status");
    assertThat(status.path("health")).isEmpty();
    assertThat(status.path("nodes").findValuesAsText("state"))
        .containsExactly("healthy", "healthy", "healthy");
    assertThat(status.at("/nodes/0/version").asText()).matches("[0-9]+[.][0-9]+.*");

    JsonNode location = runJsonCommand("locate truck-1");
    JsonNode partitions = runJsonCommand("ring").path("partitions");
    assertThat(partitions).hasSize(16);
    assertThat(partitions.get(location.path("partition").asInt()).path("replicas"))
        .hasSize(3)
        .isEqualTo(location.path("replicas"));
  }

  @Test
  @Order(2)
  void dataCommandsKeepSiblingsUntilResolved() {
    assertThat(runCommand("put @truck first --writer a --seq 2")).isEqualTo("OK");
    runCommand("put @truck second --writer b --seq 1");
    assertThat(runCommand("get @truck").lines()).containsExactlyInAnyOrder("first", "second");
    assertThat(runWeir("put @truck old --writer a --seq 1").stderr()).contains("SUPERSEDED");
    assertThat(runCommand("put @truck reset --writer a --seq 1 --epoch 1")).isEqualTo("OK");
    assertThat(runCommand("get @truck").lines()).containsExactlyInAnyOrder("reset", "second");

    runCommand(
        "put @truck merged --context " + runJsonCommand("get @truck").get("context").asText());
    assertThat(runCommand("get @truck")).isEqualTo("merged");
    runCommand("delete @truck");
    assertThat(runWeir("get @truck").exitStatus()).isEqualTo(1);
    runCommand("put kept value --writer a --seq 1");

    String line = runCommand("scan --persistent --match k*");
    assertThat(parseJson(line).at("/siblings/0/value").asText()).isEqualTo("value");
    Path exportFile = directory.resolve("keys.jsonl");
    assertThat(runWeir("export", exportFile.toString()).exitStatus()).isZero();
    assertThat(exportFile).hasContent(line);
  }

  @Test
  @Order(3)
  void redisCliWritesAndReads() {
    assumeTrue(Programs.isInstalled("redis-cli"));
    assertThat(runShell("redis-cli -p " + PORT + " KV.PUT plain 1 WRITER w SEQ 1")).isEqualTo("OK");
    assertThat(runShell("redis-cli -c -p " + (PORT + 10) + " GET plain")).isEqualTo("1");
    assertThat(runShell("redis-cli -c -p " + PORT + " KV.PUT plain 2 WRITER w SEQ 2"))
        .isEqualTo("OK");
    assertThat(runShell("redis-cli -p " + (PORT + 20) + " GET plain")).isEqualTo("2");
  }

  @Test
  @Order(4)
  void curlWritesAndReads() {
    assumeTrue(Programs.isInstalled("curl"));
    String curl = "curl -sS --noproxy '*' -u client:client-secret http://127.0.0.1:" + (PORT + 1);
    assertThat(runShell(curl + "/v1/kv/caf%C3%A9 -X PUT --data-binary hello")).contains("\"OK\"");
    assertThat(parseJson(runShell(curl + "/v1/kv/caf%C3%A9")).at("/siblings/0/value").asText())
        .isEqualTo("aGVsbG8=");
    String key = "\"$(printf 'caf\\303\\251')\"";
    assertThat(runShell("'" + Programs.LAUNCHER + "' get --host 127.0.0.1:" + PORT + " " + key))
        .isEqualTo("hello");
  }

  @Test
  @Order(5)
  void operatorApiRefusesWrongPasswordAndUnknownParameter() throws IOException {
    Path passwordFile = Files.writeString(directory.resolve("password"), "client-secret\r\n");
    assertThat(runWeir("status", "--password-file", passwordFile.toString()).stderr())
        .contains("refused the password");
    Files.writeString(passwordFile, "\uFEFFoperator-secret\r\n");
    assertThat(runWeir("status", "--password-file", passwordFile.toString()).exitStatus()).isZero();

    var client = cluster.getAdminClient(cluster.getNode("n0"));
    assertThatThrownBy(() -> client.post("/v1/nodes/n2/remove", Map.of("dryrun", true)))
        .hasMessageContaining("unknown parameter 'dryrun'");
  }

  @Test
  @Order(6)
  void statusNamesStalledDisk() {
    runCommand("fault disk-stall");
    assertThat(runCommand("put during-stall value")).isEqualTo("OK");
    waitUntil("DISK_SLOW", () -> listHealthCodes().contains("DISK_SLOW"));
    runCommand("fault clear");
    waitUntil("recovery", () -> listHealthCodes().isEmpty());
    assertThat(cluster.getLogFile("n0")).content().contains("/v1/faults/disk-stall requested by");
  }

  @Test
  @Order(7)
  void emptiedNodeIsRepaired() {
    cluster.destroyNode("n2");
    assertThat(listHealthCodes()).contains("NODE_DOWN");
    assertThat(runWeir("repair verify").exitStatus()).isEqualTo(1);

    Result degraded = runWeir("status --wait --timeout 6");
    assertThat(degraded.exitStatus()).isEqualTo(1);
    assertThat(degraded.stderr()).contains("NODE_DOWN");

    runClusterCommand("start-node n2");
    assertThat(runCommand("status --wait --timeout " + TIMEOUT.toSeconds())).startsWith("HEALTHY");
    runCommand("repair start --full");
    waitUntil("repair", () -> !runJsonCommand("repair status").path("running").asBoolean());
    JsonNode repair = runJsonCommand("repair status");
    assertThat(repair.path("trees_rebuilt").asInt()).isGreaterThanOrEqualTo(3 * 16);
    assertThat(repair.path("keys_repaired").asInt()).isPositive();
    runCommand("repair verify");
  }

  @Test
  @Order(8)
  void hungTransferIsForced() {
    runCommand("fault hang-transfer");
    runClusterCommand("add-node");
    waitUntil("the other transfers", () -> listTransfers().size() == 1);
    String id = listTransfers().get(0).path("id").asText();

    runCommand("transfer force --dry-run " + id);
    assertThat(listTransfers().findValuesAsText("id")).contains(id);
    runCommand("transfer force " + id);
    waitUntil("the forced transfer", () -> listTransfers().isEmpty());
    assertThat(runCommand("ring")).contains("n3");
  }

  @Test
  @Order(9)
  void dataSurvivesStopWithPausedNode() {
    NodeProcesses.pauseNode(cluster.getNode("n1"));
    runClusterCommand("stop");
    assertThat(cluster.getNodes()).hasSize(4).noneMatch(LocalNode::isRunning);

    runClusterCommand("start");
    assertThat(runCommand("get kept")).isEqualTo("value");
  }

  @Test
  @Order(10)
  void clusterStartsAfterDestroyedNodeWasRemoved() {
    cluster.destroyNode("n1");
    runCommand("node remove n1 --force");
    runClusterCommand("stop");

    runClusterCommand("start");
    assertThat(runCommand("get kept")).isEqualTo("value");
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }

  private static List<String> listHealthCodes() {
    return runJsonCommand("status").path("health").findValuesAsText("code");
  }

  private static JsonNode listTransfers() {
    return runJsonCommand("transfer list").path("transfers");
  }

  private static Result runLauncher(String line, List<String> moreArguments) {
    List<String> command = new ArrayList<>(List.of(Programs.LAUNCHER.toString()));
    command.addAll(List.of(line.split(" ")));
    command.addAll(moreArguments);
    return Programs.runProgram(ENVIRONMENT, command);
  }

  private static Result runWeir(String line, String... moreArguments) {
    return runLauncher(line + " --host 127.0.0.1:" + PORT, List.of(moreArguments));
  }

  private static void runClusterCommand(String line) {
    requireSuccess(runLauncher("cluster " + line, List.of("--dir", directory.toString())));
  }

  private static String runCommand(String line) {
    return requireSuccess(runWeir(line));
  }

  private static JsonNode runJsonCommand(String line) {
    return parseJson(runCommand(line + " --json"));
  }

  private static String runShell(String line) {
    return requireSuccess(Programs.runProgram(ENVIRONMENT, List.of("sh", "-c", line)));
  }

  private static String requireSuccess(Result result) {
    assertThat(result.exitStatus()).as("%s", result).isZero();
    return result.stdout().strip();
  }

  private static JsonNode parseJson(String text) {
    try {
      return new ObjectMapper().readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
