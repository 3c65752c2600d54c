package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Limits the bytes that this node has requested from its sources and not yet made durable
 * (journal/starved-node.md).
 *
 * <p>Invariant: the requests to one source hold at most {@link #MAX_SOURCE_BYTES}, apart from a key
 * that is larger by itself. So a slow disk never receives more than that, however long it takes.
 *
 * <p>A request waits until it fits its {@link WorkClass}'s limit beside the requests of that class
 * and of all more urgent ones. Missing keys thus never wait for the listing of hints. A class
 * without a request always gets one, so none starves.
 *
 * <p>A limit follows only the round trips to the source, to keep them below their timeout. The wait
 * for the local store does not lower it, because a node that lacks CPU time needs large pages most.
 *
 * <p>Thread ownership: the event loop.
 */
final class PullCredits {
  static final long MAX_SOURCE_BYTES = 8 << 20;

  /** The limit of each class over all sources, which bounds the heap. */
  private static final long NODE_LIMIT_BYTES = 24 << 20;

  private static final long MIN_LIMIT_BYTES = 64 << 10;
  private static final long INITIAL_LIMIT_BYTES = 320 << 10;

  /** A class that the scheduler holds at its floor leaves the other half to more urgent ones. */
  private static final long MAX_LIMIT_BYTES = MAX_SOURCE_BYTES / 2;

  private static final long TARGET_ROUND_TRIP_NANOS =
      TimeUnit.MILLISECONDS.toNanos(PullProtocol.TIMEOUT_MS) / 3;

  private static final double MAX_GROWTH_FACTOR = 2;

  private record Waiter(long costBytes, CompletableFuture<Void> admission) {
    /** A request above the bound can never fit it, so it neither waits for it nor uses it. */
    long getBoundedBytes() {
      return costBytes > MAX_SOURCE_BYTES ? 0 : costBytes;
    }
  }

  private static final class Source {
    final Map<WorkClass, Account> accounts = new EnumMap<>(WorkClass.class);
    long heldBytes;
    long boundedBytes;

    void admitWaiters() {
      while (tryAdmitWaiter()) {}
    }

    private boolean tryAdmitWaiter() {
      long urgentBytes = 0;
      for (Account account : accounts.values()) {
        urgentBytes += account.heldBytes;
        Waiter waiter = account.waiters.peek();
        if (waiter != null
            && (account.heldBytes == 0 || account.hasRoom(urgentBytes, waiter.costBytes()))) {
          if (boundedBytes + waiter.getBoundedBytes() > MAX_SOURCE_BYTES) {
            return false;
          }
          account.waiters.remove();
          account.addHeldBytes(waiter, 1);
          waiter.admission().complete(null);
          return true;
        }
      }
      return false;
    }
  }

  /** The requests of one class to one source. */
  final class Account {
    private final Source source;
    private final WorkClass workClass;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long limitBytes = INITIAL_LIMIT_BYTES;
    private long heldBytes;

    private Account(Source source, WorkClass workClass) {
      this.workClass = workClass;
      this.source = source;
    }

    long getLimitBytes() {
      return Math.min(limitBytes, getNodeLimitBytes());
    }

    /** A page is stored before it is charged, so this bounds the burst to a second of the rate. */
    private long getNodeLimitBytes() {
      return Math.min(NODE_LIMIT_BYTES, bytesPerSecond.applyAsLong(workClass));
    }

    /** {@code urgentBytes} is what this class and the more urgent ones hold at this source. */
    private boolean hasRoom(long urgentBytes, long costBytes) {
      return urgentBytes + costBytes <= limitBytes
          && Arrays.stream(heldBytesByClass, 0, workClass.ordinal() + 1).sum() + costBytes
              <= getNodeLimitBytes();
    }

    private void addHeldBytes(Waiter waiter, int sign) {
      long byteCount = sign * waiter.costBytes();
      heldBytes += byteCount;
      heldBytesByClass[workClass.ordinal()] += byteCount;
      source.heldBytes += byteCount;
      source.boundedBytes += sign * waiter.getBoundedBytes();
      peakBytes = Math.max(peakBytes, source.heldBytes);
    }

    /** Runs {@code call} when {@code costBytes} fit, and holds them until {@code consumer} ends. */
    <R, T> CompletableFuture<T> runRequest(
        long costBytes,
        Supplier<CompletableFuture<R>> call,
        Function<R, CompletableFuture<T>> consumer) {
      return runRequest(costBytes, call, response -> costBytes, consumer);
    }

    /** As above, but from its arrival on a response holds only {@code responseBytes} of them. */
    <R, T> CompletableFuture<T> runRequest(
        long costBytes,
        Supplier<CompletableFuture<R>> call,
        ToLongFunction<R> responseBytes,
        Function<R, CompletableFuture<T>> consumer) {
      var waiter = new Waiter(costBytes, new CompletableFuture<>());
      Waiter[] holder = {waiter};
      CompletableFuture<T> result =
          waiter
              .admission()
              .thenCompose(admitted -> measureRoundTrip(call))
              .thenCompose(
                  response -> {
                    long heldBytes = responseBytes.applyAsLong(response);
                    if (heldBytes < waiter.getBoundedBytes()) {
                      releaseBytes(waiter);
                      holder[0] = new Waiter(heldBytes, waiter.admission());
                      addHeldBytes(holder[0], 1);
                    }
                    return consumer.apply(response);
                  })
              .whenComplete((value, failure) -> releaseBytes(holder[0]));
      waiters.add(waiter);
      source.admitWaiters();
      return result;
    }

    private <R> CompletableFuture<R> measureRoundTrip(Supplier<CompletableFuture<R>> call) {
      long startNanos = loop.getNanos();
      long queuedBytes = heldBytes;
      return Futures.startAction(call)
          .whenComplete(
              (response, failure) -> adaptLimit(queuedBytes, loop.getNanos() - startNanos));
    }

    /** Moves the limit towards the bytes that the source would serve in the target time. */
    private void adaptLimit(long queuedBytes, long roundTripNanos) {
      double factor =
          Math.min(MAX_GROWTH_FACTOR, TARGET_ROUND_TRIP_NANOS / (double) roundTripNanos);
      long estimateBytes = (long) (factor * queuedBytes);
      limitBytes =
          factor < 1
              ? Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, estimateBytes))
              : Math.min(MAX_LIMIT_BYTES, Math.max(limitBytes, estimateBytes));
    }

    private void releaseBytes(Waiter waiter) {
      addHeldBytes(waiter, -1);
      loop.execute(source::admitWaiters);
    }
  }

  private final EventLoop loop;
  private final ToLongFunction<WorkClass> bytesPerSecond;
  private final Map<NodeId, Source> sources = new HashMap<>();
  private final long[] heldBytesByClass = new long[WorkClass.values().length];
  private long peakBytes;

  /** {@code bytesPerSecond} gives the scheduler's current rate limit. */
  PullCredits(EventLoop loop, ToLongFunction<WorkClass> bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.loop = loop;
  }

  Account getAccount(NodeId sourceId, WorkClass workClass) {
    Source source = sources.computeIfAbsent(sourceId, id -> new Source());
    return source.accounts.computeIfAbsent(workClass, unused -> new Account(source, workClass));
  }

  /** Returns the highest total of any one source since the process started. */
  long getPeakBytes() {
    return peakBytes;
  }
}
