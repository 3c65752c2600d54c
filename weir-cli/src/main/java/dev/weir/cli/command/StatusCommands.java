package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code weir status}, {@code ring} and {@code locate}. */
public final class StatusCommands {
  private StatusCommands() {}

  /** {@code weir status}. */
  @Command(name = "status", description = "Show the cluster's health and one row per node.")
  public static final class Status implements Runnable {
    @Mixin HostOptions host;

    @Override
    public void run() {
      host.printReply(host.createQueryClient().get("/v1/status"), Status::printStatus);
    }

    private static void printStatus(PrintWriter out, JsonNode status) {
      JsonNode health = status.path("health");
      out.printf(
          "%s: epoch %d, %d nodes, %d partitions, %d transfers%n",
          health.isEmpty() ? "HEALTHY" : "DEGRADED",
          status.path("epoch").asLong(),
          status.path("nodes").size(),
          status.path("partition_count").asInt(),
          status.path("transfer_count").asInt());
      for (JsonNode check : health) {
        out.println("  " + check.path("code").asText() + ": " + check.path("message").asText());
      }
      out.println();
      List<JsonNode> rows = new ArrayList<>();
      status.path("nodes").forEach(node -> rows.add(flattenRow((ObjectNode) node)));
      Table.printRows(
          out, rows, "name", "state", "address", "zone", "partitions", "keys", "hints", "disk_mib");
      if (!status.path("unjoined_nodes").isEmpty()) {
        out.println();
        out.println("Started but not joined: " + Table.formatCell(status.path("unjoined_nodes")));
      }
    }

    private static JsonNode flattenRow(ObjectNode node) {
      ObjectNode row = node.deepCopy().put("partitions", node.path("partition_count").asInt());
      if (node.hasNonNull("report")) {
        row.put("keys", node.at("/report/store/key_count").asLong())
            .put("hints", node.at("/report/hint_key_count").asLong())
            .put("disk_mib", node.at("/report/store/disk_bytes").asLong() >> 20);
      }
      return row;
    }
  }

  /** {@code weir ring}. */
  @Command(name = "ring", description = "Show each partition's replicas, as one node sees them.")
  public static final class Ring implements Runnable {
    @Mixin HostOptions host;

    @Override
    public void run() {
      host.printReply(
          host.createQueryClient().get("/v1/ring"),
          (out, ring) -> {
            out.println("epoch " + ring.path("epoch").asLong());
            Table.printRows(
                out, ring.path("partitions"), "index", "slots", "replicas", "fallbacks", "moving");
          });
    }
  }

  /** {@code weir locate}. */
  @Command(name = "locate", description = "Show a key's slot, partition and replicas.")
  public static final class Locate implements Runnable {
    @Parameters(paramLabel = "KEY", description = "The key, as UTF-8 text.")
    String key;

    @Mixin HostOptions host;

    @Override
    public void run() {
      host.printReply(
          host.createQueryClient().get("/v1/locate", Map.of("key", key)),
          (out, reply) ->
              Table.printRows(out, List.of(reply), "slot", "partition", "replicas", "fallbacks"));
    }
  }
}
