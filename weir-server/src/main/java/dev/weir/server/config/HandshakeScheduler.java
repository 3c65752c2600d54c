package dev.weir.server.config;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread that computes the TLS handshakes of one port. Handshakes that have begun come first.
 * The others start in the order of arrival, but newest first while the port is overloaded, because
 * each would otherwise start just before its client's timeout; see journal/departed-clients.md.
 *
 * <p>Invariant: the queues have at most one task per open channel, and none of a closed one.
 *
 * <p>Thread-safe.
 */
public final class HandshakeScheduler implements AutoCloseable {
  /** The queued work above which the port is overloaded: half of a usual connect timeout. */
  private static final long MAX_FIFO_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Deque<Runnable> continuations = new ArrayDeque<>();
  private final Deque<Runnable> firstTasks = new ArrayDeque<>();
  private final ExecutorService thread;
  private final LongSupplier nanoClock;
  private long meanTaskNanos;
  private boolean isRunScheduled;

  public HandshakeScheduler(String threadName, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    thread = Executors.newSingleThreadExecutor(new DefaultThreadFactory(threadName, true));
  }

  /**
   * Returns the executor for the {@code SslHandler} of {@code channel}, which submits one task at a
   * time. A renegotiation gets no precedence, so {@code isEstablished} tells it from a handshake.
   */
  Executor createExecutor(Channel channel, BooleanSupplier isEstablished) {
    return new Executor() {
      /** Thread ownership: the channel's event loop. */
      private @Nullable Runnable lastTask;

      @Override
      public void execute(Runnable task) {
        boolean isFirst = lastTask == null;
        lastTask = task;
        if (isFirst) {
          channel.closeFuture().addListener(closed -> removeTask(lastTask));
        }
        if (channel.isOpen()) {
          addTask(task, !isFirst && !isEstablished.getAsBoolean());
        }
      }
    };
  }

  private synchronized void addTask(Runnable task, boolean isContinuation) {
    (isContinuation ? continuations : firstTasks).addLast(task);
    if (!isRunScheduled) {
      scheduleRun();
    }
  }

  private synchronized void removeTask(@Nullable Runnable task) {
    continuations.remove(task);
    firstTasks.remove(task);
  }

  private synchronized void scheduleRun() {
    isRunScheduled = !thread.isShutdown() && !(continuations.isEmpty() && firstTasks.isEmpty());
    if (isRunScheduled) {
      thread.execute(this::runNextTask);
    }
  }

  private void runNextTask() {
    try {
      Runnable task = pollTask();
      if (task != null) {
        long startNanos = nanoClock.getAsLong();
        task.run();
        meanTaskNanos += (nanoClock.getAsLong() - startNanos - meanTaskNanos) / 16;
      }
    } finally {
      scheduleRun();
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    if (!continuations.isEmpty()) {
      return continuations.pollLast();
    }
    boolean isOverloaded = firstTasks.size() * meanTaskNanos > MAX_FIFO_BACKLOG_NANOS;
    return isOverloaded ? firstTasks.pollLast() : firstTasks.pollFirst();
  }

  @Override
  public synchronized void close() {
    thread.shutdownNow();
  }
}
