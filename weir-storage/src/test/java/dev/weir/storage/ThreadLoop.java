package dev.weir.storage;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** An event loop on a real thread. A failure on it fails every later wait. */
public final class ThreadLoop implements EventLoop, AutoCloseable {
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1, task -> new Thread(task, "loop"), new ThreadPoolExecutor.DiscardPolicy());
  private final RandomGenerator random = new SplittableRandom();
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** A timer that is set meanwhile never fires. */
  public volatile boolean dropsTimers;

  volatile long passIntervalNanos;
  public volatile boolean toleratesRequestFailures;

  public ThreadLoop() {
    thread.setRemoveOnCancelPolicy(true);
  }

  /** Starts {@code operation} on the loop. */
  public <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, this).thenCompose(future -> future);
  }

  public <T> T await(CompletableFuture<T> future) {
    CompletableFuture.anyOf(future, failure).orTimeout(120, TimeUnit.SECONDS).join();
    if (failure.isDone()) {
      throw new AssertionError("the event loop failed", failure.join());
    }
    return future.join();
  }

  /** Runs {@code operation} on the loop and waits for its result. */
  public <T> T call(Supplier<CompletableFuture<T>> operation) {
    return await(start(operation));
  }

  public <T> T get(Supplier<T> query) {
    return await(CompletableFuture.supplyAsync(query, this));
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long readSuspendedMillis() {
    return 0;
  }

  @Override
  public long getMonotonicClockId() {
    return 1;
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    if (dropsTimers && delayNanos > 0) {
      return () -> {};
    }
    Runnable guarded =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            fail(e);
          }
        };
    var future = thread.schedule(guarded, delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getPassIntervalNanos() {
    return passIntervalNanos;
  }

  @Override
  public void fail(Throwable cause) {
    failure.complete(cause);
  }

  @Override
  public void reportRequestFailure(String step, Throwable cause) {
    if (!toleratesRequestFailures) {
      fail(cause);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    try {
      thread.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
