package dev.weir.cli.host;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.HostClient;
import dev.weir.cli.api.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run of {@code weir host restart}. */
public final class HostRestart {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final String PROCESS_PATH = "/v1/process";
  private static final String RESTART_PATH = "/v1/process/restart";
  private static final Set<String> SERVING_STATES = Set.of("healthy", "joining", "leaving");

  private final HostClient host;
  private final long deadlineNanos;
  private final Consumer<String> progress;

  public HostRestart(HostClient host, Duration timeout, Consumer<String> progress) {
    this.host = host;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    this.progress = progress;
  }

  public void restartNodes() {
    List<AdminClient> nodes = host.listNodeClients();
    nodes.forEach(node -> node.post(RESTART_PATH, Map.of("dry_run", true)));
    waitWhileBlocked(this::findStopObstacle);
    Map<AdminClient, JsonNode> oldProcesses = new LinkedHashMap<>();
    nodes.forEach(node -> oldProcesses.put(node, node.get(PROCESS_PATH)));
    // A process restarts all of its nodes. Those of separate containers can have equal PIDs.
    Map<List<JsonNode>, AdminClient> nodesByProcess = new HashMap<>();
    oldProcesses.forEach(
        (node, process) ->
            nodesByProcess.put(
                List.of(process.path("pid"), process.path("start_time_millis")), node));
    nodesByProcess.values().forEach(node -> node.post(RESTART_PATH));
    oldProcesses.forEach(
        (node, oldProcess) -> waitWhileBlocked(() -> findStartObstacle(node, oldProcess)));
    waitWhileBlocked(this::findRecoveryObstacle);
  }

  private Optional<String> findStopObstacle() {
    JsonNode reply = host.checkStop();
    return reply.path("can_stop").asBoolean()
        ? Optional.empty()
        : Optional.of(reply.path("message").asText());
  }

  private static Optional<String> findStartObstacle(AdminClient node, JsonNode oldProcess) {
    // Release 0.4.0 does not report its directory.
    String directory = oldProcess.path("data_directory").asText("its --data-dir");
    return node.getIfAvailable(PROCESS_PATH).orElse(oldProcess).equals(oldProcess)
        ? Optional.of(
            "the node at %s has not restarted; if that lasts, check the disk of %s and the log of `weir host run`"
                .formatted(node.address(), directory))
        : Optional.empty();
  }

  private Optional<String> findRecoveryObstacle() {
    JsonNode status = host.client().getIfAvailable("/v1/status").orElse(null);
    if (status == null) {
      return Optional.of(host.client().address() + " does not answer");
    }
    for (JsonNode node : status.path("nodes")) {
      String state = node.path("state").asText();
      if (node.path("host_id").asText().equals(host.hostId()) && !SERVING_STATES.contains(state)) {
        return Optional.of("node %s is %s".formatted(node.path("name").asText(), state));
      }
    }
    return Optional.empty();
  }

  private void waitWhileBlocked(Supplier<Optional<String>> findObstacle) {
    Optional<String> reported = Optional.empty();
    for (var obstacle = findObstacle.get(); obstacle.isPresent(); obstacle = findObstacle.get()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new CommandException("at the end of --timeout, " + obstacle.get());
      }
      if (!obstacle.equals(reported)) {
        progress.accept("waiting: " + obstacle.get());
        reported = obstacle;
      }
      Polling.sleep(POLL_INTERVAL);
    }
  }
}
