package dev.weir.server.metrics;

import dev.weir.core.admin.ClusterAdmin;
import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.admin.HostStatus;
import dev.weir.core.ring.AutomaticAction;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.Route;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * {@code /metrics/cluster}: the health checks of {@code weir status}. Each scrape asks every
 * member, so it is separate from {@code /metrics}, which is scraped on every node.
 */
public record ClusterMetricsRoute(ClusterAdmin admin) implements Route {
  @Override
  public CompletableFuture<HttpReply> handle(HttpCall call) {
    return admin
        .getClusterStatus()
        .thenApply(
            status ->
                new HttpReply(
                    200, PrometheusTextFormatWriter.CONTENT_TYPE, () -> encodeStatus(status)));
  }

  private static byte[] encodeStatus(ClusterStatus status) {
    var metrics = new MetricSet();
    for (HealthCode code : HealthCode.values()) {
      long count = status.health().stream().filter(check -> check.code() == code).count();
      // A node without a ring cannot say that a check passes, and alerts take the minimum.
      if (count > 0 || status.epoch() > 0) {
        metrics.addGauge(
            "weir_cluster_failed_checks", "Failed health checks.", count, "code", code.name());
      }
    }
    for (ClusterStatus.NodeRow node : status.nodes()) {
      String[] labels = {"node", node.name(), "state", node.state().getLabel()};
      metrics.addGauge("weir_cluster_node_state", "1 for each member's state.", 1, labels);
    }
    for (HostStatus host : status.getHosts()) {
      int unhealthyCount = host.nodes().size() - host.states().getOrDefault("healthy", 0);
      metrics.addGauge(
          "weir_cluster_host_unhealthy_nodes",
          "A host's members in any other state than healthy.",
          unhealthyCount,
          "host",
          host.id());
    }
    Map<List<String>, Long> actionTimes = new HashMap<>();
    for (AutomaticAction action : status.automaticActions()) {
      actionTimes.merge(
          List.of("node", action.node().name(), "action", action.kind().getLabel()),
          action.timeMs(),
          Math::max);
    }
    actionTimes.forEach(
        (labels, timeMs) ->
            metrics.addGauge(
                "weir_cluster_automatic_action_timestamp_seconds",
                "The time of each recent automatic action.",
                timeMs / 1000.0,
                labels.toArray(String[]::new)));
    return metrics.encodeText();
  }
}
