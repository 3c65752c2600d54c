package dev.weir.client;

import dev.weir.protocol.ErrorCode;
import io.netty.channel.SingleThreadEventLoop;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * Admits operations on the callers' threads, and hands them to one event loop.
 *
 * <p>Thread ownership: {@link #submit} is thread-safe; everything else runs on the event loop.
 */
final class SubmissionQueue {
  /** Bounds the time between socket reads while callers keep the queue full. */
  private static final int MAX_DRAIN_COUNT = 1024;

  /** Past this share of the timeout in {@link #submitted}, the loop is slower than its callers. */
  private static final int MAX_LAG_DIVISOR = 8;

  private final SingleThreadEventLoop eventLoop;
  private final ClientAdmission admission;

  private final ObjLongConsumer<ClientOperation<?>> consumer;

  /** Bounded by {@link ClientAdmission}. */
  private final Queue<ClientOperation<?>> submitted =
      new MpscUnboundedAtomicArrayQueue<>(MAX_DRAIN_COUNT);

  private final AtomicBoolean drainQueued = new AtomicBoolean();
  private final Runnable drainTask = this::drainSubmitted;
  private final Runnable endDrainTask = this::endDrain;

  private final RefusedException lagRefusal =
      new RefusedException(
          ErrorCode.OVERLOADED, "the client's event loop is short of CPU, or a callback blocks it");

  private final long maxLagNanos;

  /** The time up to which the loop has taken all operations. */
  private volatile long drainedUntilNanos = System.nanoTime();

  /** {@code consumer} gets each admitted operation, with the time of its drain in nanoseconds. */
  SubmissionQueue(
      SingleThreadEventLoop eventLoop,
      ClientAdmission admission,
      ClientConfig config,
      ObjLongConsumer<ClientOperation<?>> consumer) {
    this.eventLoop = eventLoop;
    this.admission = admission;
    maxLagNanos = config.timeoutNanos() / MAX_LAG_DIVISOR;
    this.consumer = consumer;
  }

  <T> CompletableFuture<T> submit(ClientOperation<T> operation) {
    RefusedException refusal =
        isLagging(operation.startNanos)
            ? lagRefusal
            : admission.reserve(operation.command.getSizeBytes());
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    CompletableFuture<T> future = operation.getFuture();
    submitted.add(operation);
    if (!drainQueued.get()) {
      drainedUntilNanos = operation.startNanos;
    }
    queueDrain();
    return future;
  }

  /**
   * Callers decide this, because a loop that is blocked can neither report it nor refuse anything.
   * An idle loop, and one that was paused together with its callers, has few operations to take.
   */
  private boolean isLagging(long nowNanos) {
    return nowNanos - drainedUntilNanos > maxLagNanos && submitted.size() >= MAX_DRAIN_COUNT;
  }

  private void queueDrain() {
    if (!drainQueued.getAndSet(true)) {
      eventLoop.execute(drainTask);
    }
  }

  /**
   * Runs at most once per event loop pass. Netty runs queued tasks for up to 1 s before it polls
   * the sockets, so a drain that callers could queue again at once would starve replies and ticks.
   */
  private void drainSubmitted() {
    eventLoop.executeAfterEventLoopIteration(endDrainTask);
    long nowNanos = System.nanoTime();
    ClientOperation<?> operation;
    for (int count = 0;
        count < MAX_DRAIN_COUNT && (operation = submitted.poll()) != null;
        count++) {
      consumer.accept(operation, nowNanos);
    }
    ClientOperation<?> oldest = submitted.peek();
    drainedUntilNanos = oldest == null ? nowNanos : oldest.startNanos;
  }

  private void endDrain() {
    drainQueued.set(false);
    if (!submitted.isEmpty()) {
      queueDrain();
    }
  }
}
