package dev.weir.server.metrics;

import dev.weir.core.Node;
import dev.weir.server.data.DataService;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.Route;
import dev.weir.server.peer.PeerNetwork;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** {@code /metrics}. The event loop only copies status records; the HTTP thread does the rest. */
public record MetricsRoute(Node node, PeerNetwork network, DataService service, PortMetrics port)
    implements Route {

  @Override
  public CompletableFuture<HttpReply> handle(HttpCall call) {
    CoreMetrics core = CoreMetrics.captureSnapshot(node);
    Consumer<MetricSet> portMetrics = port.captureSnapshot(service.getDurations());
    PeerNetwork.Status networkStatus = network.getStatus();
    return createReply(
        metrics -> {
          core.addTo(metrics);
          portMetrics.accept(metrics);
          addNetworkMetrics(metrics, networkStatus);
        });
  }

  static CompletableFuture<HttpReply> createReply(Consumer<MetricSet> collector) {
    return CompletableFuture.completedFuture(
        new HttpReply(
            200,
            PrometheusTextFormatWriter.CONTENT_TYPE,
            () -> {
              var metrics = new MetricSet();
              collector.accept(metrics);
              return metrics.encodeText();
            }));
  }

  private static void addNetworkMetrics(MetricSet metrics, PeerNetwork.Status peers) {
    metrics
        .addGauge("weir_peer_connections", "Open peer connections.", peers.connectionCount())
        .addGauge("weir_peer_send_buffer_bytes", "Bytes queued for peers.", peers.pendingBytes())
        .addCounter("weir_peer_sent_frames", "Frames queued for peers.", peers.sentFrameCount())
        .addCounter("weir_peer_received_frames", "Frames from peers.", peers.receivedFrameCount())
        .addCounter("weir_peer_sent_bytes", "Bytes written to peers.", peers.sentBytes())
        .addCounter("weir_peer_received_bytes", "Bytes from peers.", peers.receivedBytes())
        .addCounter(
            "weir_peer_dropped_frames",
            "Frames dropped for an unreachable peer or a full buffer.",
            peers.droppedFrameCount())
        .addCounter(
            "weir_peer_corrupt_frames",
            "Received frames with a wrong length, checksum or content.",
            peers.corruptFrameCount())
        .addCounter(
            "weir_peer_connect_failures",
            "Failed dials and refused handshakes.",
            peers.failedHandshakeCount())
        .addCounter(
            "weir_peer_handshake_failures",
            "Handshakes refused for their TLS, secret, version, name or cluster.",
            peers.refusedHandshakeCount())
        .addCounter(
            "weir_peer_lost_connections", "Connections lost in use.", peers.lostConnectionCount());
  }
}
