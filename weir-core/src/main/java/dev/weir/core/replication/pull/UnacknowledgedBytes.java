package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Limits and measures the bytes that this node has requested from each source and not yet made
 * durable, over all of that source's windows. The windows' limits add up to {@link #MAX_BYTES}, so
 * a request waits here only if a window has admitted a key above its own limit.
 *
 * <p>Thread ownership: the event loop.
 */
public final class UnacknowledgedBytes {
  static final long MAX_BYTES = 8 << 20;

  private record Waiter(long costBytes, CompletableFuture<Void> admission) {}

  private static final class Source {
    final Queue<Waiter> waiters = new ArrayDeque<>();
    long reservedBytes;
    long inFlightBytes;

    void admitWaiters() {
      while (!waiters.isEmpty() && reservedBytes + waiters.element().costBytes() <= MAX_BYTES) {
        Waiter waiter = waiters.remove();
        reservedBytes += waiter.costBytes();
        waiter.admission().complete(null);
      }
    }
  }

  private final Map<NodeId, Source> sources = new HashMap<>();
  private long peakBytes;

  /**
   * Runs {@code request} when {@code costBytes} fit, and counts them until it completes. One above
   * {@link #MAX_BYTES} can never fit, so it neither waits nor delays others.
   */
  <T> CompletableFuture<T> runRequest(
      NodeId sourceId, long costBytes, Supplier<CompletableFuture<T>> request) {
    Source source = sources.computeIfAbsent(sourceId, id -> new Source());
    if (costBytes > MAX_BYTES) {
      return trackRequest(source, costBytes, request);
    }
    var waiter = new Waiter(costBytes, new CompletableFuture<>());
    source.waiters.add(waiter);
    source.admitWaiters();
    return waiter
        .admission()
        .thenCompose(admitted -> trackRequest(source, costBytes, request))
        .whenComplete(
            (result, failure) -> {
              source.reservedBytes -= costBytes;
              source.admitWaiters();
            });
  }

  private <T> CompletableFuture<T> trackRequest(
      Source source, long costBytes, Supplier<CompletableFuture<T>> request) {
    source.inFlightBytes += costBytes;
    peakBytes = Math.max(peakBytes, source.inFlightBytes);
    return Futures.startAction(request)
        .whenComplete((result, failure) -> source.inFlightBytes -= costBytes);
  }

  /** Returns the highest total of any one source since the process started. */
  public long getPeakBytes() {
    return peakBytes;
  }
}
