package dev.weir.server.metrics;

import dev.weir.core.admin.CredentialStatus;
import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.server.auth.AuditEvent;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.CredentialStore;
import dev.weir.server.load.RequestLog;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.process.ProcessSampler;
import dev.weir.server.resp.RespServer;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** The metrics that a node and a proxy share. */
public record PortMetrics(
    NettyEventLoop loop,
    RespServer respServer,
    RequestLog requestLog,
    CredentialStore credentials,
    Authenticator authenticator) {

  /** Runs on the event loop. The result may run on any thread. */
  Consumer<MetricSet> captureSnapshot(Map<String, RequestMetrics.Durations> durations) {
    NettyEventLoop.Status loopStatus = loop.getStatus();
    RespServer.Status clientStatus = respServer.getStatus();
    Map<String, RequestLog.UserCounts> userCounts = requestLog.getUserCounts();
    return metrics -> {
      addLoopMetrics(metrics, loopStatus);
      addClientMetrics(metrics, clientStatus);
      addCredentialMetrics(metrics);
      addProcessMetrics(metrics);
      userCounts.forEach((user, counts) -> addUserMetrics(metrics, user, counts));
      durations.forEach(
          (operation, latencies) ->
              metrics.addHistogram(
                  "weir_request_duration_seconds",
                  "Time from receipt to result of successful requests, per key or page.",
                  latencies,
                  "operation",
                  operation));
    };
  }

  private static void addUserMetrics(MetricSet metrics, String user, RequestLog.UserCounts counts) {
    Map.of("write", counts.writeCount(), "read", counts.readCount(), "page", counts.pageCount())
        .forEach(
            (operation, count) ->
                metrics.addCounter(
                    "weir_user_requests",
                    "Requested keys and pages.",
                    count,
                    "user",
                    user,
                    "operation",
                    operation));
  }

  private static void addLoopMetrics(MetricSet metrics, NettyEventLoop.Status loop) {
    metrics
        .addCounter("weir_loop_passes", "Event loop passes.", loop.passCount())
        .addCounter("weir_loop_tasks", "Tasks and timers run.", loop.taskCount())
        .addCounter(
            "weir_request_internal_errors",
            "Requests that a bug has failed. The log has the causes.",
            loop.requestFailureCount())
        .addCounter("weir_loop_socket_writes", "Writes to clients and peers.", loop.flushCount())
        .addGauge(
            "weir_loop_batch_interval_seconds",
            "Minimum time between passes; 0 while not batching.",
            loop.batchIntervalSeconds());
  }

  private static void addClientMetrics(MetricSet metrics, RespServer.Status clients) {
    metrics
        .addGauge("weir_client_connections", "Open RESP connections.", clients.connectionCount())
        .addGauge(
            "weir_client_request_buffer_bytes",
            "Memory of incomplete and unanswered RESP requests.",
            clients.bufferedRequestBytes())
        .addGauge(
            "weir_client_reply_buffer_bytes", "Unsent reply bytes.", clients.bufferedReplyBytes())
        .addCounter(
            "weir_client_refused_connections",
            "Connections beyond client.max_connections.",
            clients.refusedConnectionCount())
        .addCounter(
            "weir_client_shed_requests",
            "Commands shed for lack of CPU.",
            clients.shedRequestCount());
  }

  private void addCredentialMetrics(MetricSet metrics) {
    for (Authenticator.Protocol protocol : Authenticator.Protocol.values()) {
      metrics.addCounter(
          "weir_auth_failures",
          "Rejected passwords.",
          authenticator.getRejectionCount(protocol),
          "protocol",
          protocol.name().toLowerCase(Locale.ROOT));
    }
    for (AuditEvent.Type type : AuditEvent.Type.values()) {
      metrics.addCounter(
          "weir_audit_events",
          "Events of the audit log.",
          authenticator.getAuditLog().getEventCount(type),
          "event",
          type.name().toLowerCase(Locale.ROOT));
    }
    Map<String, Integer> valueCounts = authenticator.getCredentials().getValueCounts();
    valueCounts.forEach(
        (name, count) ->
            metrics.addGauge(
                "weir_auth_accepted_values", "Values of a secret.", count, "secret", name));
    CredentialStatus status = credentials.getStatus();
    metrics.addGauge(
        "weir_credential_reload_failed",
        "1 while a changed secret or TLS file is unusable.",
        status.reloadErrors().isEmpty() ? 0 : 1);
    CredentialStatus.Certificate certificate = status.certificate();
    if (certificate != null) {
      metrics.addGauge(
          "weir_tls_certificate_expiry_timestamp_seconds",
          "Earliest expiry in the node's certificate chain, since the Unix epoch.",
          certificate.expiryMs() / 1e3);
    }
  }

  private static void addProcessMetrics(MetricSet metrics) {
    ProcessSampler.Sample sample = ProcessSampler.readSample();
    metrics
        .addCounter(
            "process_cpu_seconds",
            "User and system CPU time.",
            sample.userSeconds() + sample.systemSeconds())
        .addGauge("process_resident_memory_bytes", "Resident memory.", sample.residentBytes())
        .addGauge(
            "process_start_time_seconds",
            "Start time since the Unix epoch.",
            ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3)
        .addGauge(
            "jvm_memory_used_bytes",
            "Used memory.",
            ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
            "area",
            "heap");
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      double seconds = Math.max(0, collector.getCollectionTime()) / 1e3;
      metrics.addCounter("jvm_gc_seconds", "Collection time.", seconds, "gc", collector.getName());
    }
  }
}
