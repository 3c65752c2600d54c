package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.time.ClockSampler;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Delays the coordinator's own copies of its writes, and keeps their order.
 *
 * <p>Invariant: this node stores a generated dot or a TTL only after a later round trip has
 * compared its stamp clock with a peer's. Nothing local shows a memory snapshot, after which the
 * dot is reused, or a pause of both host clocks, after which the stamp lags.
 *
 * <p>Thread ownership: the event loop.
 */
final class OwnCopyQueue {
  /** The requests from {@code firstRequestId} on were sent after {@code copy} got its stamp. */
  private record Entry(OwnCopy copy, long firstRequestId) {}

  private final NodeContext context;
  private final PeerHealth health;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Set<NodeId> pendingPeers = new HashSet<>();

  OwnCopyQueue(NodeContext context, PeerHealth health) {
    this.context = context;
    this.health = health;
  }

  boolean isEmpty() {
    while (!entries.isEmpty() && !entries.getFirst().copy.isAwaitingRelease()) {
      entries.removeFirst();
    }
    return entries.isEmpty();
  }

  void addCopy(OwnCopy copy, long firstRequestId) {
    entries.addLast(new Entry(copy, firstRequestId));
  }

  /**
   * The answer to {@code requestId} has shown that the stamp clock does not lag, or corrected it.
   */
  void releaseCopies(long requestId) {
    while (!isEmpty() && requestId - entries.getFirst().firstRequestId >= 0) {
      entries.removeFirst().copy.releaseCopy(context.loop().getNanos());
    }
  }

  /**
   * Asks the usable nodes of {@code holders} for their clocks, for a write that none answers.
   *
   * @return false if there is no such node
   */
  boolean requestClocks(List<NodeId> holders, long requestId) {
    boolean hasUsablePeer = false;
    for (NodeId node : holders) {
      if (!node.equals(context.selfId()) && health.isUsable(node)) {
        hasUsablePeer = true;
        requestClock(node, requestId);
      }
    }
    return hasUsablePeer;
  }

  /** Keeps at most one request to {@code peer} in flight, which serves all earlier writes. */
  void requestClock(NodeId peer, long requestId) {
    if (pendingPeers.add(peer)) {
      Futures.handleOutcome(
          context.loop(),
          ClockSampler.fetchStampState(context, peer),
          state -> {
            pendingPeers.remove(peer);
            if (state.stampMs() != 0) {
              context.stamps().adoptState(state);
              releaseCopies(requestId);
            }
          },
          failure -> pendingPeers.remove(peer));
    }
  }
}
