package dev.weir.core.request.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.request.quorum.QuorumCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Calls several nodes at once, and waits for a slow or cooled one only if the other replies do not
 * suffice. Thread ownership: the event loop.
 */
final class NodeCalls<Q, R> extends QuorumCalls<R> {
  /** Above the round trip between zones, and below the time until a silent node is cooled. */
  private static final long MIN_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** On a busy cluster, the last replies get this multiple of the time that the others took. */
  private static final int GRACE_FACTOR = 2;

  /**
   * What all calls of one page share.
   *
   * @param suspensionCount that of the stamp clock before the first call
   */
  record Scope(
      NodeContext context, Predicate<NodeId> isUsable, long deadlineNanos, int suspensionCount) {
    /** Returns a scope that also asks the cooled nodes which {@code filter} selects. */
    Scope includeNodes(Predicate<NodeId> filter) {
      return new Scope(context, isUsable.or(filter), deadlineNanos, suspensionCount);
    }

    Scope extendDeadline(long nanos) {
      return new Scope(context, isUsable, deadlineNanos + nanos, suspensionCount);
    }
  }

  private final Scope scope;
  private final RpcMethod<Q, R> method;
  private final Map<NodeId, Q> requests;
  private final Predicate<Map<NodeId, R>> isSufficient;
  private final Set<NodeId> requiredNodes;
  private final Map<NodeId, R> replies = new LinkedHashMap<>();

  /** It always asks {@code requiredNodes}, and gives them a quarter of the remaining time. */
  NodeCalls(
      Scope scope,
      RpcMethod<Q, R> method,
      Map<NodeId, Q> requests,
      Predicate<Map<NodeId, R>> isSufficient,
      Set<NodeId> requiredNodes) {
    super(scope.context().loop());
    this.scope = scope;
    this.method = method;
    this.requests = requests;
    this.isSufficient = isSufficient;
    this.requiredNodes = requiredNodes;
  }

  /** Returns the replies, which are insufficient if too many calls failed. */
  CompletableFuture<Map<NodeId, R>> collectReplies() {
    List<NodeId> preferred = new ArrayList<>();
    List<NodeId> cooled = new ArrayList<>();
    for (NodeId node : requests.keySet()) {
      (scope.isUsable().test(node) || requiredNodes.contains(node) ? preferred : cooled).add(node);
    }
    return callGroups(List.of(preferred, cooled)).thenApply(answered -> replies);
  }

  @Override
  protected CompletableFuture<R> callNode(NodeId node) {
    long timeoutMs = TimeUnit.NANOSECONDS.toMillis(getRemainingNanos());
    return scope
        .context()
        .rpc()
        .call(node, method, Objects.requireNonNull(requests.get(node)), timeoutMs);
  }

  @Override
  protected void acceptReply(NodeId node, R reply) {
    replies.put(node, reply);
  }

  @Override
  protected boolean isSufficient() {
    return isSufficient.test(replies);
  }

  @Override
  protected long getHedgeDelayNanos() {
    return MIN_GRACE_NANOS;
  }

  /** A reply that is left out wastes its work, and its keys are delivered again. */
  @Override
  protected long getGraceNanos(long elapsedNanos, Set<NodeId> pendingNodes) {
    return Math.min(
        Collections.disjoint(pendingNodes, requiredNodes)
            ? Math.max(MIN_GRACE_NANOS - elapsedNanos, GRACE_FACTOR * elapsedNanos)
            : Long.MAX_VALUE,
        getRemainingNanos() / 4);
  }

  private long getRemainingNanos() {
    return Math.max(0, scope.deadlineNanos() - loop.getNanos());
  }
}
