package dev.weir.core.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The single thread that runs a node's protocol code, with its clocks and randomness.
 *
 * <p>Thread ownership: {@link #execute}, {@link #executeBackground} and {@link #fail} accept any
 * thread. Everything else belongs to the loop.
 */
public interface EventLoop extends Executor {
  /** {@link #getNanos} and {@link #getWallClockMillis} at one moment. */
  record ClockReading(long nanos, long wallMs) {
    private static final long MAX_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  }

  /** Returns monotonic time. Only differences are meaningful. */
  long getNanos();

  /** Returns at most the time since this process started. It is too slow for a request's path. */
  default long readUptimeNanos() {
    return 0;
  }

  /** Within one boot, processes with the same id have the same {@link #getNanos}. It is not 0. */
  long getMonotonicClockId();

  /**
   * Returns how long the kernel has been suspended, which {@link #getNanos} omits. Only differences
   * are meaningful. A pause by a hypervisor is not included. It is too slow for a request's path.
   */
  long readSuspendedMillis();

  /** Returns the host's uncorrected wall clock. Protocol code uses {@code ClusterWallClock}. */
  long getWallClockMillis();

  /** Reads again after a pause between the two clocks, which would look like a step of one. */
  default ClockReading readClocks() {
    while (true) {
      var reading = new ClockReading(getNanos(), getWallClockMillis());
      if (getNanos() - reading.nanos() <= ClockReading.MAX_ERROR_NANOS) {
        return reading;
      }
    }
  }

  /** Returns a generator whose seed differs on every process start. */
  RandomGenerator getRandom();

  /** Queues {@code task}. Tasks from one thread run in submission order, and never inline. */
  @Override
  void execute(Runnable task);

  /**
   * As {@link #execute}, for work that no client waits for. Such tasks keep their order among
   * themselves, and get a bounded share of the loop's time.
   */
  default void executeBackground(Runnable task) {
    execute(task);
  }

  /** While {@code isPreferred}, the tasks of {@link #executeBackground} get the larger share. */
  default void setBackgroundPreferred(boolean isPreferred) {}

  /**
   * Runs a short {@code batch} inline. The clocks may keep their first reading until it returns, so
   * it must not measure its own duration.
   */
  default void runWithCachedTime(Runnable batch) {
    batch.run();
  }

  /** Runs {@code task} once, after at least {@code delayNanos}. */
  Cancellable schedule(long delayNanos, Runnable task);

  /** Returns the interval at which the loop batches its work, or 0. A timer can be that late. */
  default long getPassIntervalNanos() {
    return 0;
  }

  /** Stops the node because an invariant was violated. A task that throws has the same effect. */
  void fail(Throwable cause);

  /**
   * Reports a bug in a step that cannot corrupt the node's state, such as decoding a request or
   * serving a read. The caller fails that request. A server logs and counts it; by default the node
   * stops, so that no simulation overlooks the bug.
   *
   * @param step names the step in the log
   */
  default void reportRequestFailure(String step, Throwable cause) {
    fail(cause);
  }

  default Cancellable scheduleMillis(long delayMs, Runnable task) {
    return schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
  }

  /** Runs {@code task} for the life of the loop, with about {@code intervalMs} before each run. */
  default void scheduleRepeating(long intervalMs, Runnable task) {
    scheduleMillis(
        intervalMs,
        () -> {
          task.run();
          scheduleRepeating(intervalMs, task);
        });
  }

  /** Returns a future that completes on the loop after {@code delayMs}. */
  default CompletableFuture<Void> delayMillis(long delayMs) {
    var elapsed = new CompletableFuture<Void>();
    scheduleMillis(delayMs, () -> elapsed.complete(null));
    return elapsed;
  }

  /**
   * Runs a long {@code computation} and completes the result on the loop. A server uses another
   * thread, so it may read only immutable state. By default, it takes 1 ms of the loop's clock.
   */
  default <T> CompletableFuture<T> computeAsync(Supplier<T> computation) {
    return delayMillis(1).thenApply(elapsed -> computation.get());
  }

  /**
   * Passes {@code cause} to {@link #fail} unless it is an {@link OperationException}, because a
   * future would otherwise hide the bug.
   *
   * @return {@code cause} without its {@code CompletionException} wrapper
   */
  default Throwable failIfUnexpected(Throwable cause) {
    Throwable unwrapped = OperationException.unwrap(cause);
    if (!(unwrapped instanceof OperationException)) {
      fail(unwrapped);
    }
    return unwrapped;
  }

  /** Like {@link #failIfUnexpected}, but with {@link #reportRequestFailure}. */
  default Throwable reportIfUnexpected(String step, Throwable cause) {
    Throwable unwrapped = OperationException.unwrap(cause);
    if (unwrapped instanceof Error) {
      fail(unwrapped);
    } else if (!(unwrapped instanceof OperationException)) {
      reportRequestFailure(step, unwrapped);
    }
    return unwrapped;
  }
}
