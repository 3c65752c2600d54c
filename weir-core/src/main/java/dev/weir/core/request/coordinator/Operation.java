package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.PeerState;
import dev.weir.core.cluster.health.RequestWindow;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client request in flight: its attempts, its deadline and its quorum.
 *
 * <p>Invariants: a node has at most one attempt, so none counts twice. The callback runs once.
 */
abstract sealed class Operation<T>
    permits WriteOperation, ReadOperation, DirectForwarding, DirectRead {
  /**
   * What all operations have in common at their start.
   *
   * @param needsMargin whether {@code deadlineNanos} is close to the client's own deadline
   */
  record Start<T>(
      Key key,
      ClusterView view,
      long nowNanos,
      long deadlineNanos,
      boolean needsMargin,
      ResultCallback<T> callback) {}

  final Dispatcher dispatcher;
  final Key key;
  final long startNanos;
  final List<Attempt> attempts = new ArrayList<>(4);
  ClusterView view;
  Placement placement;
  private final long deadlineNanos;
  private final boolean needsMargin;
  private @Nullable ResultCallback<T> callback;

  Operation(Dispatcher dispatcher, Start<T> start) {
    this.dispatcher = dispatcher;
    key = start.key();
    view = start.view();
    placement = view.getPlacement(view.getPartitionIndex(key.getSlot()));
    startNanos = start.nowNanos();
    deadlineNanos = start.deadlineNanos();
    needsMargin = start.needsMargin();
    callback = start.callback();
  }

  /** Finishes the operation if it can, and otherwise sends what it still needs. */
  abstract void advance(long nowNanos);

  /** Finishes the operation, because its deadline has passed. */
  abstract void expire();

  /** Drops what only an unfinished operation needs; a slow peer's window may keep this object. */
  abstract void releaseResources();

  RequestWindow getWindow(Peer peer) {
    return peer.getWindow();
  }

  /** Calls {@link ResultCallback#onStalled}, which may start other operations. */
  final void notifyStalled() {
    Objects.requireNonNull(callback).onStalled();
  }

  final boolean isActive() {
    return callback != null;
  }

  final boolean isOverdue(long nowNanos) {
    return needsMargin
        ? dispatcher.margin.isExpired(deadlineNanos, nowNanos)
        : nowNanos - deadlineNanos >= 0;
  }

  final void advanceIfActive(long nowNanos) {
    if (isActive()) {
      advance(nowNanos);
    }
  }

  /** Returns whether the operation is still unfinished. */
  final boolean onTick(long nowNanos) {
    advanceIfActive(nowNanos);
    if (isActive() && isOverdue(nowNanos)) {
      expire();
    }
    return isActive();
  }

  final void succeed(T result) {
    takeCallback().onSuccess(result);
  }

  final void fail(ErrorCode code, String message) {
    takeCallback().onFailure(code, message);
  }

  final void refuse(ErrorCode code, RefusalCause cause, String message) {
    takeCallback().onRefusal(code, cause, message);
  }

  /** A read changes no replicated state, so a bug in it need not stop the node. */
  final void failWithInternalError(String step, RuntimeException cause) {
    dispatcher.context.loop().reportRequestFailure(step, cause);
    if (isActive()) {
      fail(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);
    }
  }

  private ResultCallback<T> takeCallback() {
    ResultCallback<T> taken = callback;
    if (taken == null) {
      throw new IllegalStateException("the operation is already finished");
    }
    callback = null;
    releaseResources();
    return taken;
  }

  /** Returns the peer for {@code node} if it has no attempt yet and can take one, else null. */
  final @Nullable Peer findAvailablePeer(NodeId node) {
    for (int i = 0; i < attempts.size(); i++) {
      if (attempts.get(i).peer.getId().equals(node)) {
        return null;
      }
    }
    if (view.isBanned(node)) {
      return null;
    }
    Peer peer = dispatcher.health.getPeer(node);
    return getWindow(peer).isFull() ? null : peer;
  }

  final @Nullable Peer findFirstPeer(List<NodeId> nodes, Predicate<Peer> filter) {
    for (int i = 0; i < nodes.size(); i++) {
      Peer peer = findAvailablePeer(nodes.get(i));
      if (peer != null && filter.test(peer)) {
        return peer;
      }
    }
    return null;
  }

  /** A returning peer gets a rising share of the writes. */
  final boolean isSelected(Peer peer) {
    return peer.getState() == PeerState.HEALTHY
        || dispatcher.context.loop().getRandom().nextDouble() < peer.getWriteShare(startNanos);
  }

  final int getWriteBytes(KeyState delta) {
    return (int) delta.getValueBytes() + key.getBytes().length;
  }

  final Attempt sendDelta(
      Peer peer, KeyState delta, @Nullable Key latestKey, boolean isSpare, long nowNanos) {
    Attempt attempt = addAttempt(peer);
    var write =
        new ReplicaProtocol.Write(
            attempt.requestId,
            placement.partitionIndex(),
            key,
            latestKey,
            delta,
            isSpare,
            placement.formerHolders().viewEpoch());
    dispatcher.sendAttempt(attempt, ReplicaProtocol.WRITE, write, getWriteBytes(delta), nowNanos);
    return attempt;
  }

  final Attempt addAttempt(Peer peer) {
    var attempt = new Attempt(dispatcher.allocateRequestId(), peer, this);
    attempts.add(attempt);
    return attempt;
  }

  /** Returns whether {@code replyEpoch} is this operation's, and starts a view exchange if not. */
  final boolean checkEpoch(Attempt attempt, long replyEpoch) {
    if (replyEpoch == placement.epoch()) {
      return true;
    }
    dispatcher.topology.onEpochMismatch(attempt.peer.getId());
    return false;
  }

  /** Returns whether {@code attempt} went to a replica or the transfer target, not a fallback. */
  final boolean isOwner(Attempt attempt) {
    NodeId node = attempt.peer.getId();
    return placement.isOwner(node);
  }

  private boolean hasQuorum(boolean includesPending, long pendingSinceNanos) {
    int ownerMask = 0;
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      if (attempt.result == Attempt.Result.COUNTED
          || (includesPending
              && attempt.isPending()
              && attempt.getSentNanos() - pendingSinceNanos >= 0)) {
        ownerMask |= placement.getOwnerBit(attempt.peer.getId());
      }
    }
    return placement.isQuorum(ownerMask);
  }

  final boolean hasQuorum() {
    return hasQuorum(false, 0);
  }

  /** Returns whether a quorum forms if the attempts sent since {@code sinceNanos} succeed. */
  final boolean expectsQuorum(long sinceNanos) {
    return hasQuorum(true, sinceNanos);
  }

  final boolean hasPendingAttempt() {
    for (int i = 0; i < attempts.size(); i++) {
      if (attempts.get(i).isInFlight()) {
        return true;
      }
    }
    return false;
  }

  /** A replica whose peers are silent neither catches up nor renews its lease. */
  final boolean isQuorumReachable(long nowNanos) {
    return hasQuorumWithout(peer -> peer.isSilent(nowNanos));
  }

  final boolean hasQuorumWithout(Predicate<Peer> isExcluded) {
    return placement.isQuorum(
        placement.listQuorumMembers().stream()
            .filter(owner -> !isExcluded.test(dispatcher.health.getPeer(owner)))
            .mapToInt(placement::getOwnerBit)
            .sum());
  }
}
