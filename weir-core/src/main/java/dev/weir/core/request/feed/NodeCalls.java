package dev.weir.core.request.feed;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Calls several nodes at once, and waits for a slow or cooled one only if the other replies do not
 * suffice. Thread ownership: the event loop.
 */
final class NodeCalls<Q, R> {
  /** Above the round trip between zones, and below the time until a silent node is cooled. */
  private static final long MIN_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** On a busy cluster, the last replies get this multiple of the time that the others took. */
  private static final int GRACE_FACTOR = 2;

  private static final int MAX_DESCRIBED_FAILURE_COUNT = 3;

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
  private final EventLoop loop;
  private final RpcMethod<Q, R> method;
  private final Map<NodeId, Q> unsentRequests;
  private final Predicate<Map<NodeId, R>> isSufficient;
  private final Set<NodeId> pendingRequiredNodes;
  private final Map<NodeId, R> replies = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<Map<NodeId, R>> result = new CompletableFuture<>();
  private int pendingCount;
  private Cancellable timer = () -> {};
  private long startNanos;
  private boolean isHedgeDue;
  private boolean hasSufficientReplies;

  /** It always asks {@code requiredNodes}, and gives them a quarter of the remaining time. */
  NodeCalls(
      Scope scope,
      RpcMethod<Q, R> method,
      Map<NodeId, Q> requests,
      Predicate<Map<NodeId, R>> isSufficient,
      Set<NodeId> requiredNodes) {
    this.scope = scope;
    this.loop = scope.context().loop();
    this.method = method;
    this.unsentRequests = new LinkedHashMap<>(requests);
    this.isSufficient = isSufficient;
    this.pendingRequiredNodes = new HashSet<>(requiredNodes);
    pendingRequiredNodes.retainAll(requests.keySet());
  }

  /** Returns the replies, which are insufficient if too many calls failed. */
  CompletableFuture<Map<NodeId, R>> collectReplies() {
    startNanos = loop.getNanos();
    timer =
        loop.schedule(
            MIN_GRACE_NANOS,
            () -> {
              isHedgeDue = true;
              checkProgress();
            });
    sendRequests(scope.isUsable().or(pendingRequiredNodes::contains));
    checkProgress();
    return result.whenComplete((unused, failure) -> timer.cancel());
  }

  List<String> describeFailures() {
    return failures.subList(0, Math.min(failures.size(), MAX_DESCRIBED_FAILURE_COUNT));
  }

  private void sendRequests(Predicate<NodeId> isSelected) {
    NodeContext context = scope.context();
    long timeoutMs =
        TimeUnit.NANOSECONDS.toMillis(
            Math.max(0, scope.deadlineNanos() - context.loop().getNanos()));
    for (NodeId node : unsentRequests.keySet().stream().filter(isSelected).toList()) {
      pendingCount++;
      CompletableFuture<R> call =
          context.rpc().call(node, method, unsentRequests.remove(node), timeoutMs);
      // A call to a stalled node would otherwise retain the other replies until its timeout.
      result.whenComplete((unused, failure) -> call.cancel(false));
      call.handle(
              (reply, failure) -> {
                if (!result.isDone()) {
                  pendingCount--;
                  if (pendingRequiredNodes.remove(node)) {
                    hasSufficientReplies = false; // Restarts the grace period.
                  }
                  if (failure == null) {
                    replies.put(node, reply);
                  } else {
                    failures.add(OperationException.unwrap(failure).getMessage());
                  }
                  checkProgress();
                }
                return true;
              })
          .exceptionally(result::completeExceptionally);
    }
  }

  private void checkProgress() {
    long elapsedNanos = loop.getNanos() - startNanos;
    if (pendingCount == 0 && (unsentRequests.isEmpty() || isSufficient.test(replies))) {
      result.complete(replies);
    } else if (!hasSufficientReplies && isSufficient.test(replies)) {
      hasSufficientReplies = true;
      timer.cancel();
      // A reply that is left out wastes its work, and its keys are delivered again.
      long graceNanos =
          Math.min(
              pendingRequiredNodes.isEmpty()
                  ? Math.max(MIN_GRACE_NANOS - elapsedNanos, GRACE_FACTOR * elapsedNanos)
                  : Long.MAX_VALUE,
              Math.max(0, scope.deadlineNanos() - loop.getNanos()) / 4);
      timer = loop.schedule(graceNanos, () -> result.complete(replies));
    } else if (!hasSufficientReplies && (pendingCount == 0 || isHedgeDue)) {
      sendRequests(node -> true);
    }
  }
}
