package dev.weir.server.metrics;

import dev.weir.core.Node;
import dev.weir.core.cluster.dataloss.CopyStatus;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.health.PeerState;
import dev.weir.core.replication.hint.HandoffStatus;
import dev.weir.core.replication.scheduler.SchedulerStatus;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.core.request.replica.Replica;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.StoreStatus;
import dev.weir.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The core components' status records at one moment, and their metric names. Immutable. */
record CoreMetrics(
    Coordinator.Status coordinator,
    Replica.Status replica,
    PeerHealth.Status health,
    HandoffStatus handoff,
    SchedulerStatus scheduler,
    StoreStatus store,
    long peakUnacknowledgedBytes,
    CopyStatus copies,
    long watermarkLagMs,
    long stampClockLeadMs,
    @Nullable ClusterView view) {

  static CoreMetrics captureSnapshot(Node node) {
    return new CoreMetrics(
        node.getCoordinator().getStatus(),
        node.getReplica().getStatus(),
        node.getHealth().getStatus(),
        node.getHandoff().getStatus(),
        node.getScheduler().getStatus(),
        node.getContext().store().getStatus(),
        node.getRepair().getPeakUnacknowledgedBytes(),
        node.getLastCopyTracker().getStatus(),
        node.getRepair().getStatus().watermarkLagMillis(),
        node.getContext().stamps().getWallLeadMs(),
        node.getTopology().getView());
  }

  void addTo(MetricSet metrics) {
    addRequestMetrics(metrics, "write", coordinator.writes());
    addRequestMetrics(metrics, "read", coordinator.reads());
    metrics
        .addCounter("weir_hedges", "Requests sent to an extra node.", coordinator.hedgeCount())
        .addCounter("weir_read_repairs", "Copies fixed by reads.", coordinator.readRepairCount())
        .addCounter("weir_replica_writes", "Writes received as a replica.", replica.writeCount())
        .addCounter("weir_replica_reads", "Reads received as a replica.", replica.readCount())
        .addCounter("weir_hint_writes", "Writes received as a fallback.", replica.hintWriteCount())
        .addGauge("weir_hints", "Keys held for other nodes.", handoff.hintCount())
        .addCounter("weir_hints_delivered", "Hints removed after handoff.", handoff.removedCount())
        .addCounter("weir_handoff_failures", "Failed handoff offers.", handoff.failedOfferCount())
        .addGauge(
            "weir_repair_unacknowledged_peak_bytes",
            "Most repair bytes requested from one peer and not yet durable, since the start.",
            peakUnacknowledgedBytes);
    addHealthMetrics(metrics);
    addCopyMetrics(metrics);
    addSchedulerMetrics(metrics);
    addStoreMetrics(metrics);
    if (view != null) {
      addRingMetrics(metrics, view);
    }
  }

  private static void addRequestMetrics(
      MetricSet metrics, String operation, RequestMetrics.Status requests) {
    metrics.addGauge(
        "weir_requests_in_flight",
        "Admitted requests without a result.",
        requests.inFlightCount(),
        "operation",
        operation);
    addOutcomeMetrics(metrics, operation, requests.outcomeCounts());
  }

  static void addOutcomeMetrics(MetricSet metrics, String operation, Map<String, Long> counts) {
    // These start at 0, because rate() misses the increase that creates a series.
    Map<String, Long> outcomeCounts =
        new HashMap<>(Map.of(ErrorCode.UNAVAILABLE.name(), 0L, ErrorCode.OVERLOADED.name(), 0L));
    outcomeCounts.putAll(counts);
    for (var outcome : outcomeCounts.entrySet()) {
      String[] labels = {"operation", operation, "result", formatLabel(outcome.getKey())};
      metrics.addCounter("weir_requests", "Coordinated requests.", outcome.getValue(), labels);
    }
  }

  private void addHealthMetrics(MetricSet metrics) {
    metrics
        .addCounter("weir_cool_downs", "Times a node was cooled down.", health.coolDownCount())
        .addGauge("weir_clock_skewed", "1 if the clock is overruled.", health.clockSkewed() ? 1 : 0)
        .addGauge(
            "weir_stamp_clock_lead_seconds",
            "How far the stamp clock is ahead of wall time.",
            stampClockLeadMs / 1e3);
    for (PeerHealth.PeerStatus peer : health.peers()) {
      String[] labels = {"peer", peer.node().name()};
      int isHealthy = peer.state() == PeerState.HEALTHY ? 1 : 0;
      metrics
          .addGauge("weir_peer_healthy", "1 if the node is in full service.", isHealthy, labels)
          .addGauge(
              "weir_peer_write_latency_seconds",
              "Recent latency of a durable write.",
              peer.latencyMs() / 1e3,
              labels);
    }
  }

  private void addCopyMetrics(MetricSet metrics) {
    metrics
        .addGauge(
            "weir_hint_age_seconds",
            "All older hints are delivered.",
            convertAge(copies.hintAgeMs()))
        .addGauge(
            "weir_sync_lag_seconds",
            "The node has all older writes of its peers.",
            convertAge(copies.syncLagMs()))
        .addGauge(
            "weir_unconfirmed_members",
            "Members that may hold the last copy of a write.",
            copies.unconfirmedNodeCount())
        .addGauge(
            "weir_watermark_lag_seconds",
            "Age of the oldest watermark, below which expired metadata is collected.",
            watermarkLagMs / 1e3);
  }

  private static double convertAge(@Nullable Long ageMs) {
    return ageMs == null ? Double.POSITIVE_INFINITY : ageMs / 1e3;
  }

  private void addSchedulerMetrics(MetricSet metrics) {
    metrics
        .addGauge(
            "weir_background_limit_bytes_per_second",
            "Current limit on background work.",
            scheduler.limitBytesPerSecond())
        .addGauge(
            "weir_background_recovery_limit_bytes_per_second",
            "Current limit on handoff and catch-up.",
            scheduler.recoveryLimitBytesPerSecond())
        .addGauge(
            "weir_replica_write_latency_seconds",
            "Recent mean time until a write is durable on this node.",
            scheduler.writeLatencyMs() / 1e3)
        .addCounter("weir_background_backoffs", "Cuts of that limit.", scheduler.backoffCount())
        .addGauge(
            "weir_starved",
            "1 while the node sheds work to catch up.",
            scheduler.isStarved() ? 1 : 0)
        .addGauge("weir_loop_lag_seconds", "Recent timer delay.", scheduler.loopLagMs() / 1e3);
    for (var work : scheduler.classes()) {
      String[] labels = {"class", formatLabel(work.workClass().name())};
      metrics
          .addCounter("weir_background_bytes", "Admitted work.", work.admittedBytes(), labels)
          .addGauge(
              "weir_background_queued_steps", "Waiting work.", work.queuedStepCount(), labels);
    }
  }

  private void addStoreMetrics(MetricSet metrics) {
    metrics
        .addGauge("weir_store_keys", "Stored keys, hints included.", store.keyCount())
        .addGauge("weir_store_disk_bytes", "Disk space used.", store.diskBytes())
        .addGauge("weir_store_free_disk_bytes", "Disk space left.", store.freeDiskBytes())
        .addCounter("weir_store_syncs", "Log syncs.", store.syncCount())
        .addCounter("weir_store_corruptions", "Detected corruptions.", store.corruptionCount())
        .addCounter("weir_store_read_errors", "Failed disk reads.", store.readErrorCount())
        .addGauge("weir_store_failing", "1 if appends fail.", store.error() == null ? 0 : 1)
        .addGauge(
            "weir_store_pending_sync_seconds",
            "Age of the oldest append that is not durable.",
            store.oldestPendingSyncMs() / 1e3)
        .addGauge(
            "weir_store_maintenance_backlog_ratio",
            "0 without backlog; 1 when writes are about to suffer.",
            store.maintenanceBacklog());
  }

  private static void addRingMetrics(MetricSet metrics, ClusterView view) {
    long transferCount = view.getTransferringPlacements().size();
    metrics
        .addGauge("weir_ring_epoch", "Epoch of this node's view.", view.getEpoch())
        .addGauge("weir_ring_members", "Nodes in the cluster.", view.getMembers().size())
        .addGauge("weir_ring_transfers", "Unfinished ownership transfers.", transferCount);
  }

  private static String formatLabel(String constantName) {
    return constantName.toLowerCase(Locale.ROOT);
  }
}
