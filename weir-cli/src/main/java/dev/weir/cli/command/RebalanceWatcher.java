package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.Polling;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Follows a rebalance through the status of any member, since the first may be leaving. */
final class RebalanceWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final AdminClient client;
  private final Consumer<String> progressOutput;

  /** The first is asked, until it gives no current status. */
  private final Deque<NodeAddress> addresses = new ArrayDeque<>();

  private Set<String> failedCodes = Set.of();
  private String lastProgress = "";

  RebalanceWatcher(AdminClient client, Consumer<String> progressOutput) {
    this.client = client;
    this.progressOutput = progressOutput;
    addresses.add(client.address());
  }

  /**
   * Returns once a status of at least {@code epoch} shows no rebalance.
   *
   * @throws CommandException after {@code timeout}, or if it still has a row that {@code isRemoved}
   *     selects
   */
  void awaitRebalance(long epoch, Predicate<JsonNode> isRemoved, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      JsonNode status = fetchStatus(epoch).orElse(null);
      if (status != null && !status.path("rebalancing").asBoolean(true)) {
        for (JsonNode node : status.path("nodes")) {
          if (isRemoved.test(node)) {
            throw new CommandException(
                "the rebalance has ended, but "
                    + node.path("name").asText()
                    + " is still a member");
          }
        }
        progressOutput.accept("the rebalance has finished");
        return;
      }
      printProgress(
          status == null
              ? "no member confirms the progress; see `weir status`"
              : describeProgress(status));
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new CommandException(
            "the rebalance continues after the end of --timeout; `weir status --wait` waits for it");
      }
      Polling.sleep(POLL_INTERVAL);
    }
  }

  /** A node that has left the cluster, or that is cut off, reaches no metadata leader. */
  private Optional<JsonNode> fetchStatus(long epoch) {
    Optional<JsonNode> status =
        client.withAddress(addresses.element()).getIfAvailable("/v1/status");
    for (JsonNode node :
        status.map(it -> it.path("nodes")).stream().flatMap(JsonNode::valueStream).toList()) {
      NodeAddress address = NodeAddress.parse(node.path("address").asText());
      if (!addresses.contains(address)) {
        addresses.add(address);
      }
    }
    status =
        status.filter(
            it -> it.path("epoch").asLong() >= epoch && it.at("/metadata/available").asBoolean());
    if (status.isEmpty()) {
      addresses.add(addresses.remove());
    }
    status.ifPresent(this::printNewFailures);
    return status;
  }

  private void printNewFailures(JsonNode status) {
    Set<String> codes = new HashSet<>();
    for (JsonNode check : status.path("health")) {
      String code = check.path("code").asText();
      if (codes.add(code) && !failedCodes.contains(code)) {
        progressOutput.accept(code + ": " + check.path("message").asText());
      }
    }
    failedCodes = codes;
  }

  private static String describeProgress(JsonNode status) {
    for (JsonNode task : status.path("tasks")) {
      if (task.path("kind").asText().equals("rebalance")) {
        return TaskTable.describeProgress(task);
      }
    }
    return "no copy is left to move; waiting for the ring, and for leaving nodes to hand over their hints";
  }

  private void printProgress(String progress) {
    if (!progress.equals(lastProgress)) {
      progressOutput.accept(progress);
      lastProgress = progress;
    }
  }
}
