package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.core.admin.HealthCode;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir status}, {@code ring} and {@code locate}. */
public final class StatusCommands {
  private StatusCommands() {}

  /** {@code weir status}. */
  @Command(name = "status", description = "Show the cluster's health and one row per node.")
  public static final class Status implements Runnable {
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Option(
        names = "--wait",
        description =
            "Wait until no check fails and no rebalance runs. Exit with 1 after"
                + " --timeout (default: 600).")
    boolean waitsUntilHealthy;

    @Mixin HostOptions host;

    @Override
    public void run() {
      if (waitsUntilHealthy) {
        pollStatus();
      } else {
        queryStatus();
      }
    }

    /** Repeats the query while only the copies of earlier writes are unconfirmed. */
    private void queryStatus() {
      AdminClient client = host.createQueryClient();
      long timeoutMs = Math.min(COPY_TIMEOUT.toMillis(), host.getTimeout(COPY_TIMEOUT).toMillis());
      long startNanos = System.nanoTime();
      while (true) {
        long elapsedMs = getElapsedMs(startNanos);
        JsonNode status = client.get("/v1/status");
        if (!isBlockedOnlyByLag(status, elapsedMs) || getElapsedMs(startNanos) >= timeoutMs) {
          printWithLagCheck(status, elapsedMs);
          return;
        }
        Polling.sleep(POLL_INTERVAL);
      }
    }

    private static long getElapsedMs(long startNanos) {
      return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    }

    /**
     * A valid certificate, slow writes, uneven zones or an absent node without copies make no
     * restart unsafe. The health checks tolerate a replication lag, but one above {@code elapsedMs}
     * may hide a write from before the command.
     */
    static Set<String> listBlockingCodes(JsonNode status, long elapsedMs) {
      Set<String> codes = new LinkedHashSet<>(status.path("health").findValuesAsText("code"));
      codes.remove(HealthCode.CERTIFICATE_EXPIRING.name());
      codes.remove(HealthCode.NODE_ABSENT.name());
      codes.remove(HealthCode.WRITES_SLOW.name());
      codes.remove(HealthCode.ZONE_REDUNDANCY_LOST.name());
      if (codes.isEmpty()
          && Stream.of("sync_lag_ms", "hint_age_ms")
              .flatMap(field -> status.findValues(field).stream())
              .anyMatch(lagMs -> lagMs.asLong() >= elapsedMs)) {
        codes.add(HealthCode.COPIES_MISSING.name());
      }
      return codes;
    }

    private static boolean isBlockedOnlyByLag(JsonNode status, long elapsedMs) {
      return !listBlockingCodes(status, elapsedMs)
          .equals(listBlockingCodes(status, Long.MAX_VALUE));
    }

    private void printWithLagCheck(JsonNode status, long elapsedMs) {
      if (isBlockedOnlyByLag(status, elapsedMs)) {
        status
            .withArrayProperty("health")
            .insertObject(0)
            .put("code", HealthCode.COPIES_MISSING.name())
            .put(
                "message",
                "the replicas have not yet confirmed 3 copies of every write from before this"
                    + " command. Next: stop no node until `weir status --wait` exits with 0");
      }
      host.printReply(status, Status::printStatus);
    }

    /** Prints the first healthy status, or the last one. The node at --host may be restarting. */
    private void pollStatus() {
      Duration timeout = host.getTimeout(WAIT_TIMEOUT);
      long startNanos = System.nanoTime();
      long deadlineNanos = startNanos + timeout.toNanos();
      AdminClient client = host.createPollingClient(timeout);
      while (true) {
        try {
          long elapsedMs = getElapsedMs(startNanos);
          JsonNode status = client.get("/v1/status");
          Set<String> codes = listBlockingCodes(status, elapsedMs);
          if (status.path("rebalancing").asBoolean()) {
            codes.add("a rebalance is unfinished");
          }
          if ((codes.isEmpty() && !isFinishingUpgrade(status))
              || System.nanoTime() - deadlineNanos >= 0) {
            printWithLagCheck(status, elapsedMs);
            if (codes.isEmpty()) {
              return;
            }
            throw new CommandException(
                "the cluster is not healthy at the end of --timeout: " + codes);
          }
        } catch (CommandException e) {
          boolean isPermanent =
              e instanceof RequestRefusedException refusal && refusal.getHttpStatus() < 500;
          if (isPermanent || System.nanoTime() - deadlineNanos >= 0) {
            throw e;
          }
        }
        Polling.sleep(POLL_INTERVAL);
      }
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
      if (status.hasNonNull("upgrade")) {
        out.println("  " + describeUpgrade(status));
      }
      for (JsonNode check : health) {
        out.println("  " + check.path("code").asText() + ": " + check.path("message").asText());
      }

      out.println();
      TaskTable.printTasks(out, status.path("tasks"));
      List<JsonNode> rows = new ArrayList<>();
      status.path("nodes").forEach(node -> rows.add(flattenRow((ObjectNode) node)));
      Table.printRows(
          out,
          rows,
          "name",
          "state",
          "address",
          "host_id",
          "zone",
          "version",
          "partitions",
          "keys",
          "hints",
          "disk_mib");
      printHosts(out, status);
      printAutomaticActions(out, status.path("automatic_actions"));
      if (!status.path("unjoined_nodes").isEmpty()) {
        out.println();
        out.println("Started but not joined: " + Table.formatCell(status.path("unjoined_nodes")));
      }
    }

    /** Prints nothing where the table would only repeat the nodes or the whole cluster. */
    private static void printHosts(PrintWriter out, JsonNode status) {
      JsonNode hosts = status.path("hosts");
      if (hosts.size() <= 1 || hosts.size() == status.path("nodes").size()) {
        return;
      }
      List<JsonNode> rows = new ArrayList<>();
      for (JsonNode host : hosts) {
        rows.add(
            ((ObjectNode) host)
                .deepCopy()
                .put("host_id", host.path("id").asText())
                .put(
                    "nodes",
                    host.path("states").properties().stream()
                        .map(state -> state.getValue() + " " + state.getKey())
                        .collect(Collectors.joining(", ")))
                .put("replicas", host.path("replica_count").asInt())
                .put("disk_mib", host.path("disk_bytes").asLong() >> 20));
      }
      out.println();
      Table.printRows(out, rows, "host_id", "zones", "nodes", "replicas", "disk_mib");
    }

    private static void printAutomaticActions(PrintWriter out, JsonNode actions) {
      if (!actions.isEmpty()) {
        out.printf("%nAutomatic actions:%n");
      }
      for (JsonNode action : actions) {
        out.printf(
            "  %s  %s: %s%n",
            Instant.ofEpochSecond(action.path("time_ms").asLong() / 1000),
            action.path("node").asText(),
            action.path("kind").asText().replace('_', ' '));
      }
    }

    private static boolean isFinishingUpgrade(JsonNode status) {
      return status.hasNonNull("upgrade") && status.at("/upgrade/pending_nodes").isEmpty();
    }

    /** A node of release 0.4.1 sends no message. */
    private static String describeUpgrade(JsonNode status) {
      return status.at("/upgrade/message").asText("An upgrade is under way.");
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
                out,
                ring.path("partitions"),
                "index",
                "slots",
                "replicas",
                "fallbacks",
                "moving",
                "excluded",
                "exclusion_complete");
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
