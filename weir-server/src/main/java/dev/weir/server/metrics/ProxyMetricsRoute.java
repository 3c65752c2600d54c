package dev.weir.server.metrics;

import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.server.health.Readiness;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.RequestGuard;
import dev.weir.server.http.Route;
import dev.weir.server.resp.Upstream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A proxy's {@code /metrics}, under the names of a node's. */
public record ProxyMetricsRoute(Upstream upstream, PortMetrics port) implements Route {
  @Override
  public CompletableFuture<HttpReply> handle(HttpCall call) {
    RequestGuard.refuseAnonymousMonitor(call, port.authenticator());
    Map<String, RequestMetrics.Durations> durations = new HashMap<>();
    Map<String, RequestMetrics.Status> statuses = new HashMap<>();
    upstream
        .getRequestMetrics()
        .forEach(
            (operation, requests) -> {
              durations.put(operation, requests.getDurations());
              statuses.put(operation, requests.getStatus(requests.getUnansweredCount()));
            });
    Consumer<MetricSet> portMetrics = port.captureSnapshot(durations);
    boolean isReady = upstream.getReadiness() == Readiness.READY;
    return MetricsRoute.createReply(
        metrics -> {
          portMetrics.accept(metrics);
          metrics.addGauge(
              "weir_proxy_ready", "1 while a node reports a write quorum.", isReady ? 1 : 0);
          statuses.forEach(
              (operation, status) ->
                  CoreMetrics.addOutcomeMetrics(metrics, operation, status.outcomeCounts()));
        });
  }
}
