package dev.weir.core.request.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Transfer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which nodes get a {@link WriteOperation}, and when: owners, fallbacks and hedges. */
final class WriteSender {
  private final WriteOperation write;
  private final Dispatcher dispatcher;
  private final WriteCopies copies;
  private final boolean sendsSpareCopy;

  /** Whether every replica was usable at the start, and got the write. */
  private boolean reachedAllReplicas;

  /** Whether a fallback gets the copy of a skipped replica once another replica has stored it. */
  private boolean isSpareCopyDue;

  /** No later request was sent before the write got its stamp. */
  private long firstRequestId;

  WriteSender(WriteOperation write, WriteCopies copies, boolean sendsSpareCopy) {
    this.write = write;
    this.copies = copies;
    this.sendsSpareCopy = sendsSpareCopy;
    dispatcher = write.dispatcher;
  }

  boolean hasReachedAllReplicas() {
    return reachedAllReplicas;
  }

  /** Sends the write to the usable replicas, with a fallback in place of each other one. */
  void sendToOwners(long nowNanos) {
    firstRequestId = dispatcher.allocateRequestId();
    isSpareCopyDue = false;
    List<NodeId> replicas = write.placement.replicas();
    for (int i = 0; i < replicas.size(); i++) {
      Peer peer = write.findAvailablePeer(replicas.get(i));
      if (peer != null && write.isSelected(peer)) {
        sendWrite(peer, false, nowNanos);
      }
    }
    reachedAllReplicas =
        copies.countExpectedCopies(nowNanos, /* needsWitness= */ false) == replicas.size();
    Transfer transfer = write.placement.transfer();
    if (transfer != null) {
      sendToFirst(List.of(transfer.target()), Peer::isUsable, false, nowNanos);
    }
    if (!reachedAllReplicas) {
      // A replica that is slow or returning can still turn a HINTED write into an OK one.
      while (!write.expectsQuorum(nowNanos)
          && (sendToFirst(replicas, Peer::isUsable, false, nowNanos)
              || sendToFirst(replicas, Peer::isReachable, false, nowNanos))) {}
      isSpareCopyDue =
          sendsSpareCopy
              && copies.countExpectedCopies(nowNanos) == QUORUM_SIZE
              && !write.view.hasOverdueReplica(write.placement);
      write.advance(nowNanos);
    }
  }

  /** Call when {@code holder} has stored a write that no node has refused. */
  void sendSpareCopyIfDue(NodeId holder, long nowNanos) {
    if (isSpareCopyDue && write.placement.isReplica(holder)) {
      isSpareCopyDue = false;

      sendToFirst(write.placement.fallbacks(), Peer::isUsable, true, nowNanos);
    }
  }

  long getHedgeDelayNanos() {
    // With all replicas usable, a late quorum means two slow nodes or a slow coordinator. That is
    // rare, so a brief pause is not worth the weaker HINTED answer. The same holds for two replicas
    // of which neither has answered, and a fallback would store a write that both may refuse.
    return (reachedAllReplicas
                || (write.expectsQuorum(write.startNanos) && !copies.hasDurableCopy()))
            && areAllAttemptsUsable()
        ? Dispatcher.MAX_HEDGE_DELAY_NANOS
        : dispatcher.getHedgeDelayNanos();
  }

  /** Sends what a write without two copies needs now, or expires it if no node remains. */
  void sendMissingCopies(boolean isAwaitingPeerClock, long nowNanos) {
    long hedgeDelayNanos = getHedgeDelayNanos();
    if (!reachedAllReplicas
        && (!write.getOwnCopy().isDelayed() || write.hasPendingAttempt() || isAwaitingPeerClock)
        && isAwaitingFirstReplica(nowNanos)) {
      return;
    }
    while (copies.countExpectedCopies(write.startNanos) < QUORUM_SIZE
        && sendToNextNode(nowNanos)) {}
    if (write.getAgeNanos(nowNanos) >= dispatcher.fallbacks.getResponseTimeoutNanos()) {
      // Needs no hedge budget: it adds no attempt beyond two on responsive nodes.
      while (sendIfPresent(
          dispatcher.fallbacks.findResponsivePeer(write, nowNanos), false, nowNanos)) {}
    }
    if (!write.hasPendingAttempt() && !sendToNextNode(nowNanos)) {
      boolean awaitsOwnCopy = write.getOwnCopy().isDeferred() && copies.hasDurableCopy();
      if (write.attempts.isEmpty()
          || !(awaitsOwnCopy || dispatcher.fallbacks.hasUntriedHolder(write))) {
        write.expire();
      }
    } else if (write.getAgeNanos(nowNanos) >= hedgeDelayNanos
        && copies.countExpectedCopies(nowNanos - hedgeDelayNanos) < QUORUM_SIZE) {
      Peer next = dispatcher.fallbacks.findNextPeer(write);
      if (next != null && dispatcher.tryAcquireHedge()) {
        sendWrite(next, false, nowNanos);
      }
    }
  }

  /** Returns whether a usable node has yet to answer, and asks a skipped replica if none has. */
  boolean awaitUsableReplica(long nowNanos) {
    return write.attempts.stream().anyMatch(each -> each.isPending() && each.peer.isUsable())
        || sendToFirst(write.placement.replicas(), Peer::isUsable, false, nowNanos);
  }

  /**
   * A fallback would store a write that the only usable replica is about to refuse. Once that
   * replica has left any write unanswered for the whole wait, later writes do not repeat it.
   */
  private boolean isAwaitingFirstReplica(long nowNanos) {
    return write.getAgeNanos(nowNanos) < Dispatcher.MAX_HEDGE_DELAY_NANOS
        && copies.countExpectedCopies(write.startNanos) == 1
        && write.attempts.stream()
            .anyMatch(
                it ->
                    it.isPending()
                        && it.peer.isUsable()
                        && write.placement.isReplica(it.peer.getId())
                        && write.getWindow(it.peer).getOldestAgeNanos(nowNanos)
                            < Dispatcher.MAX_HEDGE_DELAY_NANOS);
  }

  private boolean areAllAttemptsUsable() {
    for (int i = 0; i < write.attempts.size(); i++) {
      if (!write.attempts.get(i).peer.isUsable()) {
        return false;
      }
    }
    return true;
  }

  void resendWrite(Attempt attempt, boolean isSpare, long nowNanos) {
    write.attempts.remove(attempt);
    sendToNode(attempt.peer.getId(), isSpare, nowNanos);
  }

  void sendToNode(NodeId node, boolean isSpare, long nowNanos) {
    sendIfPresent(write.findAvailablePeer(node), isSpare, nowNanos);
  }

  private boolean sendToNextNode(long nowNanos) {
    return sendIfPresent(dispatcher.fallbacks.findNextPeer(write), false, nowNanos);
  }

  private boolean sendToFirst(
      List<NodeId> nodes, Predicate<Peer> filter, boolean isSpare, long nowNanos) {
    return sendIfPresent(write.findFirstPeer(nodes, filter), isSpare, nowNanos);
  }

  private boolean sendIfPresent(@Nullable Peer peer, boolean isSpare, long nowNanos) {
    if (peer != null) {
      sendWrite(peer, isSpare, nowNanos);
    }
    return peer != null;
  }

  private void sendWrite(Peer peer, boolean isSpare, long nowNanos) {
    if (!write.getOwnCopy().tryDelayCopy(peer, firstRequestId, nowNanos)
        && write
            .sendDelta(peer, write.delta.getState(), write.latestKey, isSpare, nowNanos)
            .isPending()) {
      copies.addPossibleCopy();
    }
  }
}
