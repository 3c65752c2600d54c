package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.Peer;
import org.jspecify.annotations.Nullable;

/** The coordinator's own copy of one stamp of a write, which can wait for a peer's clock. */
final class OwnCopy {
  private enum State {
    /** The copy is not due, or has been sent. */
    NOT_WAITING,
    /** It is in the {@link OwnCopyQueue}. */
    DELAYED,
    /** This node has refused it, until a peer vouches for its stamp clock. */
    DEFERRED
  }

  private final WriteOperation write;
  private final Dispatcher dispatcher;
  private State state = State.NOT_WAITING;

  /** Stands for a waiting copy among the write's attempts. */
  private @Nullable Attempt attempt;

  /** The stamp clock has been compared with a peer's since the write got its stamp. */
  private boolean isClockCompared;

  OwnCopy(WriteOperation write) {
    this.write = write;
    dispatcher = write.dispatcher;
  }

  boolean isDelayed() {
    return state == State.DELAYED;
  }

  boolean isDeferred() {
    return state == State.DEFERRED;
  }

  /** Returns whether the write still waits for {@link #releaseCopy} with this stamp. */
  boolean isAwaitingRelease() {
    return isDelayed() && write.isActive() && write.getOwnCopy() == this;
  }

  /**
   * Delays the copy for {@code peer} if that is this node, and the {@link OwnCopyQueue} requires
   * it.
   */
  boolean tryDelayCopy(Peer peer, long firstRequestId, long nowNanos) {
    if (isClockCompared
        || !peer.getId().equals(dispatcher.context.selfId())
        || (dispatcher.ownCopies.isEmpty()
            && write.delta.hasWriter()
            && !write.delta.getState().hasExpiringVersion())) {
      return false;
    }

    state = State.DELAYED;
    attempt = write.addAttempt(peer);
    attempt.markDelayed(nowNanos);
    dispatcher.ownCopies.addCopy(this, firstRequestId);
    return true;
  }

  void releaseCopy(long nowNanos) {
    isClockCompared = true;
    if (isDelayed()) {
      sendCopy(nowNanos);
    }
  }

  void recordNotAdmitted(Attempt refusedAttempt) {
    if (refusedAttempt.peer.getId().equals(dispatcher.context.selfId())
        && !dispatcher.context.stamps().hasHeardFromPeer()) {
      state = State.DEFERRED;
      attempt = refusedAttempt;
    }
  }

  /**
   * Returns whether the copy waits for the clock of any usable peer, since no write is answered.
   */
  boolean advanceCopy(long nowNanos) {
    if (isDeferred() && dispatcher.context.stamps().hasHeardFromPeer()) {
      sendCopy(nowNanos);
    } else if (isDeferred()) {
      // The reachable holders may be no clock sources of this node.
      requestClocks();
    }
    if (!isDelayed()) {
      return false;
    }

    if (!write.sender.hasReachedAllReplicas() && write.delta.hasWriter()) {
      // The quorum needs the own copy, which would otherwise wait for the sync of another one.
      // A generated dot does wait, because only the reply to the write shows its reuse.
      for (Attempt other : write.attempts) {
        if (other.isInFlight()) {
          dispatcher.ownCopies.requestClock(other.peer.getId(), dispatcher.allocateRequestId());
        }
      }
    }
    return (!write.hasPendingAttempt()
            || write.getAgeNanos(nowNanos) >= dispatcher.getHedgeDelayNanos())
        && requestClocks();
  }

  /** Asks every node that can store the second copy, so it uses the latest view. */
  private boolean requestClocks() {
    return dispatcher.ownCopies.requestClocks(
        dispatcher.fallbacks.listHolders(write.getLatestView(), write.placement.partitionIndex()),
        dispatcher.allocateRequestId());
  }

  private void sendCopy(long nowNanos) {
    write.attempts.remove(attempt);
    state = State.NOT_WAITING;
    write.sender.sendToNode(dispatcher.context.selfId(), /* isSpare= */ false, nowNanos);
  }
}
