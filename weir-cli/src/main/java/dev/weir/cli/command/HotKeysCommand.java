package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code weir hot-keys}. */
@Command(name = "hot-keys", description = "Show the keys with the most requests on any node.")
public final class HotKeysCommand implements Runnable {
  private static final int ROW_COUNT = 32;
  private static final int THREAD_COUNT = 32;

  @Mixin HostOptions host;

  @Override
  public void run() {
    AdminClient client = host.createQueryClient();
    ObjectNode reply = JsonNodeFactory.instance.objectNode();
    ArrayNode silentNodes = reply.putArray("silent_nodes");
    List<JsonNode> rows = new ArrayList<>();
    queryNodes(client)
        .forEach(
            (name, query) -> {
              try {
                query
                    .join()
                    .path("hot_keys")
                    .forEach(row -> rows.add(((ObjectNode) row).put("node", name)));
              } catch (CompletionException e) {
                silentNodes.add(name);
              }
            });
    reply.putArray("hot_keys").addAll(selectTopRows(rows));
    reply.putArray("totals").addAll(selectTopRows(sumByKey(rows)));
    host.printReply(reply, HotKeysCommand::printKeys);
  }

  private static List<JsonNode> selectTopRows(Collection<? extends JsonNode> rows) {
    return rows.stream()
        .sorted(Comparator.comparingDouble(HotKeysCommand::getRequestRate).reversed())
        .limit(ROW_COUNT)
        .map(JsonNode.class::cast)
        .toList();
  }

  static Collection<ObjectNode> sumByKey(List<JsonNode> rows) {
    Map<String, ObjectNode> totals = new TreeMap<>();
    for (JsonNode row : rows) {
      ObjectNode total =
          totals.computeIfAbsent(
              row.path("key").asText(),
              key -> JsonNodeFactory.instance.objectNode().put("key", key));
      for (String field : List.of("writes_per_second", "reads_per_second")) {
        total.put(
            field,
            Math.rint(10 * (total.path(field).asDouble() + row.path(field).asDouble())) / 10);
      }
      total.withArrayProperty("nodes").add(row.path("node"));
    }
    return totals.values();
  }

  private static Map<String, CompletableFuture<JsonNode>> queryNodes(AdminClient client) {
    JsonNode nodes = client.get("/v1/status").path("nodes");
    Map<String, CompletableFuture<JsonNode>> queries = new TreeMap<>();
    ExecutorService pool = Executors.newFixedThreadPool(THREAD_COUNT);
    for (JsonNode node : nodes) {
      AdminClient nodeClient = client.withAddress(NodeAddress.parse(node.path("address").asText()));
      queries.put(
          node.path("name").asText(),
          node.hasNonNull("report")
              ? CompletableFuture.supplyAsync(() -> nodeClient.get("/v1/hot-keys"), pool)
              : CompletableFuture.failedFuture(new CommandException("the node sent no report")));
    }
    pool.shutdown();
    return queries;
  }

  private static double getRequestRate(JsonNode row) {
    return row.path("writes_per_second").asDouble() + row.path("reads_per_second").asDouble();
  }

  private static void printKeys(PrintWriter out, JsonNode reply) {
    for (JsonNode row : reply.path("totals")) {
      String key = new String(Base64.getDecoder().decode(row.path("key").asText()), UTF_8);
      ((ObjectNode) row).put("key", key.replaceAll("\\p{Cc}", "?"));
    }
    if (reply.path("totals").isEmpty()) {
      out.println("No key gets 1% of a node's reads or writes.");
    } else {
      Table.printRows(
          out, reply.path("totals"), "writes_per_second", "reads_per_second", "nodes", "key");
      out.println(
          "The rates are estimates, summed over the nodes. A direct request counts on each replica.");
    }
    if (!reply.path("silent_nodes").isEmpty()) {
      out.println("No answer from " + Table.formatCell(reply.path("silent_nodes")));
    }
  }
}
