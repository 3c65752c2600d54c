package dev.weir.sim.random;

import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Key;
import dev.weir.sim.DirectClient;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the requests that are direct, and their recipients. The client reaches every side of a
 * network partition, has an outdated topology, and may send to both a node and its clone.
 */
final class DirectRouting {
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final long MAX_USUAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long BATCH_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  final DirectClient client;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private ClusterView view;
  private long nextPollNanos;

  DirectRouting(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getSimulator().getRandom().split();
    view = cluster.getView();
    client =
        new DirectClient(
            cluster.getSimulator(),
            () ->
                random.nextLong(random.nextInt(30) == 0 ? MAX_DELAY_NANOS : MAX_USUAL_DELAY_NANOS));
    client.setBatchWindowNanos(BATCH_WINDOW_NANOS);
  }

  /** Returns no host if the request goes to a coordinator. */
  List<SimulatedHost> selectRecipients(Key key) {
    if (cluster.getSimulator().getNanos() >= nextPollNanos) {
      nextPollNanos = cluster.getSimulator().getNanos() + random.nextLong(MAX_POLL_INTERVAL_NANOS);
      client.pollClocks(cluster.getHostsAndClones());
      view = random.nextInt(4) == 0 ? cluster.getView() : view;
    }
    Placement placement = view.getPlacement(view.getPartitionIndex(key.getSlot()));
    List<SimulatedHost> recipients = new ArrayList<>();
    for (SimulatedHost host : cluster.getHostsAndClones()) {
      if (placement.isOwner(host.getId())
          && client.hasCurrentClock(host)
          && random.nextInt(5) > 0) {
        recipients.add(random.nextInt(recipients.size() + 1), host);
      }
    }
    return recipients.size() < 2 || random.nextInt(5) < 3
        ? List.of()
        : recipients.subList(0, Math.min(3, recipients.size()));
  }

  /** Returns any further host for some writes: also a clone, a replica or a removed node. */
  @Nullable SimulatedHost selectFallback(List<SimulatedHost> recipients) {
    List<SimulatedHost> hosts = cluster.getHostsAndClones();
    SimulatedHost host = hosts.get(random.nextInt(hosts.size()));
    return random.nextBoolean() && !recipients.contains(host) && client.hasCurrentClock(host)
        ? host
        : null;
  }
}
