package dev.weir.core.cluster.dataloss;

import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.ring.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks up to when this node has all that its peers had, and whether an outage came after that.
 */
final class SyncAge {
  private static final long SAMPLE_INTERVAL_MS = 250;

  /** A sample of the lag visits every partition. A status takes its own. */
  private static final long LAG_SAMPLE_INTERVAL_MS = 2_000;

  /** A gap this long between two samples is a pause of the process. */
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext context;
  private final Membership membership;
  private final PeerHealth health;
  private final Repair repair;
  private @Nullable Long syncedNanos;
  private @Nullable Long lastOutageNanos;
  private long lastSampleNanos;

  /** By peer: when writes may last have reached it and bypassed this node. */
  private final Map<NodeId, Long> peerOutageTimesNanos = new HashMap<>();

  SyncAge(NodeContext context, Membership membership, PeerHealth health, Repair repair) {
    this.context = context;
    this.membership = membership;
    this.health = health;
    this.repair = repair;
  }

  void start() {
    lastSampleNanos = context.loop().getNanos();
    context.loop().scheduleRepeating(SAMPLE_INTERVAL_MS, this::detectOutage);
    context.loop().scheduleRepeating(LAG_SAMPLE_INTERVAL_MS, this::takeSample);
  }

  /** As of the last sample. Returns null if this process has not yet synced from every peer. */
  @Nullable Long getLagMs() {
    return syncedNanos == null
        ? null
        : TimeUnit.NANOSECONDS.toMillis(lastSampleNanos - syncedNanos);
  }

  /** As of the last sample. */
  boolean hasUnsyncedOutage() {
    return lastOutageNanos != null && (syncedNanos == null || lastOutageNanos - syncedNanos > 0);
  }

  List<NodeId> listLaggingPeers() {
    Map<NodeId, Long> lagsMs = repair.getSyncLagsMs();
    peerOutageTimesNanos.keySet().retainAll(lagsMs.keySet());
    return lagsMs.entrySet().stream()
        .filter(entry -> isLagging(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isLagging(NodeId peer, long lagMs) {
    Long outageNanos = peerOutageTimesNanos.get(peer);
    return CopyStatus.isLagging(lagMs)
        || (outageNanos != null
            && lagMs >= TimeUnit.NANOSECONDS.toMillis(lastSampleNanos - outageNanos));
  }

  private void detectOutage() {
    long nowNanos = context.loop().getNanos();
    boolean wasPaused = nowNanos - lastSampleNanos > PAUSE_NANOS;
    lastSampleNanos = nowNanos;
    ClusterView view = membership.getView();
    if (view == null) {
      return;
    }
    boolean hasLocalOutage = wasPaused || health.isLocalDiskSlow();
    if (hasLocalOutage) {
      lastOutageNanos = nowNanos;
    }
    for (NodeId peer : view.getPeers(context.selfId())) {
      if (hasLocalOutage || !health.isReachable(peer)) {
        lastOutageNanos = nowNanos;
        peerOutageTimesNanos.put(peer, nowNanos);
      }
    }
  }

  void takeSample() {
    detectOutage();
    if (membership.getView() == null) {
      return;
    }
    long nowNanos = lastSampleNanos;
    // A new replica has no lag before its first exchange round, so the earlier time then stands.
    long lagMs = repair.getSyncLagsMs().values().stream().max(Long::compare).orElse(0L);
    if (lagMs != Long.MAX_VALUE) {
      syncedNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(lagMs);
    } else if (syncedNanos == null && membership.isNewMember()) {
      syncedNanos = nowNanos;
    }
  }
}
