package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code weir hot-keys}. */
@Command(name = "hot-keys", description = "Show the keys with the most requests on any node.")
public final class HotKeysCommand implements Runnable {
  private static final int ROW_COUNT = 32;

  @Mixin HostOptions host;

  @Override
  public void run() {
    NodeReplies nodes = NodeReplies.queryNodes(host.createQueryClient(), "/v1/hot-keys");
    List<JsonNode> rows = new ArrayList<>();
    nodes
        .replies()
        .forEach(
            (name, it) ->
                it.path("hot_keys").forEach(row -> rows.add(((ObjectNode) row).put("node", name))));
    ObjectNode reply = nodes.createOutput();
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

  private static Collection<ObjectNode> sumByKey(List<JsonNode> rows) {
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

  private static double getRequestRate(JsonNode row) {
    return row.path("writes_per_second").asDouble() + row.path("reads_per_second").asDouble();
  }

  private static void printKeys(PrintWriter out, JsonNode reply) {
    for (JsonNode row : reply.path("totals")) {
      String key = new String(Base64.getDecoder().decode(row.path("key").asText()), UTF_8);
      ((ObjectNode) row).put("key", key.replaceAll("\\p{Cc}", "?"));
    }
    if (reply.path("totals").isEmpty()) {
      out.println("No key gets a hundredth of a node's reads or writes.");
    } else {
      Table.printRows(
          out, reply.path("totals"), "writes_per_second", "reads_per_second", "nodes", "key");
      out.println(
          "The rates are estimates, summed over the nodes. A direct request counts on each replica.");
    }
    NodeReplies.printSilentNodes(out, reply);
  }
}
