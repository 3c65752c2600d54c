package dev.weir.storage.io;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that run blocking I/O in submission order. Callers bound the number of queued tasks. The
 * threads are never interrupted, because an interrupt closes a shared {@code FileChannel}.
 */
public final class IoExecutor implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  /** Blocking work that returns a result. */
  public interface IoTask<T> {
    T run() throws IOException;
  }

  /** Blocking work without a result. */
  public interface IoAction {
    void run() throws IOException;
  }

  private final ThreadPoolExecutor threads;
  private final CompletionQueue mailbox;
  private final Consumer<Throwable> bugHandler;
  private final Map<Thread, Long> taskStartTimesNanos = new ConcurrentHashMap<>();
  private @Nullable DiskReadQueue readQueue;
  private volatile boolean isClosed;

  public IoExecutor(
      String name, int threadCount, CompletionQueue mailbox, Consumer<Throwable> bugHandler) {
    this(name, threadCount, ThreadClass.NORMAL, mailbox, bugHandler);
  }

  /**
   * Creates an executor whose threads start on demand. The first foreground thread starts at once,
   * so that the server can set its scheduling policy.
   *
   * @param bugHandler receives unchecked exceptions of tasks, on the mailbox's owner
   */
  public IoExecutor(
      String name,
      int threadCount,
      ThreadClass threadClass,
      CompletionQueue mailbox,
      Consumer<Throwable> bugHandler) {
    this.mailbox = mailbox;
    this.bugHandler = bugHandler;
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              var thread = new Thread(threadClass.wrapTask(task), name);
              thread.setDaemon(true);
              return thread;
            },
            new ThreadPoolExecutor.DiscardPolicy());
    if (threadClass == ThreadClass.FOREGROUND) {
      threads.prestartCoreThread();
    }
  }

  /** Makes {@code queue} order all later calls, in place of the submission order. */
  public IoExecutor orderCallsBy(DiskReadQueue queue) {
    readQueue = queue;
    return this;
  }

  public void execute(Runnable task) {
    threads.execute(
        () -> {
          taskStartTimesNanos.put(Thread.currentThread(), System.nanoTime());
          try {
            if (!isClosed) {
              task.run();
            }
          } catch (RuntimeException | Error e) {
            mailbox.post(() -> bugHandler.accept(e));
          } finally {
            taskStartTimesNanos.remove(Thread.currentThread());
          }
        });
  }

  /** Returns whether a task that started before {@code timeNanos} is still running. */
  public boolean hasTaskOlderThan(long timeNanos) {
    return taskStartTimesNanos.values().stream().anyMatch(startNanos -> startNanos - timeNanos < 0);
  }

  /** Runs {@code task}; the result completes on the mailbox's owner. */
  public <T> CompletableFuture<T> call(IoTask<T> task) {
    var future = new CompletableFuture<T>();
    Runnable call =
        () -> {
          try {
            T result = task.run();
            mailbox.post(() -> future.complete(result));
          } catch (IOException e) {
            mailbox.post(() -> future.completeExceptionally(e));
          } catch (RuntimeException e) {
            mailbox.post(
                () -> {
                  bugHandler.accept(e);
                  future.completeExceptionally(new IOException("internal error: " + e, e));
                });
          }
        };
    DiskReadQueue queue = readQueue;
    if (queue == null) {
      execute(call);
    } else {
      queue.addRead(
          call,
          () ->
              mailbox.post(
                  () ->
                      future.completeExceptionally(
                          new IOException("the read timed out in the disk's queue"))));
      execute(() -> queue.takeNext().run());
    }
    return future;
  }

  /** Runs {@code action}; the result completes on the mailbox's owner. */
  public CompletableFuture<Void> run(IoAction action) {
    return call(() -> {
          action.run();
          return true;
        })
        .thenAccept(unused -> {});
  }

  /** Tells a long task to stop early. */
  public boolean isClosed() {
    return isClosed;
  }

  /**
   * Discards queued tasks and waits for the running ones.
   *
   * @throws IOException if one is still running after the timeout, as on a stalled disk
   */
  @Override
  public void close() throws IOException {
    isClosed = true;
    threads.shutdown();
    try {
      if (!threads.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException("disk I/O did not finish: timeoutSeconds=" + CLOSE_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for disk I/O", e);
    }
  }
}
