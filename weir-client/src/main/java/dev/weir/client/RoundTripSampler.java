package dev.weir.client;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Bounds each node's usual round trip by those of the other nodes: from below by the {@link
 * PathDelay}, and from above so that one slow link does not count as normal. Event loop only.
 */
final class RoundTripSampler {
  /** Covers another region. With twice this and 45 ms, a node still answers in time. */
  static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final PathDelay pathDelay = new PathDelay();
  private long intervalStartNanos;

  RoundTripSampler(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  void runTick(List<ServerNode> nodes, long nowNanos) {
    if (nowNanos - intervalStartNanos >= PathDelay.INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      finishInterval(nodes, nowNanos);
    }
    long fastestNanos = NodeHealth.NO_LATENCY;
    for (ServerNode node : nodes) {
      fastestNanos = Math.min(fastestNanos, node.health.getLowestLatencyNanos());
    }
    if (fastestNanos != NodeHealth.NO_LATENCY) {
      long minNanos = pathDelay.getDelayNanos();
      long maxNanos = Math.max(minNanos, fastestNanos) + MAX_EXCESS_NANOS;
      nodes.forEach(node -> node.health.setRoundTripRange(minNanos, maxNanos));
    }
  }

  private void finishInterval(List<ServerNode> nodes, long nowNanos) {
    long lowestNanos = NodeHealth.NO_LATENCY;
    boolean areAllLate = true;
    boolean hasIdleNode = false;
    for (ServerNode node : nodes) {
      long latencyNanos = node.health.takeIntervalLatencyNanos();
      lowestNanos = Math.min(lowestNanos, latencyNanos);
      areAllLate &= !node.health.isInTime(latencyNanos);
      hasIdleNode |=
          latencyNanos == NodeHealth.NO_LATENCY
              && node.getConnection() != null
              && node.health.getState() != NodeHealth.State.UNRESPONSIVE;
    }
    if (lowestNanos == NodeHealth.NO_LATENCY) {
      return;
    }
    pathDelay.recordInterval(lowestNanos, areAllLate && !hasIdleNode);
    if (areAllLate && hasIdleNode) {
      // The nodes in use may be the only slow ones.
      for (ServerNode node : nodes) {
        Connection connection = node.getConnection();
        if (connection != null) {
          connection.sendPing(nowNanos);
        }
      }
    }
  }
}
