package dev.weir.cli.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Joins a spare node and hangs all of its transfers halfway, until {@link #heal}. The spare takes
 * over no partition meanwhile, so the cluster's capacity is the same as before the fault.
 */
public final class HungTransfers {
  private static final Executor NEW_THREAD = task -> new Thread(task, "transfer-race").start();

  /** How many of {@code raceCount} pairs of requests were accepted, by kind. */
  public record RaceResult(int raceCount, int abortCount, int forceCount) {}

  private final AdminClient client;

  /** {@code client} must stay reachable throughout the fault. */
  public HungTransfers(LocalCluster cluster, LocalNode spare, AdminClient client) {
    this.client = client;
    client.post("/v1/faults/hang-transfer", Map.of("count", Integer.MAX_VALUE));
    cluster.joinNode(spare);
  }

  public void waitUntilHung(Duration timeout) {
    if (!Polling.waitUntil(timeout, () -> !listHungIds(Duration.ofSeconds(1)).isEmpty())) {
      throw new CommandException("no transfer hung within " + timeout.toSeconds() + " s");
    }
  }

  /** The ids of the hung transfers that have made no progress for {@code minIdleTime}. */
  public List<Long> listHungIds(Duration minIdleTime) {
    List<Long> ids = new ArrayList<>();
    for (JsonNode transfer : client.get("/v1/transfers").path("transfers")) {
      if (transfer.path("hung").asBoolean()
          && transfer.path("idle_ms").asLong() >= minIdleTime.toMillis()) {
        ids.add(transfer.path("id").asLong());
      }
    }
    return ids;
  }

  /**
   * Sends force through one node and abort through another, for each id. The abort's delay grows
   * from 0 to {@code maxAbortDelay}, so that it meets the forced transfers at different steps.
   */
  public static RaceResult raceAbortAndForce(
      List<Long> ids, AdminClient abortClient, AdminClient forceClient, Duration maxAbortDelay) {
    List<CompletableFuture<Boolean>> aborts = new ArrayList<>();
    List<CompletableFuture<Boolean>> forces = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      String path = "/v1/transfers/" + ids.get(i);
      Duration delay = maxAbortDelay.multipliedBy(i).dividedBy(Math.max(1, ids.size() - 1));
      forces.add(requestChange(forceClient, path + "/force", Duration.ZERO));
      aborts.add(requestChange(abortClient, path + "/abort", delay));
    }
    return new RaceResult(ids.size(), countAccepted(aborts), countAccepted(forces));
  }

  public void heal() {
    client.post("/v1/faults/clear");
  }

  private static CompletableFuture<Boolean> requestChange(
      AdminClient client, String path, Duration delay) {
    return CompletableFuture.supplyAsync(
        () -> {
          Polling.sleep(delay);
          try {
            return client.post(path).path("changed").asBoolean();
          } catch (RequestRefusedException e) {
            // The loser of a race is refused.
            return false;
          }
        },
        NEW_THREAD);
  }

  private static int countAccepted(List<CompletableFuture<Boolean>> requests) {
    return (int) requests.stream().filter(CompletableFuture::join).count();
  }
}
