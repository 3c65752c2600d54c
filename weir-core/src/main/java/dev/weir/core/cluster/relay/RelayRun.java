package dev.weir.core.cluster.relay;

import dev.weir.core.cluster.relay.RelayProtocol.Outcome;
import dev.weir.core.cluster.relay.RelayProtocol.Request;
import dev.weir.core.cluster.relay.RelayTree.Branch;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Collects the outcomes of one query from this node and its descendants. It bypasses a child that
 * is late or fails by calling that child's children. It ends when every node has an outcome, or at
 * the timeout with the outcomes that it has.
 *
 * <p>Thread ownership: the event loop.
 */
final class RelayRun {
  private static final long PING_TIMEOUT_MS = 1_500;
  private static final long BYPASS_DELAY_MS = 300;

  /** Bounds the connections of a node that reaches nobody. */
  private static final int MAX_CALLED_NODE_COUNT = 128;

  /** A child's timeout is shorter by this fraction, so that its partial result arrives. */
  private static final int TIMEOUT_MARGIN_DIVISOR = 16;

  private final NodeContext context;
  private final EventLoop loop;
  private final Request request;
  private final Predicate<NodeId> hasAddress;
  private final long deadlineNanos;
  private final Map<NodeId, Outcome> outcomes = new TreeMap<>();
  private final Set<NodeId> pendingNodes = new HashSet<>();
  private final Set<NodeId> calledNodes = new HashSet<>();
  private final CompletableFuture<List<Outcome>> result = new CompletableFuture<>();

  RelayRun(NodeContext context, Request request, Predicate<NodeId> hasAddress) {
    this.context = context;
    this.loop = context.loop();
    this.request = request;
    this.hasAddress = hasAddress;
    this.deadlineNanos = loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(request.timeoutMs());
  }

  CompletableFuture<List<Outcome>> collectOutcomes(CompletableFuture<byte[]> localResult) {
    NodeId self = context.selfId();
    pendingNodes.add(self);
    Cancellable timeout = loop.scheduleMillis(request.timeoutMs(), this::finishRun);
    for (Branch branch : request.descendants().listBranches()) {
      // The parent calls the children that this node's view lacks.
      if (hasAddress.test(branch.node())) {
        pendingNodes.add(branch.node());
        branch.descendants().hops().forEach(hop -> pendingNodes.add(hop.node()));
        callBranch(branch);
      }
    }
    Futures.handleOutcome(
        loop,
        localResult,
        bytes -> recordOutcomes(List.of(new Outcome(self, bytes))),
        failure -> recordOutcomes(List.of(new Outcome(self, null))));
    return result.whenComplete((collected, failure) -> timeout.cancel());
  }

  private void callBranch(Branch branch) {
    NodeId child = branch.node();
    long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - loop.getNanos());
    if (result.isDone()
        || remainingMs <= 0
        || calledNodes.size() >= MAX_CALLED_NODE_COUNT
        || !calledNodes.add(child)) {
      return;
    }
    Runnable recordFailure =
        () -> {
          recordOutcomes(List.of(new Outcome(child, null)));
          bypassChild(branch);
        };
    Cancellable bypass = loop.scheduleMillis(BYPASS_DELAY_MS, () -> bypassChild(branch));
    Futures.handleOutcome(
        loop,
        context.rpc().call(child, RelayProtocol.PING, true, PING_TIMEOUT_MS),
        unused -> bypass.cancel(),
        failure -> recordFailure.run());
    long childTimeoutMs = remainingMs - remainingMs / TIMEOUT_MARGIN_DIVISOR;
    var childRequest = new Request(request.query(), childTimeoutMs, branch.descendants());
    Futures.handleOutcome(
        loop,
        context.rpc().call(child, RelayProtocol.RELAY, childRequest, remainingMs + 1),
        received -> {
          recordOutcomes(received);
          bypassChild(branch);
        },
        failure -> recordFailure.run());
  }

  private void bypassChild(Branch branch) {
    for (Branch grandchild : branch.descendants().listBranches()) {
      if (pendingNodes.contains(grandchild.node())) {
        callBranch(grandchild);
      }
    }
  }

  private void recordOutcomes(List<Outcome> received) {
    for (Outcome outcome : received) {
      outcomes.merge(outcome.node(), outcome, (old, next) -> old.result() == null ? next : old);
      pendingNodes.remove(outcome.node());
    }
    if (pendingNodes.isEmpty()) {
      finishRun();
    }
  }

  private void finishRun() {
    result.complete(List.copyOf(outcomes.values()));
  }
}
