package dev.weir.client;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Detects stalls of one event loop or of its network path. They delay the replies of all nodes, so
 * a resend would only add load when they end (journal/client-stalls.md).
 *
 * <p>Event loop only.
 */
final class StallDetector {
  /** A longer silence may be a network partition, beyond which unused nodes are reachable. */
  private static final int MAX_STALL_TICK_COUNT = 60;

  private static final long MAX_LAG_NANOS = MAX_STALL_TICK_COUNT * NodeHealth.TICK_NANOS;
  private static final long USAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private boolean hasInput;
  private int stallTickCount;
  private long resendClockNanos;

  StallDetector(long nowNanos) {
    resendClockNanos = nowNanos;
  }

  void recordInput() {
    hasInput = true;
  }

  /** Returns whether the path was stalled since the previous tick. */
  boolean runTick(List<ServerNode> nodes, long nowNanos) {
    stallTickCount = hasInput ? 0 : stallTickCount;
    boolean isStalled =
        !hasInput && stallTickCount < MAX_STALL_TICK_COUNT && areMostNodesAwaited(nodes, nowNanos);
    hasInput = false;
    stallTickCount += isStalled ? 1 : 0;
    long lagNanos = nowNanos - resendClockNanos - (isStalled ? 0 : 2 * NodeHealth.TICK_NANOS);
    resendClockNanos = nowNanos - Math.max(0, Math.min(MAX_LAG_NANOS, lagNanos));
    return isStalled;
  }

  /** Returns a time that stops during a stall, and then catches up at twice the speed. */
  long getResendClockNanos() {
    return resendClockNanos;
  }

  /** The silence of one partition's replicas is no evidence against the path. */
  private static boolean areMostNodesAwaited(List<ServerNode> nodes, long nowNanos) {
    int usedCount = 0;
    int awaitedCount = 0;
    for (ServerNode node : nodes) {
      Connection connection = node.getConnection();
      if (connection != null
          && node.health.getState() != NodeHealth.State.UNRESPONSIVE
          && connection.wasUsedWithin(USAGE_NANOS, nowNanos)) {
        usedCount++;
        awaitedCount += connection.isAwaitingReply() ? 1 : 0;
      }
    }
    return awaitedCount > Math.max(DirectRouter.REPLICA_COUNT, usedCount / 2);
  }
}
