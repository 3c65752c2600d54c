package dev.weir.cli.local;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.local.NodeLauncher.Launch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds out over the admin API whether local nodes are ready, and which of them are members. */
final class NodePoller {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);

  private final NodeLauncher launcher;
  private final Duration timeout;
  private final @Nullable String operatorPassword;

  NodePoller(NodeLauncher launcher, Duration timeout, @Nullable String operatorPassword) {
    this.launcher = launcher;
    this.timeout = timeout;
    this.operatorPassword = operatorPassword;
  }

  AdminClient getAdminClient(LocalNode node) {
    return new AdminClient(node.getAddress(), timeout, operatorPassword);
  }

  /** Waits until each node's own status passes {@code condition}; fails if a launch exits. */
  void waitForNodes(
      List<LocalNode> nodes, List<Launch> launches, String action, Predicate<JsonNode> condition) {
    List<LocalNode> pending = new ArrayList<>(nodes);
    boolean done =
        Polling.waitUntil(
            timeout,
            () -> {
              launches.forEach(this::checkAlive);
              while (!pending.isEmpty() && testNode(pending.get(0), condition)) {
                pending.remove(0);
              }
              return pending.isEmpty();
            });
    if (!done) {
      String name = pending.get(0).name();
      throw new CommandException(
          "%s did not %s within %d s; the end of %s:%n%s"
              .formatted(
                  name,
                  action,
                  timeout.toSeconds(),
                  launcher.getLogFile(name),
                  launcher.readLogTail(name)));
    }
  }

  /** Returns the running members of the newest ring that a node reports, newest ring first. */
  List<LocalNode> findRunningMembers(List<LocalNode> candidates) {
    Map<LocalNode, Long> epochs = new LinkedHashMap<>();
    for (LocalNode node : candidates) {
      if (node.isRunning()) {
        queryNode(node, "/v1/node").ifPresent(report -> epochs.put(node, getEpoch(report)));
      }
    }
    List<LocalNode> nodes = new ArrayList<>(epochs.keySet());
    nodes.sort(Comparator.comparing((LocalNode node) -> epochs.get(node)).reversed());
    List<String> memberNames = new ArrayList<>();
    if (!nodes.isEmpty()) {
      for (JsonNode row : getAdminClient(nodes.get(0)).get("/v1/status").path("nodes")) {
        if (!Set.of("lost", "unjoined").contains(row.path("state").asText())) {
          memberNames.add(row.path("name").asText());
        }
      }
    }
    nodes.removeIf(node -> !memberNames.contains(node.name()));
    return nodes;
  }

  boolean testNode(LocalNode node, Predicate<JsonNode> condition) {
    return queryNode(node, "/v1/node").filter(condition).isPresent();
  }

  static boolean hasRing(JsonNode status) {
    return getEpoch(status) > 0;
  }

  boolean isHealthy(LocalNode node) {
    return queryNode(node, "/v1/status")
        .filter(status -> status.path("health").isEmpty())
        .isPresent();
  }

  private void checkAlive(Launch launch) {
    if (!launch.process().isAlive()) {
      String name = launch.node().name();
      throw new CommandException(
          "%s exited with status %d; the end of %s:%n%s"
              .formatted(
                  name,
                  launch.process().exitValue(),
                  launcher.getLogFile(name),
                  launcher.readLogTail(name)));
    }
  }

  private Optional<JsonNode> queryNode(LocalNode node, String path) {
    return getAdminClient(node).withTimeout(POLL_TIMEOUT).getIfAvailable(path);
  }

  private static long getEpoch(JsonNode status) {
    return status.path("epoch").asLong();
  }
}
