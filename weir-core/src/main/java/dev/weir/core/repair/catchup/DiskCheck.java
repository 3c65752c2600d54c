package dev.weir.core.repair.catchup;

import dev.weir.core.net.NodeId;
import dev.weir.core.repair.catchup.PositionRegistry.RecordedPosition;
import dev.weir.core.repair.sync.RepairContext;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.LogPosition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reports this node's log position to its peers, and judges from their memory of earlier processes
 * whether the disk that it started with was intact.
 *
 * <p>Thread ownership: the event loop.
 */
final class DiskCheck {
  private static final long REPORT_INTERVAL_MS = 1_000;
  private static final long REPORT_TIMEOUT_MS = 1_000;
  private static final int MIN_WITNESS_COUNT = 2;

  private final RepairContext context;
  private final LogPosition recoveredPosition;
  private final Map<NodeId, RecordedPosition> recordedPositions = new HashMap<>();
  private final Set<NodeId> pendingPeers = new HashSet<>();
  private boolean isRolledBack;

  DiskCheck(RepairContext context) {
    this.context = context;
    this.recoveredPosition = context.store().getRecoveredPosition();
  }

  void start() {
    context.loop().scheduleRepeating(REPORT_INTERVAL_MS, this::reportToAllPeers);
  }

  /** Reports to the peers that have not answered this process yet. */
  void reportToNewPeers() {
    context.getPeers().stream()
        .filter(peer -> !recordedPositions.containsKey(peer))
        .forEach(this::reportPosition);
  }

  /** Returns whether any peer remembers a later position than the one recovered. */
  boolean isRolledBack() {
    return isRolledBack;
  }

  /** Returns whether a majority of the peers remember an earlier process, and none objects. */
  boolean isIntact() {
    List<NodeId> peers = context.getPeers();
    long witnessCount =
        peers.stream()
            .map(recordedPositions::get)
            .filter(recorded -> recorded != null && recorded.position() != null)
            .count();
    return !isRolledBack && witnessCount >= Math.max(MIN_WITNESS_COUNT, peers.size() / 2 + 1);
  }

  /** Returns whether the disk was empty, and all {@code witnesses} know of no earlier process. */
  boolean isFirstStart(List<NodeId> witnesses) {
    return recoveredPosition.equals(LogPosition.EMPTY)
        && !isRolledBack
        && recordedPositions.keySet().containsAll(witnesses);
  }

  private void reportToAllPeers() {
    context.getPeers().forEach(this::reportPosition);
  }

  private void reportPosition(NodeId peer) {
    if (!pendingPeers.add(peer)) {
      return;
    }
    LogPosition position = context.store().getDurablePosition();
    Futures.detachFuture(
        context.loop(),
        context
            .node()
            .rpc()
            .call(peer, PositionRegistry.REPORT, position, REPORT_TIMEOUT_MS)
            .whenComplete((recorded, failure) -> pendingPeers.remove(peer))
            .thenAccept(recorded -> handleRecordedPosition(peer, recorded)));
  }

  private void handleRecordedPosition(NodeId peer, RecordedPosition recorded) {
    recordedPositions.put(peer, recorded);
    LogPosition remembered = recorded.position();
    isRolledBack |= remembered != null && remembered.compareTo(recoveredPosition) > 0;
  }
}
