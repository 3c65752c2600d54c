package dev.weir.core.replication.pull;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Limits the bytes that this node has requested from one source and not yet made durable.
 *
 * <p>The limit halves when a request is slow, so a slow disk on either side receives little, and
 * queues stay well below the request timeout. It also shrinks while the local store is behind, so
 * that the windows of many sources do not all wait on the heap. One request is always admitted,
 * whatever its size, because a value cannot be split.
 *
 * <p>A request is slow relative to the round trip at the least limit. On a host that lacks CPU
 * time, that round trip is long whatever it carries, and a small limit would only stop the repair.
 *
 * <p>Thread ownership: the event loop.
 */
final class SourceWindow {
  private static final long MIN_LIMIT_BYTES = 64 << 10;
  private static final long MAX_BATCH_BYTES = 320 << 10;
  private static final long MIN_SLOW_REQUEST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A request also waits for the local store, and delays on a busy host vary widely. */
  private static final int SLOW_ROUND_TRIP_FACTOR = 4;

  private static final long MAX_SLOW_REQUEST_NANOS =
      TimeUnit.MILLISECONDS.toNanos(PullProtocol.TIMEOUT_MS) / 3;
  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;

  /** A request gets time for its bytes at 1 Mbit/s. */
  private static final long MIN_BYTES_PER_MS = 125;

  private record Waiter(long costBytes, CompletableFuture<Void> admission) {}

  private final EventLoop loop;
  private final long maxLimitBytes;
  private final BooleanSupplier isStoreBehind;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long limitBytes = MAX_BATCH_BYTES;
  private long inFlightBytes;
  private long baseRoundTripNanos;

  /** {@code isStoreBehind} tells whether received data waits for the local store. */
  SourceWindow(EventLoop loop, long maxLimitBytes, BooleanSupplier isStoreBehind) {
    this.maxLimitBytes = maxLimitBytes;
    this.isStoreBehind = isStoreBehind;
    this.loop = loop;
  }

  static long computeTimeoutMs(long costBytes) {
    return PullProtocol.TIMEOUT_MS + costBytes / MIN_BYTES_PER_MS;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getBatchBytes() {
    return Math.min(MAX_BATCH_BYTES, limitBytes);
  }

  /** Runs {@code request} when {@code costBytes} fit, and holds them until it completes. */
  <T> CompletableFuture<T> runRequest(long costBytes, Supplier<CompletableFuture<T>> request) {
    var waiter = new Waiter(costBytes, new CompletableFuture<>());
    CompletableFuture<T> result =
        waiter
            .admission()
            .thenCompose(
                admitted -> {
                  long startNanos = loop.getNanos();
                  return Futures.startAction(request)
                      .whenComplete((value, failure) -> releaseBytes(costBytes, startNanos));
                });
    waiters.add(waiter);
    admitWaiters();
    return result;
  }

  /** Runs the part of a request that waits for the source, and measures it. */
  <T> CompletableFuture<T> measureRoundTrip(Supplier<CompletableFuture<T>> call) {
    long startNanos = loop.getNanos();
    boolean hasLeastLimit = limitBytes == MIN_LIMIT_BYTES;
    return call.get()
        .thenApply(
            response -> {
              long excessNanos = loop.getNanos() - startNanos - baseRoundTripNanos;
              if (hasLeastLimit || excessNanos < 0) {
                baseRoundTripNanos += excessNanos / ROUND_TRIP_SAMPLE_COUNT;
              }
              return response;
            });
  }

  private long getSlowRequestNanos() {
    return Math.max(
        MIN_SLOW_REQUEST_NANOS,
        Math.min(MAX_SLOW_REQUEST_NANOS, SLOW_ROUND_TRIP_FACTOR * baseRoundTripNanos));
  }

  private void releaseBytes(long costBytes, long startNanos) {
    inFlightBytes -= costBytes;
    if (loop.getNanos() - startNanos > getSlowRequestNanos()) {
      limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes / 2);
    } else if (isStoreBehind.getAsBoolean()) {
      limitBytes = Math.max(getBatchBytes(), limitBytes - costBytes / 2);
    } else {
      limitBytes = Math.min(maxLimitBytes, limitBytes + costBytes / 2);
    }
    loop.execute(this::admitWaiters);
  }

  private void admitWaiters() {
    while (!waiters.isEmpty()
        && (inFlightBytes == 0 || inFlightBytes + waiters.element().costBytes() <= limitBytes)) {
      Waiter waiter = waiters.remove();
      inFlightBytes += waiter.costBytes();
      waiter.admission().complete(null);
    }
  }
}
