package dev.weir.storage.io;

import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Carries completions from I/O threads to the thread that owns the store, with one wake-up for all
 * that are waiting. Until {@link #attach}, the owner is the recovering thread, which calls {@link
 * #drain} itself.
 */
public final class CompletionQueue {
  private final Queue<Runnable> tasks = new MpscUnboundedAtomicArrayQueue<>(256);
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final Runnable drainTask = this::drain;
  private final Executor taskRunner;
  private volatile @Nullable Executor owner;

  public CompletionQueue() {
    this(Runnable::run);
  }

  /** {@link #drain} passes each task to {@code taskRunner}, which must run it on the owner. */
  public CompletionQueue(Executor taskRunner) {
    this.taskRunner = taskRunner;
  }

  /** Transfers ownership to {@code executor}. */
  public void attach(Executor executor) {
    owner = executor;
    wakeOwner();
  }

  /** Stops waking the owner; later tasks run only through {@link #drain}. */
  public void detach() {
    owner = null;
  }

  public void post(Runnable task) {
    tasks.add(task);
    wakeOwner();
  }

  /** Queues {@code task} for the next drain that something else causes. */
  public void postWithoutWakeup(Runnable task) {
    tasks.add(task);
  }

  public void wakeOwner() {
    Executor executor = owner;
    if (executor != null && isDrainScheduled.compareAndSet(false, true)) {
      executor.execute(drainTask);
    }
  }

  /** Runs the tasks that are queued now, so that other work gets its turn. Owner only. */
  public void drain() {
    isDrainScheduled.set(false);
    Runnable task;
    for (int count = tasks.size(); count > 0 && (task = tasks.poll()) != null; count--) {
      taskRunner.execute(task);
    }
  }
}
