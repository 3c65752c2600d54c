package dev.weir.cli.faults;

import static dev.weir.cli.faults.Waits.waitForAssertion;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.bench.Outages;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import dev.weir.cli.local.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The node processes of a scenario, by name, and their operator API. */
final class Nodes {
  private static final Duration OPERATION_TIMEOUT = Duration.ofMinutes(3);
  private static final long MAX_RSS_BYTES = 2L << 30;

  final LocalCluster cluster;
  final Outages outages = new Outages();
  private final Path directory;

  /** The nodes that the scenario has started and not stopped; any other exit is a failure. */
  private final Set<String> runningNames = new ConcurrentSkipListSet<>();

  private final Set<String> pausedNames = new ConcurrentSkipListSet<>();
  private final List<String> backupNames = new ArrayList<>();

  Nodes(Path directory) {
    this.directory = directory;
    cluster = new LocalCluster(directory, OPERATION_TIMEOUT, null, false);
  }

  /** Starts every stopped node at once. */
  void startAll(ClusterOptions options) {
    cluster.start(options);
    cluster.getNodes().forEach(node -> runningNames.add(node.name()));
  }

  void startAll() {
    startAll(cluster.findOptions().orElseThrow());
  }

  void start(String... names) {
    for (String name : names) {
      cluster.startNode(name);
      runningNames.add(name);
    }
  }

  /** Starts a node outside the ring and returns its name. */
  String startSpare() {
    String name = cluster.startSpareNode().name();
    runningNames.add(name);
    return name;
  }

  /** Sends SIGTERM. */
  void stop(String... names) {
    NodeProcesses.stopNodes(markStopped(names));
  }

  /** Sends SIGKILL. */
  void kill(String... names) {
    NodeProcesses.killNodes(markStopped(names));
  }

  /** Kills the node and deletes its data directory. */
  void destroy(String name) {
    markStopped(name);
    cluster.destroyNode(name);
  }

  private List<LocalNode> markStopped(String... names) {
    assertNoUnexpectedExit();
    List.of(names).forEach(runningNames::remove);
    List.of(names).forEach(this::endPause);
    return Stream.of(names).map(cluster::getNode).toList();
  }

  void pause(String name) {
    pausedNames.add(name);
    outages.beginOutage(cluster.getNode(name).clientPort());
    NodeProcesses.pauseNode(cluster.getNode(name));
  }

  void resume(String name) {
    NodeProcesses.resumeNode(cluster.getNode(name));
    endPause(name);
  }

  private void endPause(String name) {
    if (pausedNames.remove(name)) {
      outages.endOutage(cluster.getNode(name).clientPort());
    }
  }

  /** Stops the node, copies its data directory and starts it again. */
  void backUp(String name) throws IOException {
    stop(name);
    backupNames.add(name);
    Path source = getDataDirectory(name);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, getBackupDirectory(name).resolve(source.relativize(path)));
      }
    }
    start(name);
  }

  /** Kills the node and replaces its data directory with the copy that {@link #backUp} made. */
  void rollBack(String name) throws IOException {
    destroy(name);
    Files.move(getBackupDirectory(name), getDataDirectory(name));
  }

  Path getDataDirectory(String name) {
    return directory.resolve(name);
  }

  private Path getBackupDirectory(String name) {
    return directory.resolve(name + "-backup");
  }

  /** The running nodes that are not paused, without {@code excludedNames}. */
  List<String> listNames(String... excludedNames) {
    List<String> names = new ArrayList<>(runningNames);
    names.removeAll(pausedNames);
    names.removeAll(List.of(excludedNames));
    return names;
  }

  AdminClient getApi(String name) {
    return cluster.getAdminClient(cluster.getNode(name));
  }

  /** The API of the first running node. */
  AdminClient getApi() {
    return getApi(listNames().get(0));
  }

  JsonNode getReport(String name) {
    return getApi(name).get("/v1/node");
  }

  JsonNode getStatus() {
    return getApi().get("/v1/status");
  }

  List<String> listHealthCodes() {
    return getStatus().path("health").findValuesAsText("code");
  }

  List<String> listReplicas(String key) {
    return toStrings(getApi().get("/v1/locate", Map.of("key", key)).path("replicas"));
  }

  List<String> listNonReplicas(String key) {
    return listNames(Scenario.toArray(listReplicas(key)));
  }

  long countPartitions(String name) {
    return getApi().get("/v1/ring").findValues("replicas").stream()
        .filter(replicas -> toStrings(replicas).contains(name))
        .count();
  }

  List<String> listMembers(String name) {
    List<String> names = new ArrayList<>();
    getApi(name).get("/v1/status").path("nodes").forEach(n -> names.add(n.path("name").asText()));
    return names;
  }

  List<String> listVoters() {
    return getStatus().at("/metadata/voters").findValuesAsText("name");
  }

  JsonNode listTransfers() {
    return getApi().get("/v1/transfers").path("transfers");
  }

  JsonNode getRepairStatus() {
    return getApi().get("/v1/repair/status");
  }

  void startFullRepair() {
    getApi().post("/v1/repair/start", Map.of("full", true));
  }

  void waitForRepair() {
    waitForAssertion(
        OPERATION_TIMEOUT,
        () -> {
          JsonNode status = getRepairStatus();
          assertThat(status.path("running").asBoolean()).as("%s", status).isFalse();
        });
  }

  /** Waits until no replica move is running or planned. */
  void waitForTransfers() {
    waitForAssertion(
        OPERATION_TIMEOUT,
        () -> {
          JsonNode status = getStatus();
          assertThat(status.at("/metadata/available").asBoolean()).as("metadata quorum").isTrue();
          assertThat(status.at("/metadata/pending_move_count").asInt(-1))
              .as(() -> "pending moves; transfers: " + listTransfers())
              .isZero();
          assertThat(listTransfers()).isEmpty();
        });
  }

  void waitForHealthCode(String code) {
    waitForAssertion(() -> assertThat(listHealthCodes()).contains(code));
  }

  void waitUntilHealthy() {
    waitForAssertion(() -> assertThat(getStatus().path("health")).isEmpty());
  }

  /** Starts a node that is expected to exit by itself, and repeats {@code action} until it has. */
  void startUntilExit(String name, Runnable action) {
    try {
      cluster.startNode(name);
    } catch (CommandException e) {
      assertThat(e).hasMessageContaining("exited with status");
    }
    Waits.waitUntil(
        "the exit of " + name,
        () -> {
          action.run();
          return !cluster.getNode(name).isRunning();
        });
  }

  long getPeakRssBytes(String name) {
    return NodeProcesses.readPeakRssBytes(cluster.getNode(name)).orElseThrow();
  }

  void assertMemoryBounded() {
    for (String name : listNames()) {
      assertThat(getPeakRssBytes(name)).as("peak RSS of %s", name).isLessThan(MAX_RSS_BYTES);
    }
  }

  void assertNoUnexpectedExit() {
    assertThat(runningNames.stream().filter(name -> !cluster.getNode(name).isRunning()))
        .as("nodes that exited by themselves; see the logs in %s", directory)
        .isEmpty();
  }

  /** Kills every node and deletes its data. The logs stay. */
  void destroyAll() {
    cluster.destroy();
    backupNames.forEach(name -> LocalCluster.deleteRecursively(getBackupDirectory(name)));
  }

  static List<String> toStrings(JsonNode array) {
    List<String> strings = new ArrayList<>();
    array.forEach(element -> strings.add(element.asText()));
    return strings;
  }
}
