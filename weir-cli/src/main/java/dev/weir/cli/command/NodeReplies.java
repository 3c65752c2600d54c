package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.RequestRefusedException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Every member's reply to one query, by name, and the members that gave none. */
record NodeReplies(Map<String, JsonNode> replies, List<String> silentNodes) {
  private static final int THREAD_COUNT = 32;

  /** Throws {@link RequestRefusedException} if the user may not send the query. */
  static NodeReplies queryNodes(AdminClient client, String path) {
    JsonNode nodes = client.get("/v1/status").path("nodes");
    Map<String, CompletableFuture<JsonNode>> queries = new TreeMap<>();
    ExecutorService pool = Executors.newFixedThreadPool(THREAD_COUNT);
    for (JsonNode node : nodes) {
      AdminClient nodeClient = client.withAddress(NodeAddress.parse(node.path("address").asText()));
      queries.put(
          node.path("name").asText(),
          node.hasNonNull("report")
              ? CompletableFuture.supplyAsync(() -> nodeClient.get(path), pool)
              : CompletableFuture.failedFuture(new CommandException("the node sent no report")));
    }
    pool.shutdown();
    var result = new NodeReplies(new TreeMap<>(), new ArrayList<>());
    queries.forEach(
        (name, query) -> {
          try {
            result.replies.put(name, query.join());
          } catch (CompletionException e) {
            if (e.getCause() instanceof RequestRefusedException refusal
                && refusal.getHttpStatus() == HttpURLConnection.HTTP_FORBIDDEN) {
              throw refusal;
            }
            result.silentNodes.add(name);
          }
        });
    return result;
  }

  /** Returns a command's JSON output, which has only {@code silent_nodes} so far. */
  ObjectNode createOutput() {
    ObjectNode output = JsonNodeFactory.instance.objectNode();
    silentNodes.forEach(output.putArray("silent_nodes")::add);
    return output;
  }

  static void printSilentNodes(PrintWriter out, JsonNode output) {
    if (!output.path("silent_nodes").isEmpty()) {
      out.println("No answer from " + Table.formatCell(output.path("silent_nodes")));
    }
  }
}
