package dev.weir.cli.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Keeps a full repair running on every reachable node, and measures its progress. */
public final class ContinuousRepair {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * Totals since construction.
   *
   * @param longestStallMs the longest time for which no node's counter rose
   */
  public record Result(
      long treesRebuilt, long keysScanned, long keysRepaired, long longestStallMs) {}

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

  private long treesRebuilt;
  private long keysScanned;
  private long keysRepaired;
  private long lastProgressNanos = System.nanoTime();
  private long longestStallNanos;

  public ContinuousRepair(AdminClient client) {
    this.client = client;
    poller = new PeriodicTask("continuous-repair", POLL_INTERVAL, this::startRepair);
  }

  /** Stops restarting the repair. The running and the queued repair continue to their end. */
  public Result stop() {
    poller.close();
    return new Result(treesRebuilt, keysScanned, keysRepaired, longestStallNanos / 1_000_000);
  }

  /** A node that is repairing queues one further repair, so none is ever idle. */
  private void startRepair() {
    recordProgress(client.post("/v1/repair/start", Map.of("full", true)));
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
