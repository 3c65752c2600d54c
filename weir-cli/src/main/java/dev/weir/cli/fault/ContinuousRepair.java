package dev.weir.cli.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Keeps a full repair running on every reachable node, and measures its progress. */
public final class ContinuousRepair {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * Totals since construction.
   *
   * @param longestStallMs the longest time for which no node's counter rose
   */
  public record Result(
      long startCount,
      long treesRebuilt,
      long keysScanned,
      long keysRepaired,
      long longestStallMs) {}

  private record Counters(long treesRebuilt, long keysScanned, long keysRepaired) {
    static Counters parse(JsonNode repair) {
      return new Counters(
          repair.path("trees_rebuilt").asLong(),
          repair.path("keys_scanned").asLong(),
          repair.path("keys_repaired").asLong());
    }
  }

  private final AdminClient client;
  private final PeriodicTask poller;

  // Owned by the poller until it is closed.
  private final Map<String, Counters> lastCounters = new HashMap<>();

  /** Excludes a node without partitions, whose repair never runs. */
  private Set<String> startedNodes = Set.of();

  private long startCount;
  private long treesRebuilt;
  private long keysScanned;
  private long keysRepaired;
  private long lastProgressNanos = System.nanoTime();
  private long longestStallNanos;

  public ContinuousRepair(AdminClient client) {
    this.client = client;
    startRepair();
    poller = new PeriodicTask("continuous-repair", POLL_INTERVAL, this::pollRepair);
  }

  /** Stops restarting the repair. A round that is running continues to its end. */
  public Result stop() {
    poller.close();
    return new Result(
        startCount, treesRebuilt, keysScanned, keysRepaired, longestStallNanos / 1_000_000);
  }

  private void startRepair() {
    JsonNode status = client.post("/v1/repair/start", Map.of("full", true));
    recordProgress(status);
    startedNodes = listNodes(status, true);
    startCount++;
  }

  private void pollRepair() {
    JsonNode status = client.get("/v1/repair/status");
    recordProgress(status);
    // The cluster's flag stays set while a sick node is still busy, so each node is checked.
    if (!Collections.disjoint(startedNodes, listNodes(status, false))) {
      startRepair();
    }
  }

  private static Set<String> listNodes(JsonNode status, boolean isRunning) {
    Set<String> names = new HashSet<>();
    for (JsonNode node : status.path("nodes")) {
      if (node.at("/repair/running").asBoolean() == isRunning) {
        names.add(node.path("name").asText());
      }
    }
    return names;
  }

  /** Per node, because a sum drops whenever a node does not answer. */
  private void recordProgress(JsonNode status) {
    long nowNanos = System.nanoTime();
    longestStallNanos = Math.max(longestStallNanos, nowNanos - lastProgressNanos);
    for (JsonNode node : status.path("nodes")) {
      Counters current = Counters.parse(node.path("repair"));
      Counters last = lastCounters.put(node.path("name").asText(), current);
      if (last != null && !last.equals(current)) {
        treesRebuilt += current.treesRebuilt - last.treesRebuilt;
        keysScanned += current.keysScanned - last.keysScanned;
        keysRepaired += current.keysRepaired - last.keysRepaired;
        lastProgressNanos = nowNanos;
      }
    }
  }
}
