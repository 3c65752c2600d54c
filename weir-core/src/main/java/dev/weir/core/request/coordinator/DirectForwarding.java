package dev.weir.core.request.coordinator;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaAckIssuer;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Transfer;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.direct.Recipients;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a direct write that its client does not send. The primary forwards them once it has
 * stored the write itself, and no reply waits for them.
 */
final class DirectForwarding extends Operation<Void> {
  private static final ResultCallback<Void> NO_CALLBACK =
      new ResultCallback<>() {
        @Override
        public void onSuccess(Void result) {}

        @Override
        public void onFailure(ErrorCode code, String message) {}
      };

  private final @Nullable Key latestKey;

  DirectForwarding(Dispatcher dispatcher, WriteRequest request, ClusterView view, long nowNanos) {
    super(
        dispatcher,
        new Start<>(
            request.key(), view, nowNanos, nowNanos, /* needsMargin= */ false, NO_CALLBACK));
    latestKey = request.latestKey();
  }

  void sendCopies(KeyState delta, Recipients recipients, boolean needsSpareCopy) {

    boolean lacksCopy = false;
    List<NodeId> replicas = placement.replicas();
    for (int index = 0; index < replicas.size(); index++) {
      lacksCopy |= !tryReachOwner(replicas.get(index), delta, recipients);
    }
    Transfer transfer = placement.transfer();
    if (transfer != null) {
      tryReachOwner(transfer.target(), delta, recipients);
    }
    if (lacksCopy && recipients.fallbackHash() == Recipients.NO_FALLBACK && needsSpareCopy) {
      Peer fallback = findFirstPeer(placement.fallbacks(), Peer::isUsable);
      if (fallback != null) {
        sendDelta(fallback, delta, latestKey, /* isSpare= */ true, startNanos);
      }
    }
  }

  /** Returns whether {@code owner} gets the write, from the client or from this node. */
  private boolean tryReachOwner(NodeId owner, KeyState delta, Recipients recipients) {
    Member member = view.getMember(owner);
    if (member == null) {
      return false;
    }
    if (containsHash(recipients.replicaHashes(), ReplicaAckIssuer.hashNode(member.descriptor()))) {
      return true;
    }
    Peer peer = findAvailablePeer(owner);
    boolean isSpare = placement.isTransferTarget(owner);
    return peer != null
        && isSelected(peer)
        && sendDelta(peer, delta, latestKey, isSpare, startNanos).isPending();
  }

  static boolean containsHash(long[] hashes, long expectedHash) {
    for (long hash : hashes) {
      if (hash == expectedHash) {
        return true;
      }
    }
    return false;
  }

  @Override
  void advance(long nowNanos) {}

  @Override
  void expire() {}

  @Override
  void releaseResources() {}
}
