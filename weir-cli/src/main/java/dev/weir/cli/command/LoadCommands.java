package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir clients} and {@code weir slow-log}. */
public final class LoadCommands {
  private LoadCommands() {}

  /** Returns the entries of the nodes and of each proxy's latest report, each with its source. */
  private static List<ObjectNode> mergeEntries(NodeReplies nodes) {
    List<ObjectNode> rows = new ArrayList<>();
    Map<String, JsonNode> proxies = new HashMap<>();
    nodes
        .replies()
        .forEach(
            (name, reply) -> {
              reply
                  .path("entries")
                  .forEach(entry -> rows.add(flattenEntry(entry).put("node", name)));
              for (JsonNode report : reply.path("proxies")) {
                proxies.merge(
                    report.path("process_id").asText(),
                    report,
                    BinaryOperator.maxBy(
                        Comparator.comparingLong(it -> it.path("sequence").asLong())));
              }
            });
    for (JsonNode report : proxies.values()) {
      report
          .path("entries")
          .forEach(
              entry -> rows.add(flattenEntry(entry).put("proxy", report.path("proxy").asText())));
    }
    return rows;
  }

  private static ObjectNode flattenEntry(JsonNode entry) {
    var row = (ObjectNode) entry;
    return row.setAll((ObjectNode) row.remove("client"));
  }

  /** Clients choose these texts, so they must not control the terminal. */
  private static void printRows(PrintWriter out, JsonNode rows, String... fieldNames) {
    for (JsonNode row : rows) {
      for (String field : fieldNames) {
        JsonNode value = row.path(field);
        ((ObjectNode) row)
            .put(
                field,
                value.isNumber()
                    ? BigDecimal.valueOf(value.asDouble()).stripTrailingZeros().toPlainString()
                    : value.asText().replaceAll("\\p{Cc}", "?"));
      }
    }
    Table.printRows(out, rows, fieldNames);
  }

  private static void checkLimit(int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be at least 1, got " + limit);
    }
  }

  /** {@code weir clients}. */
  @Command(
      name = "clients",
      description = "Show the load of the last 10 to 20 s by user and client.")
  public static final class Clients implements Runnable {
    private static final List<String> ID_FIELDS = List.of("user", "host", "name", "proxy");
    private static final List<String> REQUEST_FIELDS =
        List.of("writes_per_second", "reads_per_second", "pages_per_second");
    private static final List<String> OTHER_FIELDS =
        List.of("result_bytes_per_second", "slow_requests_per_second");

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Show the N heaviest. Default: ${DEFAULT-VALUE}.")
    int limit = 32;

    @Mixin HostOptions host;

    @Override
    public void run() {
      checkLimit(limit);
      NodeReplies nodes = NodeReplies.queryNodes(host.createQueryClient(), "/v1/clients");
      Map<List<String>, ObjectNode> totals = new HashMap<>();
      for (ObjectNode row : mergeEntries(nodes)) {
        ObjectNode total =
            totals.computeIfAbsent(
                ID_FIELDS.stream().map(it -> row.path(it).asText()).toList(),
                id -> JsonNodeFactory.instance.objectNode());
        ID_FIELDS.forEach(field -> total.put(field, row.path(field).asText()));
        for (List<String> fields : List.of(REQUEST_FIELDS, OTHER_FIELDS)) {
          fields.forEach(
              it ->
                  total.put(
                      it,
                      Math.rint(10 * (total.path(it).asDouble() + row.path(it).asDouble())) / 10));
        }
      }
      ObjectNode output = nodes.createOutput();
      totals.values().stream()
          .sorted(
              Comparator.comparingDouble(
                  row -> -REQUEST_FIELDS.stream().mapToDouble(it -> row.path(it).asDouble()).sum()))
          .limit(limit)
          .forEach(output.putArray("clients")::add);
      host.printReply(output, Clients::printClients);
    }

    private static void printClients(PrintWriter out, JsonNode output) {
      boolean hasProxy = false;
      for (JsonNode client : output.path("clients")) {
        hasProxy |= !client.path("proxy").asText().isEmpty();
        ((ObjectNode) client)
            .put("writes/s", client.path("writes_per_second").asDouble())
            .put("reads/s", client.path("reads_per_second").asDouble())
            .put("pages/s", client.path("pages_per_second").asDouble())
            .put(
                "result_kb/s", Math.round(client.path("result_bytes_per_second").asDouble() / 1000))
            .put("slow/s", client.path("slow_requests_per_second").asDouble());
      }
      printRows(
          out,
          output.path("clients"),
          "user",
          "host",
          "name",
          "proxy",
          "writes/s",
          "reads/s",
          "pages/s",
          "result_kb/s",
          "slow/s");
      if (hasProxy) {
        out.println(
            "The requests of a proxy's clients also count in the row of the proxy's own host.");
      }
      NodeReplies.printSilentNodes(out, output);
    }
  }

  /** {@code weir slow-log}. */
  @Command(
      name = "slow-log",
      description = "Show the slowest recent requests of all nodes and proxies.")
  public static final class SlowLog implements Runnable {
    @Option(
        names = "--since",
        paramLabel = "SECONDS",
        description = "Only the last SECONDS. Default: ${DEFAULT-VALUE}.")
    int sinceSeconds = 600;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "Show the N slowest. Default: ${DEFAULT-VALUE}.")
    int limit = 32;

    @Mixin HostOptions host;

    @Override
    public void run() {
      checkLimit(limit);
      if (sinceSeconds < 1) {
        throw new IllegalArgumentException("--since must be at least 1, got " + sinceSeconds);
      }
      long startMs = System.currentTimeMillis() - 1000L * sinceSeconds;
      NodeReplies nodes = NodeReplies.queryNodes(host.createQueryClient(), "/v1/slow-log");
      ObjectNode output = nodes.createOutput();
      mergeEntries(nodes).stream()
          .filter(row -> row.path("time_ms").asLong() >= startMs)
          .sorted(Comparator.comparingDouble(row -> -row.path("total_ms").asDouble()))
          .limit(limit)
          .forEach(output.putArray("requests")::add);
      host.printReply(output, SlowLog::printRequests);
    }

    private static void printRequests(PrintWriter out, JsonNode output) {
      for (JsonNode request : output.path("requests")) {
        ((ObjectNode) request)
            .put("time", Instant.ofEpochSecond(request.path("time_ms").asLong() / 1000).toString())
            .put(
                "on",
                request.has("proxy")
                    ? "proxy " + request.path("proxy").asText()
                    : request.path("node").asText())
            .put("keys", request.path("key_count").asInt())
            .put(
                "key", new String(Base64.getDecoder().decode(request.path("key").asText()), UTF_8));
      }
      printRows(
          out,
          output.path("requests"),
          "time",
          "on",
          "user",
          "host",
          "name",
          "total_ms",
          "queue_ms",
          "order_ms",
          "disk_ms",
          "replicas_ms",
          "command",
          "keys",
          "key");
      NodeReplies.printSilentNodes(out, output);
    }
  }
}
