package dev.weir.server.loop;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.server.logging.DeduplicatingLog;
import dev.weir.storage.io.ThreadClass;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that carries a node's client sockets, peer sockets and protocol code.
 *
 * <p>A pass reads the ready sockets, runs tasks and timers, flushes each {@link OutputBuffer} once,
 * and then runs a slice of background tasks. Between passes the thread waits for the next event or,
 * while {@link BatchingPolicy} asks for it, ignores the sockets for a fixed interval. A foreground
 * disk completion is answered at once, also during that interval or the slice.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  public static final Setting<Integer> BATCH_INTERVAL_US =
      Setting.ofInt("network.batch_interval_us", 2_000, 0, 10_000);

  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

  /** Netty's task timeout that makes a run handle the sockets alone. */
  private static final long NO_TASKS = -1;

  /** Output is flushed after this much work on tasks. */
  private static final long TASK_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The kernel's default timer slack; a shorter sleep would overshoot. */
  private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  /** Bounds the share of the socket polls between slices. */
  private static final long MIN_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  /** {@code batchIntervalSeconds} is 0 while every event is handled at once. */
  public record Status(
      long passCount,
      long flushCount,
      double batchIntervalSeconds,
      long taskCount,
      long requestFailureCount) {}

  private final long creationNanos = System.nanoTime();
  private final long monotonicClockId = TimeNamespace.readId();
  private final Thread thread;
  private final ManualIoEventLoop netty;
  private final ExecutorService computeExecutor;
  private final BatchingPolicy batchingPolicy;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final ArrayDeque<OutputBuffer> unflushedBuffers = new ArrayDeque<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final DeduplicatingLog requestFailureLog = new DeduplicatingLog(NettyEventLoop.class);
  private final Queue<Runnable> backgroundTasks = new ConcurrentLinkedQueue<>();

  /** Another thread has queued a task since the loop last ran its tasks. */
  private volatile boolean hasCompletions;

  private volatile boolean isStopping;
  private boolean hasQueuedTasks;
  private boolean hadBackgroundTasks;
  private boolean isBackgroundPreferred;
  private long intervalNanos;

  private boolean isTimeCached;
  private long cachedNanos;
  private long cachedWallClockMillis;
  private long passCount;
  private long flushCount;
  private long taskCount;
  private long requestFailureCount;

  public NettyEventLoop(String threadName, Settings settings) {
    long maxIntervalNanos = TimeUnit.MICROSECONDS.toNanos(settings.get(BATCH_INTERVAL_US));
    batchingPolicy = new BatchingPolicy(maxIntervalNanos, System.nanoTime());
    thread = new FastThreadLocalThread(ThreadClass.FOREGROUND.wrapTask(this::runLoop), threadName);
    netty = new ManualIoEventLoop(thread, SocketTransport.createIoHandlerFactory());
    computeExecutor =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory(threadName + "-compute", true));
    thread.start();
  }

  private void runLoop() {
    try {
      long passStartNanos = System.nanoTime();
      while (!isStopping) {
        passStartNanos = runPass(passStartNanos);
      }
    } catch (RuntimeException | Error e) {
      fail(e);
    }
    netty.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!netty.isTerminated()) {
      netty.runNow();
    }
    computeExecutor.shutdownNow();
  }

  /** Returns the time from which the next interval counts. */
  private long runPass(long previousStartNanos) {
    long startNanos = System.nanoTime();
    intervalNanos = batchingPolicy.getIntervalNanos(startNanos, getWallClockMillis());
    if (hadBackgroundTasks) {
      intervalNanos = Math.min(intervalNanos, batchingPolicy.getBaseIntervalNanos());
    }
    long sleepNanos = previousStartNanos + intervalNanos - startNanos;
    if (deferredTasks.isEmpty() && sleepNanos >= MIN_SLEEP_NANOS) {
      sleepUntil(startNanos + sleepNanos);
      startNanos = System.nanoTime();
    }
    long busySinceNanos = startNanos;
    if (sleepNanos >= MIN_SLEEP_NANOS || !deferredTasks.isEmpty() || !backgroundTasks.isEmpty()) {
      netty.runNow(NO_TASKS);
    } else {
      netty.run(0, NO_TASKS);
      busySinceNanos = System.nanoTime();
    }

    for (int count = deferredTasks.size(); count > 0; count--) {
      runTask(deferredTasks.remove());
    }
    runQueuedTasks();
    hadBackgroundTasks = !backgroundTasks.isEmpty();
    if (hadBackgroundTasks) {
      long nowNanos = System.nanoTime();
      long idleNanos = deferredTasks.isEmpty() ? startNanos + intervalNanos - nowNanos : 0;
      runBackgroundTasks(
          computeSliceNanos(nowNanos - busySinceNanos, idleNanos, isBackgroundPreferred));
    }
    passCount++;
    return startNanos;
  }

  /**
   * Background tasks get the time in which the loop would ignore its sockets anyway, and at least a
   * third of a pass. With a larger share, each pass would collect more input than the one before
   * long before the node is saturated (journal/write-tail.md). A node that cannot catch up
   * otherwise prefers them, and gives them two thirds.
   */
  static long computeSliceNanos(long foregroundNanos, long idleNanos, boolean isPreferred) {
    long shareNanos = isPreferred ? 2 * foregroundNanos : foregroundNanos / 2;
    return Math.max(MIN_SLICE_NANOS, Math.max(idleNanos, shareNanos));
  }

  private void sleepUntil(long deadlineNanos) {
    for (long sleepNanos;
        !isStopping && (sleepNanos = deadlineNanos - System.nanoTime()) >= MIN_SLEEP_NANOS; ) {
      if (hasCompletions) {
        runQueuedTasks();
      } else {
        LockSupport.parkNanos(sleepNanos);
      }
    }
  }

  private void runBackgroundTasks(long sliceNanos) {
    long startNanos = System.nanoTime();
    for (Runnable task;
        System.nanoTime() - startNanos < sliceNanos && (task = backgroundTasks.poll()) != null; ) {
      runTask(task);
      if (hasCompletions) {
        runQueuedTasks();
      }
    }
    runQueuedTasks();
  }

  /**
   * Runs every task that is queued now, however long that takes, so that reading cannot outpace
   * them. Due timers and the tasks that these add get the rest of the last quantum.
   */
  private void runQueuedTasks() {
    hasCompletions = false;
    hasQueuedTasks = true;
    netty.execute(() -> hasQueuedTasks = false);
    while (hasQueuedTasks) {
      netty.runNonBlockingTasks(TASK_QUANTUM_NANOS);
      while (!isStopping && !unflushedBuffers.isEmpty()) {
        unflushedBuffers.remove().runScheduledFlush();
      }
    }
  }

  /** Runs {@code task} once the sockets have been read again. Only for the loop's own thread. */
  public void executeAfterNextRead(Runnable task) {
    deferredTasks.add(task);
  }

  @Override
  public long getNanos() {
    return isTimeCached && netty.inEventLoop() ? cachedNanos : System.nanoTime();
  }

  @Override
  public long readSuspendedMillis() {
    return BootClock.readSuspendedMillis();
  }

  @Override
  public long readUptimeNanos() {
    return TimeUnit.MILLISECONDS.toNanos(ManagementFactory.getRuntimeMXBean().getUptime());
  }

  @Override
  public long getMonotonicClockId() {
    return monotonicClockId;
  }

  @Override
  public long getWallClockMillis() {
    return isTimeCached && netty.inEventLoop() ? cachedWallClockMillis : System.currentTimeMillis();
  }

  /** A write would otherwise read the clocks 12 times (journal/cpu-per-write.md). */
  @Override
  public void runWithCachedTime(Runnable batch) {
    if (isTimeCached || !netty.inEventLoop()) {
      batch.run();
      return;
    }
    ClockReading reading = readClocks();
    cachedWallClockMillis = reading.wallMs();
    cachedNanos = reading.nanos();
    isTimeCached = true;
    try {
      batch.run();
    } finally {
      isTimeCached = false;
    }
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Drops {@code task} if the loop has stopped, as a crash would. */
  @Override
  public void execute(Runnable task) {
    queueTask(task);
    if (!netty.inEventLoop()) {
      hasCompletions = true;
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void executeBackground(Runnable task) {
    backgroundTasks.add(task);
    if (!netty.inEventLoop()) {
      queueTask(() -> {}); // Ends a blocking wait.
    }
  }

  @Override
  public void setBackgroundPreferred(boolean isPreferred) {
    isBackgroundPreferred = isPreferred;
  }

  @Override
  public <T> CompletableFuture<T> computeAsync(Supplier<T> computation) {
    return CompletableFuture.supplyAsync(computation, computeExecutor)
        .whenCompleteAsync((result, cause) -> {}, this);
  }

  private void queueTask(Runnable task) {
    try {
      netty.execute(() -> runTask(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("dropped a task because the event loop has stopped", e);
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Future<?> timer = netty.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public long getPassIntervalNanos() {
    return intervalNanos;
  }

  /**
   * Rounds each run to a multiple of {@code intervalMs} since the loop started, so that the
   * periodic tasks share their wake-ups and their packets. Runs are at least half an interval
   * apart.
   */
  @Override
  public void scheduleRepeating(long intervalMs, Runnable task) {
    long periodNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
    long delayNanos = periodNanos - (getNanos() - creationNanos) % periodNanos;
    schedule(
        delayNanos < periodNanos / 2 ? delayNanos + periodNanos : delayNanos,
        () -> {
          task.run();
          scheduleRepeating(intervalMs, task);
        });
  }

  private void runTask(Runnable task) {
    if (isStopping) {
      return;
    }
    taskCount++;
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  /** Buffered output is discarded, because it may stem from the corrupt state. */
  @Override
  public void fail(Throwable cause) {
    requestStop();
    if (!failure.isDone()) {
      LOG.error("stopping because of an internal error", cause);
      failure.complete(cause);
    }
  }

  @Override
  public void reportRequestFailure(String step, Throwable cause) {
    requestFailureCount++;
    requestFailureLog.error(
        "failed one request because of " + cause.getClass().getName() + " in " + step, cause);
  }

  /** Completes with the first argument of {@link #fail}. */
  public CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  /** Returns the group with which this loop's channels register. */
  public EventLoopGroup getGroup() {
    return netty;
  }

  public BatchingPolicy getBatchingPolicy() {
    return batchingPolicy;
  }

  public Status getStatus() {
    return new Status(passCount, flushCount, intervalNanos / 1e9, taskCount, requestFailureCount);
  }

  boolean isStopping() {
    return isStopping;
  }

  void scheduleFlush(OutputBuffer buffer) {
    unflushedBuffers.add(buffer);
  }

  void recordFlush() {
    flushCount++;
  }

  private void requestStop() {
    isStopping = true;
    execute(() -> {}); // Ends a blocking wait.
  }

  /** Closes every channel and waits for the thread to end. Not for the loop's own thread. */
  @Override
  public void close() {
    requestStop();
    netty.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
