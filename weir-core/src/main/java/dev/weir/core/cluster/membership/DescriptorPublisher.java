package dev.weir.core.cluster.membership;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the address, host and zone of a member that has restarted with other ones.
 *
 * <p>A moved directory looks like a copy whose original still runs. A node refuses connections from
 * an unrecorded address while it is connected to the recorded one, so the process requests the move
 * only when all its replication peers answer it. Quorums do not depend on that check, because a
 * move raises the placement epochs. It keeps a copy from displacing a working original.
 *
 * <p>Raised epochs cannot fence two originals that still reach each other. So a peer counts only at
 * the address at which this directory knew it as a member, and all other moves need an operator.
 */
final class DescriptorPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorPublisher.class);
  private static final long CHECK_INTERVAL_MS = 1_000;
  private static final long CALL_TIMEOUT_MS = 1_000;

  private final NodeContext context;
  private final Membership membership;
  private final CommandClient client;

  private final DirectoryMembership directory;
  private @Nullable String lastFailure;

  DescriptorPublisher(NodeContext context, Membership membership, CommandClient client) {
    this.context = context;
    this.membership = membership;
    this.client = client;

    this.directory = membership.getDirectory();
  }

  void start() {
    Futures.handleOutcome(
        context.loop(),
        publishIfChanged(),
        unused -> finishAttempt(null),
        failure -> finishAttempt(failure.getMessage()));
  }

  private void finishAttempt(@Nullable String failure) {
    if (failure != null && !failure.equals(lastFailure)) {
      LOGGER.warn("cannot record this node's new address, host or zone: {}", failure);
    }
    lastFailure = failure;
    context.loop().scheduleMillis(CHECK_INTERVAL_MS, this::start);
  }

  private CompletableFuture<?> publishIfChanged() {
    ClusterView view = membership.getView();
    if (view == null || view.isBanned(context.selfId())) {
      return CompletableFuture.completedFuture(null);
    }
    Member member = view.getMember(context.selfId());
    if (member == null || member.descriptor().equals(context.self())) {
      return CompletableFuture.completedFuture(null);
    }
    var command = new MetadataCommand.UpdateNode(context.self(), false);
    if (!view.hasAddressConflict(context.self())) {
      return client.sendCommand(command);
    }
    if (membership.getViewStore().isAppointed) {
      return client.sendCommand(
          new MetadataCommand.ReplaceNode(context.selfId(), context.self(), true, false));
    }
    if (directory.isReplaced(view)) {
      return CompletableFuture.failedFuture(
          new OperationException(
              "an operator has replaced this directory; stop this process, or reverse that with `weir node replace "
                  + context.selfId()
                  + "`"));
    }
    return announceToPeers(view).thenCompose(unused -> client.sendCommand(command));
  }

  /** Fails unless all peers answer, and none of them has moved too. */
  private CompletableFuture<Void> announceToPeers(ClusterView view) {
    List<NodeId> peers = view.getPeers(context.selfId());

    return context
        .rpc()
        .callAll(peers, Discovery.ANNOUNCE, context.self(), CALL_TIMEOUT_MS)
        .thenAccept(
            replies -> {
              var missingPeers =
                  peers.stream()
                      .filter(peer -> !replies.containsKey(peer) || hasMoved(view, peer))
                      .toList();
              if (!missingPeers.isEmpty()) {
                throw new OperationException(
                    ("nodes %1$s are down, have moved too, or are connected to another process named %2$s;"
                            + " if no other such process runs, run `weir node replace %2$s`")
                        .formatted(missingPeers, context.selfId()));
              }
            });
  }

  private boolean hasMoved(ClusterView view, NodeId peer) {
    return membership.isUnrecorded(peer) || directory.hasPeerMoved(view, peer);
  }
}
