package dev.weir.core.request.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.runtime.Futures;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks a key's owners whether the writes in an unsigned context exist. An earlier release or secret
 * may have issued that context, but a client may also have built it to cover future writes.
 *
 * <p>Thread ownership: the event loop.
 */
final class ContextVerification {
  private final NodeContext context;
  private final WriteOperation operation;
  private final VersionVector claimed;
  private final boolean lacksBounds;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private VersionVector known = VersionVector.EMPTY;
  private int pendingCount;
  private boolean hasMissingReply;

  ContextVerification(WriteOperation operation, ContextToken.Decoded token) {
    this.operation = operation;
    claimed = token.context();
    lacksBounds = token.lacksBounds();
    context = operation.dispatcher.context;
  }

  /** Completes when the write has its verified context, or has failed. */
  CompletableFuture<Void> askOwners() {
    List<NodeId> owners = operation.placement.listQuorumMembers();
    pendingCount = owners.size();
    for (NodeId owner : owners) {
      Futures.detachFuture(
          context.loop(),
          Futures.toOptional(context.loop(), readVector(owner)).thenAccept(this::handleReply));
    }
    return completion;
  }

  private CompletableFuture<VersionVector> readVector(NodeId owner) {
    long timeoutMs = context.settings().get(Coordinator.TIMEOUT_MS) / 4;
    return context
        .rpc()
        .call(owner, ReplicaProtocol.READ_METADATA, operation.key, timeoutMs)
        .thenApply(KeyState::vector);
  }

  /**
   * An entry without its true bound could cover a sequence that restarted after it. It is dropped
   * once all owners have answered without it.
   */
  private @Nullable VersionVector verifyContext() {
    VersionVector bounded = lacksBounds ? claimed.adoptEntries(known) : claimed;
    return bounded.countEntries() < claimed.countEntries() && (pendingCount > 0 || hasMissingReply)
        ? null
        : bounded.verifyAgainst(known, context.stamps().getState().horizonFloorMs());
  }

  private void handleReply(Optional<VersionVector> reply) {
    pendingCount--;
    hasMissingReply |= reply.isEmpty();
    if (completion.isDone()) {
      return;
    }
    if (operation.isActive()) {
      known = known.merge(reply.orElse(VersionVector.EMPTY));
      VersionVector verified = verifyContext();
      if (verified != null) {
        operation.delta.setVerifiedContext(verified);
      } else if (pendingCount > 0) {
        return;
      } else if (hasMissingReply) {
        operation.fail(
            ErrorCode.OVERLOADED,
            "the context comes from an earlier release or peer secret, and the replicas "
                + operation.placement.replicas()
                + " did not confirm it; read the key again, or retry later");
      } else {
        operation.fail(
            ErrorCode.BADCONTEXT,
            "the context covers writes that no replica knows; read the key again");
      }
    }
    completion.complete(null);
  }
}
