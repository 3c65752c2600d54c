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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Derives a proxy's health answers from those of the nodes. Thread-safe.
 *
 * <p>Invariant: the proxy is ready only if a node has answered a recent probe, on the connection
 * that carries the requests, with its own evidence of a write quorum.
 */
final class ClusterMonitor {
  private static final long PROBE_INTERVAL_MS = 500;
  private static final long FRESH_EVIDENCE_NANOS = MILLISECONDS.toNanos(750);
  private static final long MAX_EVIDENCE_AGE_NANOS = MILLISECONDS.toNanos(3_000);

  /** The number of nodes that are probed at once while the evidence is not fresh. */
  private static final int SEARCH_PROBE_COUNT = 16;

  private record Evidence(long probeStartNanos, ClusterStatus status) {}

  private final WeirClient client;
  private volatile @Nullable Evidence evidence;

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
    Evidence latest = evidence;
    return latest == null ? ClusterStatus.UNKNOWN : latest.status();
  }

  private boolean hasEvidenceWithin(long maxAgeNanos) {
    Evidence latest = evidence;
    return latest != null && System.nanoTime() - latest.probeStartNanos() < maxAgeNanos;
  }

  private CompletableFuture<Void> probeNodes() {
    List<InetSocketAddress> nodes = new ArrayList<>(client.getNodeAddresses());
    Collections.shuffle(nodes);
    var result = new CompletableFuture<Void>();
    CompletableFuture.allOf(
            nodes.stream()
                .limit(hasEvidenceWithin(FRESH_EVIDENCE_NANOS) ? 1 : SEARCH_PROBE_COUNT)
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
              if (getField(info, "weir_readiness").equals(Readiness.READY.name())) {
                recordEvidence(new Evidence(startNanos, parseStatus(info, clusterInfo)));
                readyListener.run();
              }
            });
  }

  private synchronized void recordEvidence(Evidence candidate) {
    Evidence latest = evidence;
    if (latest == null || candidate.probeStartNanos() - latest.probeStartNanos() > 0) {
      evidence = candidate;
    }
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
