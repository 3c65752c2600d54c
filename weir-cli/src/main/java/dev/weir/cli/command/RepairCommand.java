package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.AdminClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir repair}. */
@Command(name = "repair", description = "Start, watch and verify anti-entropy repair.")
public final class RepairCommand {
  private static final Duration VERIFY_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_PRINTED_PROBLEM_COUNT = 20;

  @Command(name = "start", description = "Exchange hash trees on every node. Returns at once.")
  void startRepair(
      @Option(names = "--full", description = "First rebuild every tree from the data.")
          boolean full,
      @Mixin HostOptions host) {
    host.printReply(
        host.createQueryClient().post("/v1/repair/start", Map.of("full", full)),
        (out, status) -> {
          out.printf(
              "started %s on %d nodes; next: weir repair status%n",
              full ? "a full repair" : "a repair", status.path("nodes").size());
          printUnreachable(out, status);
        });
  }

  @Command(name = "status", description = "Show the progress of repairs, catch-ups and rebalances.")
  void showStatus(@Mixin HostOptions host) {
    host.printReply(host.createQueryClient().get("/v1/repair/status"), RepairCommand::printStatus);
  }

  @Command(
      name = "verify",
      description = "Exit with 0 only if all replicas agree on everything written before now.")
  int verifyReplicas(@Mixin HostOptions host) {
    AdminClient client = host.createClient(VERIFY_TIMEOUT);
    // The node gives up a little earlier than this client, so that its partial result arrives.
    long nodeTimeoutMs = Math.max(1, client.timeout().toMillis() * 9 / 10);
    JsonNode result = client.post("/v1/repair/verify", Map.of("timeout_ms", nodeTimeoutMs));
    host.printReply(result, RepairCommand::printVerification);
    return result.path("consistent").asBoolean() ? 0 : 1;
  }

  @Command(name = "acknowledge-loss", description = "Clear the DATA_LOSS check of `weir status`.")
  int acknowledgeLoss(@Mixin HostOptions host) {
    JsonNode result = host.createQueryClient().post("/v1/repair/acknowledge-loss");
    host.printReply(
        result,
        (out, reply) -> {
          out.printf("acknowledged data loss in %d partitions%n", reply.path("data_losses").size());
          printUnreachable(out, reply);
        });
    return result.path("unreachable_nodes").isEmpty() ? 0 : 1;
  }

  static void printStatus(PrintWriter out, JsonNode status) {
    out.printf(
        "repair %s: %d trees rebuilt, %d keys repaired%n%n",
        describeState(status),
        status.path("trees_rebuilt").asLong(),
        status.path("keys_repaired").asLong());
    TaskTable.printTasks(out, status.path("tasks"));
    List<JsonNode> rows = new ArrayList<>();
    for (JsonNode node : status.path("nodes")) {
      ObjectNode row = node.path("repair").deepCopy();
      rows.add(
          row.put("name", node.path("name").asText())
              .put("hints", node.path("hint_key_count").asLong())
              .put("pending", row.path("pending_partition_count").asLong())
              .put("failed", row.path("failed_partition_count").asLong())
              .put("catching_up", row.path("not_caught_up_partition_count").asLong()));
    }
    Table.printRows(
        out,
        rows,
        "name",
        "running",
        "pending",
        "failed",
        "catching_up",
        "trees_rebuilt",
        "keys_repaired",
        "hints");
    printUnreachable(out, status);
  }

  private static String describeState(JsonNode status) {
    Set<String> states = new LinkedHashSet<>();
    for (JsonNode task : status.path("tasks")) {
      states.add(
          switch (task.path("kind").asText()) {
            case "catch_up" -> "is catching up";
            case "rebalance" -> "is rebalancing";
            default -> task.path("running").asBoolean() ? "is running" : "FAILED";
          });
    }
    if (status.path("hint_key_count").asLong() > 0) {
      states.add("has hints to deliver");
    }
    return states.isEmpty() ? "is idle" : String.join(" and ", states);
  }

  private static void printUnreachable(PrintWriter out, JsonNode status) {
    if (!status.path("unreachable_nodes").isEmpty()) {
      out.println("No answer from: " + Table.formatCell(status.path("unreachable_nodes")));
    }
  }

  private static void printVerification(PrintWriter out, JsonNode result) {
    JsonNode problems = result.path("problems");
    if (problems.isEmpty()) {
      out.println("all replicas agree");
      return;
    }
    out.printf("not verified: %d problems; next: weir status%n", problems.size());
    for (int i = 0; i < Math.min(problems.size(), MAX_PRINTED_PROBLEM_COUNT); i++) {
      out.println("  " + problems.get(i).asText());
    }
    if (problems.size() > MAX_PRINTED_PROBLEM_COUNT) {
      out.println("  (--json lists the rest)");
    }
  }
}
