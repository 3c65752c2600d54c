package dev.weir.cli.fault;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.LocalNode;
import dev.weir.cli.local.NodeProcesses;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A fault of one node, from construction until {@link #heal}. */
public final class HostFault {
  /** More than 20 times the sync latency of an SSD. */
  private static final long SLOW_SYNC_DELAY_MS = 50;

  private static final Duration INTERMITTENT_PERIOD = Duration.ofSeconds(3);

  public enum Variant {
    SLOW("every sync takes " + SLOW_SYNC_DELAY_MS + " ms longer"),
    STALLED("no sync completes"),
    INTERMITTENT("syncs stall and recover in turns of " + INTERMITTENT_PERIOD.toSeconds() + " s"),
    PAUSED("the process is paused");

    private final String description;

    Variant(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  private final LocalNode node;
  private final AdminClient client;
  private final @Nullable PeriodicTask toggler;

  /** Owned by {@link #toggler}. */
  private boolean stalled;

  public HostFault(LocalCluster cluster, LocalNode node, Variant variant) {
    this.node = node;
    this.client = cluster.getAdminClient(node);
    switch (variant) {
      case SLOW -> setSyncDelay(SLOW_SYNC_DELAY_MS);
      case STALLED -> stallDisk();
      case PAUSED -> NodeProcesses.pauseNode(node);
      case INTERMITTENT -> {}
    }
    toggler =
        variant == Variant.INTERMITTENT
            ? new PeriodicTask("intermittent-disk", INTERMITTENT_PERIOD, this::toggleStall)
            : null;
  }

  public void heal() {
    if (toggler != null) {
      toggler.close();
    }
    NodeProcesses.resumeNode(node);
    setSyncDelay(0);
  }

  private void toggleStall() {
    stalled = !stalled;
    if (stalled) {
      stallDisk();
    } else {
      setSyncDelay(0);
    }
  }

  private void stallDisk() {
    client.post("/v1/faults/disk-stall");
  }

  private void setSyncDelay(long delayMs) {
    client.post("/v1/faults/disk-delay", Map.of("delay_ms", delayMs));
  }
}
