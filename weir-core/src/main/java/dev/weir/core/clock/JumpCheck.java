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

  void recordSampleBeforeJump(NodeId peer, long requestStampMs) {
    requestStampsMs.put(peer, requestStampMs);
  }

  void discardAnswers() {
    continuousSinceMsByPeer.clear();
    minLaggingStampMs = 0;
  }

  /** The clock of {@code peer} equals this one, and has not jumped since {@code sinceMs}. */
  void recordAnswer(NodeId peer, long sinceMs) {
    continuousSinceMsByPeer.put(peer, sinceMs);
    long requestStampMs = requestStampsMs.getOrDefault(peer, 0L);
    if (sinceMs <= requestStampMs) {
      minLaggingStampMs = Math.max(minLaggingStampMs, requestStampMs - StampClock.FLOOR_LAG_MS);
    }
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
