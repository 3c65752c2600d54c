package dev.weir.client;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Gives the {@link CongestionControl} its ticks, and probes the busy nodes in turn. Event loop
 * only.
 */
final class CongestionSampler {
  /** A connection counts towards the flush interval for this long after a request. */
  private static final long ACTIVITY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final CongestionControl congestion;
  private int probedNodeIndex;

  CongestionSampler(CongestionControl congestion) {
    this.congestion = congestion;
  }

  void runTick(List<ServerNode> nodes, long nowNanos) {
    int activeCount = 0;
    for (ServerNode node : nodes) {
      Connection connection = node.getConnection();
      activeCount +=
          connection != null && connection.wasUsedWithin(ACTIVITY_NANOS, nowNanos) ? 1 : 0;
    }
    boolean needsProbe = congestion.recordTick(activeCount, nowNanos);
    for (int step = 0; needsProbe && step < nodes.size(); step++) {
      probedNodeIndex = (probedNodeIndex + 1) % nodes.size();
      Connection connection = nodes.get(probedNodeIndex).getConnection();
      needsProbe =
          connection == null || connection.inFlight.isEmpty() || !connection.trySendProbe(nowNanos);
    }
  }
}
