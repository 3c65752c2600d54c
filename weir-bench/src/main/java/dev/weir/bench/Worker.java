package dev.weir.bench;

import dev.weir.bench.check.CheckContext;
import dev.weir.bench.check.WorkerCheck;
import dev.weir.bench.findings.SweepResult;
import dev.weir.bench.history.History;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One thread with a disjoint set of vehicles. It alone touches its generator and its check; replies
 * and control calls reach it through a queue. It wakes once per tick and sends everything that is
 * due, so that the client can batch.
 */
final class Worker implements Executor, AutoCloseable {
  private static final long OPEN_LOOP_TICK_NANOS = 1_000_000;
  private static final long CLOSED_LOOP_TICK_NANOS = 100_000;
  private static final int MAX_TASKS_PER_TICK = 8192;

  final History history;
  final BenchmarkTarget store;

  /** Unbounded, but each entry is a reply to one of a bounded number of requests. */
  private final MpscUnboundedArrayQueue<Runnable> tasks = new MpscUnboundedArrayQueue<>(4096);

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final long tickNanos;
  private volatile boolean closed;
  private @Nullable LoadGenerator generator;
  private @Nullable WorkerCheck check;
  private CompletableFuture<SweepResult> checkResult = new CompletableFuture<>();

  private Worker(History history, BenchmarkTarget store, long tickNanos) {
    this.history = history;
    this.store = store;
    this.tickNanos = tickNanos;
  }

  static Worker start(BenchConfig config, History history, BenchmarkTarget store) {
    long tickNanos = config.isClosedLoop() ? CLOSED_LOOP_TICK_NANOS : OPEN_LOOP_TICK_NANOS;
    Worker worker = new Worker(history, store, tickNanos);
    Thread thread = new Thread(worker::runLoop, "bench-worker");
    thread.setDaemon(true);
    thread.start();
    return worker;
  }

  CheckContext createCheckContext() {
    return new CheckContext(history, store, this);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Runs {@code action} on the worker's thread. */
  <T> CompletableFuture<T> call(Supplier<T> action) {
    return failOnTermination(CompletableFuture.supplyAsync(action, this));
  }

  /** Runs {@code action} on the worker's thread, and waits for it. */
  void run(Runnable action) {
    failOnTermination(CompletableFuture.runAsync(action, this)).join();
  }

  /** Returns {@code future}, which now also fails if the worker ends before it completes. */
  <T> CompletableFuture<T> failOnTermination(CompletableFuture<T> future) {
    // anyOf unregisters from termination once the future completes.
    CompletableFuture.anyOf(future, termination)
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                future.completeExceptionally(error);
              }
            });
    return future;
  }

  void startGenerator(LoadGenerator newGenerator) {
    execute(() -> generator = newGenerator);
  }

  /** Must be called on the worker's thread. */
  CompletableFuture<SweepResult> startCheck(WorkerCheck newCheck) {
    if (check != null) {
      throw new IllegalStateException("a convergence check or a read-back is already running");
    }
    check = newCheck;
    checkResult = new CompletableFuture<>();
    return failOnTermination(checkResult);
  }

  private void runLoop() {
    try {
      while (!closed) {
        boolean behind = tasks.drain(Runnable::run, MAX_TASKS_PER_TICK) == MAX_TASKS_PER_TICK;
        long nowNanos = System.nanoTime();
        if (generator != null) {
          behind |= generator.poll(nowNanos);
        }
        if (check != null && check.poll(nowNanos)) {
          checkResult.complete(check.getResult());
          check = null;
        }
        if (!behind) {
          LockSupport.parkNanos(nowNanos + tickNanos - System.nanoTime());
        }
      }
      termination.completeExceptionally(new IllegalStateException("the run is closed"));
    } catch (RuntimeException | Error e) {
      termination.completeExceptionally(e);
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
