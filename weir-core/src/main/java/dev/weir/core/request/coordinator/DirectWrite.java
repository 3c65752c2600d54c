package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.PriorAttemptOutcome;
import dev.weir.core.request.replica.ReplicaAckIssuer;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Transfer;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.direct.DirectRefusal;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of a direct write. The primary also forwards the copies that the client does not
 * send, once it has stored the write itself; no reply waits for those.
 */
final class DirectWrite extends Operation<Long> {
  private final DirectService service;
  private final Dot dot;
  private final int sizeBytes;
  private final long fallbackHash;
  private boolean isFallback;

  /** Null on a secondary, and after the deadline, so that a stalled disk retains no value. */
  private @Nullable KeyState forwardedDelta;

  DirectWrite(DirectService service, Start<Long> start, KeyState delta, long fallbackHash) {
    super(service.coordinator.dispatcher, start);
    this.service = service;
    dot = delta.versions().get(0).dot();
    sizeBytes = getWriteBytes(delta);
    this.fallbackHash = fallbackHash;
    service.writeAdmission.acquire(sizeBytes);
  }

  void startAsFallback(KeyState delta, boolean isSpare) {
    isFallback = true;
    if ((!isSpare || needsSpareCopy()) && service.replica.getWriteService().acceptsHint(isSpare)) {
      storeDelta(delta, isSpare, this::handleResult);
    } else {
      succeed(ReplicaAck.NONE);
    }
  }

  /** {@code recipientHashes} is empty unless this node is the primary. */
  void startAsReplica(KeyState delta, long[] recipientHashes) {
    if (placement.isOwner(dispatcher.context.selfId())) {
      forwardedDelta = recipientHashes.length > 0 ? delta : null;
      storeDelta(
          delta,
          /* isSpare= */ false,
          result -> {
            if (forwardedDelta != null && result.status() == ApplyResult.Status.DURABLE) {
              forwardCopies(forwardedDelta, recipientHashes, dispatcher.context.loop().getNanos());
            }
            handleResult(result);
          });
    } else {
      succeed(ReplicaAck.NONE);
    }
  }

  private boolean needsSpareCopy() {
    return service.coordinator.sendsSpareCopy && !view.hasOverdueReplica(placement);
  }

  private void storeDelta(KeyState delta, boolean isSpare, Consumer<ApplyResult> callback) {
    dispatcher.registerOperation(this);
    service.replica.getWriteService().applyWrite(placement, key, delta, isSpare, callback);
  }

  private void forwardCopies(KeyState delta, long[] recipientHashes, long nowNanos) {
    setSpareHolder(dispatcher.context.selfId());
    boolean lacksCopy = false;
    List<NodeId> replicas = placement.replicas();
    for (int index = 0; index < replicas.size(); index++) {
      lacksCopy |= !tryReachOwner(replicas.get(index), delta, recipientHashes, nowNanos);
    }
    Transfer transfer = placement.transfer();
    if (transfer != null) {
      tryReachOwner(transfer.target(), delta, recipientHashes, nowNanos);
    }
    if (lacksCopy && fallbackHash == Recipients.NO_FALLBACK && needsSpareCopy()) {
      Peer fallback = findFirstPeer(placement.fallbacks(), Peer::isUsable);
      if (fallback != null) {
        sendDelta(fallback, delta, /* isSpare= */ true, nowNanos);
      }
    }
  }

  /** Returns whether {@code owner} gets the write, from the client or from this node. */
  private boolean tryReachOwner(
      NodeId owner, KeyState delta, long[] recipientHashes, long nowNanos) {
    Member member = view.getMember(owner);
    if (member == null) {
      return false;
    }
    long ownerHash = ReplicaAckIssuer.hashNode(member.descriptor());
    for (long hash : recipientHashes) {
      if (hash == ownerHash) {
        return true;
      }
    }
    Peer peer = findAvailablePeer(owner);
    // A target would otherwise ask the replicas about a write that this one has already stored.
    boolean isSpare = placement.isTransferTarget(owner);
    return peer != null
        && isSelected(peer)
        && sendDelta(peer, delta, isSpare, nowNanos).isPending();
  }

  private void handleResult(ApplyResult result) {
    long nowNanos = dispatcher.context.loop().getNanos();
    if (result.status() == ApplyResult.Status.DURABLE) {
      dispatcher.health.recordDirectWrite(nowNanos - startNanos, nowNanos);
    }
    if (!onTick(nowNanos)) {
      return;
    }
    switch (result.status()) {
      case DURABLE ->
          succeed(
              isFallback
                  ? service.votes.getReceipt(placement.partitionIndex())
                  : service.votes.getWriteVote(placement.partitionIndex(), fallbackHash));
      case SUPERSEDED -> {
        long vote =
            result.hasHigherPosition(dot)
                    && service.replica.assessCopies(key, dot, result) == PriorAttemptOutcome.NONE
                ? service.votes.getVote(placement.partitionIndex())
                : ReplicaAck.NONE;
        var refusal = new DirectRefusal(vote, DeltaFactory.describeSuperseded(dot, result));
        fail(ErrorCode.SUPERSEDED, refusal.toMessage());
      }
      case TOO_MANY_SIBLINGS, TOO_MUCH_METADATA, METADATA_BUDGET_EXCEEDED ->
          succeed(ReplicaAck.NONE);
      case NOT_ADMITTED, FAILED -> expire();
    }
  }

  @Override
  void advance(long nowNanos) {}

  @Override
  void expire() {
    fail(
        ErrorCode.UNAVAILABLE,
        "the write to the disk of node " + dispatcher.context.selfId() + " failed or timed out");
  }

  @Override
  void releaseResources() {
    forwardedDelta = null;
    service.writeAdmission.release(sizeBytes);
  }
}
