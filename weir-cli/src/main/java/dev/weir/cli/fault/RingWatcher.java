package dev.weir.cli.fault;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import java.time.Duration;
import java.util.List;

/** Polls every node's ring into a {@link RingHistory}, each on its own thread. */
public final class RingWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private final RingHistory history = new RingHistory();
  private final List<PeriodicTask> pollers;

  public RingWatcher(LocalCluster cluster) {
    pollers = cluster.getNodes().stream().map(node -> startPoller(cluster, node)).toList();
  }

  public RingHistory.Result stop() {
    pollers.forEach(PeriodicTask::close);
    return history.getResult();
  }

  private PeriodicTask startPoller(LocalCluster cluster, LocalNode node) {
    AdminClient client = cluster.getAdminClient(node).withTimeout(POLL_TIMEOUT);
    return new PeriodicTask(
        "ring-watcher-" + node.name(),
        POLL_INTERVAL,
        () ->
            client
                .getIfAvailable("/v1/ring")
                .ifPresent(ring -> history.recordRing(node.name(), ring)));
  }
}
