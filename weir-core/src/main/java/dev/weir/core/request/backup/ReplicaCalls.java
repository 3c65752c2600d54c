package dev.weir.core.request.backup;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Calls replicas until a {@link Quorum} has answered, and remembers which of them are
 * <em>overdue</em>: a node whose disk reads block still passes every health check.
 *
 * <p>Thread ownership: the event loop.
 */
final class ReplicaCalls {
  private static final long MIN_OVERDUE_MS = 1_000;

  /** When the scheduler slows all replicas down, further calls would only add to their queues. */
  private static final int OVERDUE_LATENCY_FACTOR = 3;

  private final EventLoop loop;
  private final Map<NodeId, Integer> overdueCallCounts = new HashMap<>();
  private double meanLatencyMs;

  ReplicaCalls(EventLoop loop) {
    this.loop = loop;
  }

  boolean isOverdue(NodeId node) {
    return overdueCallCounts.containsKey(node);
  }

  /**
   * Calls one group after another. The next starts, or the result completes, when no call is left
   * that is not overdue. Each {@code call} records its own success in {@code quorum}.
   */
  CompletableFuture<Void> callUntilQuorum(
      List<List<NodeId>> groups, Quorum quorum, Function<NodeId, CompletableFuture<Void>> call) {
    return callGroups(groups, quorum, call).thenRun(quorum::requireReached);
  }

  /** As {@link #callUntilQuorum}, but it also succeeds if all calls end without a quorum. */
  CompletableFuture<Void> callGroups(
      List<List<NodeId>> groups, Quorum quorum, Function<NodeId, CompletableFuture<Void>> call) {
    var run = new Run(groups.iterator(), quorum, call);
    run.advanceRun();
    return run.finished;
  }

  private final class Run {
    final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final Iterator<List<NodeId>> groups;
    private final Quorum quorum;
    private final Function<NodeId, CompletableFuture<Void>> call;
    private final Set<NodeId> awaitedNodes = new HashSet<>();
    private int runningCount;

    Run(
        Iterator<List<NodeId>> groups,
        Quorum quorum,
        Function<NodeId, CompletableFuture<Void>> call) {
      this.groups = groups;
      this.quorum = quorum;
      this.call = call;
    }

    void advanceRun() {
      while (awaitedNodes.isEmpty() && !quorum.isReached() && groups.hasNext()) {
        List<NodeId> group = groups.next();
        awaitedNodes.addAll(group);
        runningCount += group.size();
        group.forEach(this::callNode);
      }
      if (quorum.isReached()
          ? awaitedNodes.stream().allMatch(ReplicaCalls.this::isOverdue)
          : runningCount == 0) {
        finished.complete(null);
      }
    }

    private void callNode(NodeId node) {
      long startNanos = loop.getNanos();
      Cancellable timer =
          loop.scheduleMillis(
              Math.max(MIN_OVERDUE_MS, (long) (OVERDUE_LATENCY_FACTOR * meanLatencyMs)),
              () -> {
                overdueCallCounts.merge(node, 1, Integer::sum);
                awaitedNodes.remove(node);
                advanceRun();
              });
      Futures.detachFuture(
          loop,
          Futures.startAction(() -> call.apply(node))
              .handleAsync(
                  (result, failure) -> {
                    timer.cancel();
                    runningCount--;
                    if (!awaitedNodes.remove(node)) {
                      overdueCallCounts.computeIfPresent(
                          node, (id, count) -> count == 1 ? null : count - 1);
                    }
                    if (failure == null) {
                      meanLatencyMs += ((loop.getNanos() - startNanos) / 1e6 - meanLatencyMs) / 8;
                    } else {
                      quorum.recordFailure(loop.reportIfUnexpected("backup request", failure));
                    }
                    advanceRun();
                    return null;
                  },
                  loop));
    }
  }
}
