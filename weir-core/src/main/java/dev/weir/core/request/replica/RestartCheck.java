package dev.weir.core.request.replica;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol.SequenceReply;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Lets an owner that is being filled ask the replicas whether a write restarts its sequence before
 * the watermark has passed the higher one. If the owner stored it, the write would get {@code
 * HINTED} before it is safe. A write without an answer is stored.
 *
 * <p>Thread ownership: the event loop.
 */
final class RestartCheck {
  private static final long TIMEOUT_MS = 50;

  private final NodeContext context;
  private final Predicate<NodeId> isUsable;
  private final long graceMs;

  RestartCheck(NodeContext context, Predicate<NodeId> isUsable) {
    this.context = context;
    this.isUsable = isUsable;
    this.graceMs = context.settings().get(ClusterMonotonicClock.GRACE);
  }

  /** A marker whose bound is below the horizon of {@code version} is a grace period older still. */
  boolean mayLackMarker(Version version, long completeTimeMs) {
    return version.dot().actor().isWriter() && completeTimeMs < version.horizonMs() - graceMs;
  }

  CompletableFuture<Optional<ApplyResult>> findRefusal(
      Placement placement, Key key, Version version) {
    List<NodeId> peers =
        placement.replicas().stream()
            .filter(node -> !node.equals(context.selfId()) && isUsable.test(node))
            .toList();
    var write = new KeyEntry(key, KeyState.ofWrite(version, VersionVector.EMPTY));
    return context
        .rpc()
        .callAll(peers, ReplicaProtocol.CHECK_RESTART, write, TIMEOUT_MS)
        .thenApply(
            replies ->
                replies.values().stream()
                    .map(SequenceReply::refusal)
                    .filter(Objects::nonNull)
                    .findFirst());
  }
}
