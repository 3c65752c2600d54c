package dev.weir.core.clock;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.WriteRange;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the writes that do not lag although the stamp clock has jumped since they were stored.
 *
 * <p>Invariant: a write is excluded only if a peer's clock has reached this one without a jump
 * since the write. That peer either stamped the write, or was sampled after it was stored.
 *
 * <p>Thread ownership: the event loop.
 */
final class JumpCheck {
  /** The stamp at the request of each peer's last sample before the first reported jump. */
  private final Map<NodeId, Long> requestStampsMs = new HashMap<>();

  /** The peers whose clocks have equalled this one since its last jump. */
  private final Map<NodeId, Long> continuousSinceMsByPeer = new HashMap<>();

  /** No stored write with a lower stamp lags; 0 if no peer has shown such a limit. */
  private long minLaggingStampMs;

  /** As {@link #requestStampsMs}, for all samples and for those before the last jump. */
  private final Map<NodeId, Long> latestRequestStampsMs = new HashMap<>();

  private Map<NodeId, Long> lastJumpRequestStampsMs = Map.of();

  /** The last jump is no lag of a stored write with a lower stamp; 0 without such a limit. */
  private long lastJumpMinStampMs;

  void recordSample(NodeId peer, long requestStampMs) {
    latestRequestStampsMs.put(peer, requestStampMs);
  }

  long getLastJumpMinStampMs() {
    return lastJumpMinStampMs;
  }

  void recordSampleBeforeJump(NodeId peer, long requestStampMs) {
    requestStampsMs.put(peer, requestStampMs);
  }

  void recordJump() {
    lastJumpRequestStampsMs = Map.copyOf(latestRequestStampsMs);
  }

  void discardAnswers() {
    lastJumpMinStampMs = 0;
    continuousSinceMsByPeer.clear();
    minLaggingStampMs = 0;
  }

  /** The clock of {@code peer} equals this one, and has not jumped since {@code sinceMs}. */
  void recordAnswer(NodeId peer, long sinceMs) {
    continuousSinceMsByPeer.put(peer, sinceMs);
    minLaggingStampMs =
        Math.max(
            minLaggingStampMs, computeLimitMs(requestStampsMs.getOrDefault(peer, 0L), sinceMs));
    lastJumpMinStampMs =
        Math.max(
            lastJumpMinStampMs,
            computeLimitMs(lastJumpRequestStampsMs.getOrDefault(peer, 0L), sinceMs));
  }

  private static long computeLimitMs(long requestStampMs, long continuousSinceMs) {
    return continuousSinceMs <= requestStampMs ? requestStampMs - StampClock.FLOOR_LAG_MS : 0;
  }

  boolean hasAnswer(NodeId peer) {
    return continuousSinceMsByPeer.containsKey(peer);
  }

  /** Returns the range of the writes that may lag. */
  WriteRange selectLaggingWrites(Map<NodeId, WriteRange> writesByCoordinator) {
    return writesByCoordinator.entrySet().stream()
        .filter(entry -> mayLag(entry.getKey(), entry.getValue()))
        .map(entry -> entry.getValue().raiseMinStamp(minLaggingStampMs))
        .reduce(WriteRange.EMPTY, WriteRange::merge);
  }

  /** Returns whether each write that may lag has had the answer that could have excluded it. */
  boolean isComplete(Map<NodeId, WriteRange> writesByCoordinator, NodeId selfId) {
    return writesByCoordinator.entrySet().stream()
        .filter(entry -> mayLag(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .allMatch(node -> minLaggingStampMs != 0 && (node.equals(selfId) || hasAnswer(node)));
  }

  private boolean mayLag(NodeId coordinator, WriteRange writes) {
    return writes.maxStampMs() >= minLaggingStampMs
        && Math.max(writes.minStampMs(), minLaggingStampMs)
            < continuousSinceMsByPeer.getOrDefault(coordinator, Long.MAX_VALUE);
  }
}
