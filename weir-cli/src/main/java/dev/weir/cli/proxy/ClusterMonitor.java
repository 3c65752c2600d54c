package dev.weir.cli.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.client.WeirClient;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ClusterFingerprint;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Derives a proxy's health answers from those of the nodes. Thread-safe.
 *
 * <p>Invariant: the proxy is ready only if some node's latest answer, to a recent probe on the
 * connections for both writes and reads, has that node's own evidence of a write quorum.
 */
final class ClusterMonitor {
  private static final long PROBE_INTERVAL_MS = 500;
  private static final long FRESH_EVIDENCE_NANOS = MILLISECONDS.toNanos(750);
  private static final long MAX_EVIDENCE_AGE_NANOS = MILLISECONDS.toNanos(3_000);

  /** With fewer, one stopping node could revoke all evidence. */
  private static final int PROBE_COUNT = 2;

  /** The number of nodes that are probed at once while the evidence is not fresh. */
  private static final int SEARCH_PROBE_COUNT = 16;

  private record Answer(long probeStartNanos, boolean isReady) {}

  private final WeirClient client;
  private final Map<InetSocketAddress, Answer> latestAnswers = new ConcurrentHashMap<>();
  private volatile ClusterStatus status = ClusterStatus.UNKNOWN;

  ClusterMonitor(WeirClient client) {
    this.client = client;
  }

  /** Blocks until one node is ready, or all of the first probes have ended. */
  void startProbing(EventLoop loop) {
    probeNodes().join();
    loop.execute(() -> loop.scheduleRepeating(PROBE_INTERVAL_MS, this::probeNodes));
  }

  Readiness getReadiness() {
    return hasEvidenceWithin(MAX_EVIDENCE_AGE_NANOS) ? Readiness.READY : Readiness.NO_WRITE_QUORUM;
  }

  ClusterStatus getStatus() {
    return status;
  }

  private boolean hasEvidenceWithin(long maxAgeNanos) {
    return latestAnswers.values().stream()
        .anyMatch(
            answer ->
                answer.isReady() && System.nanoTime() - answer.probeStartNanos() < maxAgeNanos);
  }

  private CompletableFuture<Void> probeNodes() {
    List<InetSocketAddress> nodes = new ArrayList<>(client.getNodeAddresses());
    latestAnswers.keySet().retainAll(Set.copyOf(nodes));
    Collections.shuffle(nodes);
    var result = new CompletableFuture<Void>();
    CompletableFuture.allOf(
            nodes.stream()
                .limit(hasEvidenceWithin(FRESH_EVIDENCE_NANOS) ? PROBE_COUNT : SEARCH_PROBE_COUNT)
                .map(node -> probeNode(node, () -> result.complete(null)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((unused, failure) -> result.complete(null));
    return result;
  }

  private CompletableFuture<Void> probeNode(InetSocketAddress node, Runnable readyListener) {
    long startNanos = System.nanoTime();
    return client
        .getInfo(node)
        .thenAcceptBoth(
            client.getClusterInfo(node),
            (info, clusterInfo) -> {
              boolean isReady = getField(info, "weir_readiness").equals(Readiness.READY.name());
              latestAnswers.put(node, new Answer(startNanos, isReady));
              if (isReady) {
                status = parseStatus(info, clusterInfo);
                readyListener.run();
              }
            });
  }

  private static ClusterStatus parseStatus(String info, String clusterInfo) {
    return new ClusterStatus(
        /* nodeCount= */ 1,
        Long.parseLong(getField(info, "weir_epoch")),
        Integer.parseInt(getField(info, "weir_partition_count")),
        Integer.parseInt(getField(clusterInfo, "cluster_slots_ok")),
        getField(clusterInfo, ClusterFingerprint.INFO_FIELD));
  }

  /** Returns an empty string for an absent field. */
  private static String getField(String info, String name) {
    return info.lines()
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.substring(name.length() + 1))
        .findFirst()
        .orElse("");
  }
}
