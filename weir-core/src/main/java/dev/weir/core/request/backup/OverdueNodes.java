package dev.weir.core.request.backup;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The nodes with a call that takes far longer than the others. A node whose disk reads block still
 * passes every health check. Thread ownership: the event loop.
 */
final class OverdueNodes {
  private static final long MIN_OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** When the scheduler slows all replicas down, further calls would only add to their queues. */
  private static final int OVERDUE_LATENCY_FACTOR = 3;

  private record Call(NodeId node, long overdueNanos) {}

  private final EventLoop loop;
  private final List<Call> pendingCalls = new ArrayList<>();
  private long meanLatencyNanos;

  OverdueNodes(EventLoop loop) {
    this.loop = loop;
  }

  boolean isOverdue(NodeId node) {
    long nowNanos = loop.getNanos();
    return pendingCalls.stream()
        .anyMatch(it -> it.node.equals(node) && nowNanos - it.overdueNanos >= 0);
  }

  /** Returns the duration after which a call is overdue. */
  long getThresholdNanos() {
    return Math.max(MIN_OVERDUE_NANOS, OVERDUE_LATENCY_FACTOR * meanLatencyNanos);
  }

  /** Tracks {@code reply} until it completes, also if the result is cancelled. */
  <R> CompletableFuture<R> trackCall(NodeId node, CompletableFuture<R> reply) {
    long startNanos = loop.getNanos();
    var call = new Call(node, startNanos + getThresholdNanos());
    pendingCalls.add(call);
    return reply
        .whenComplete(
            (result, failure) -> {
              pendingCalls.remove(call);
              if (failure == null) {
                meanLatencyNanos += (loop.getNanos() - startNanos - meanLatencyNanos) / 8;
              }
            })
        .copy();
  }
}
