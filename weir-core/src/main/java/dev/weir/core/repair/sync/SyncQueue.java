package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one caller's syncs, a few at a time per source, so that a dead source delays no other. It
 * prefers partitions that no other sync is filling, which spreads the work over the sources.
 *
 * <p>Thread ownership: the event loop.
 */
public final class SyncQueue {
  private static final int MAX_RUNNING_PER_SOURCE = 4;
  private static final long POLL_MS = 50;

  /** Bounds the wait for a partition that other callers keep busy. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Task(int partitionIndex, long submitNanos, CompletableFuture<Void> admission) {}

  private final EventLoop loop;
  private final IntPredicate isPartitionBusy;
  private final Map<NodeId, Lane> lanes = new HashMap<>();

  SyncQueue(EventLoop loop, IntPredicate isPartitionBusy) {
    this.loop = loop;
    this.isPartitionBusy = isPartitionBusy;
  }

  /** Runs {@code sync} in a later task. */
  public <T> CompletableFuture<T> submitSync(
      int partitionIndex, NodeId source, Supplier<CompletableFuture<T>> sync) {
    Lane lane = lanes.computeIfAbsent(source, id -> new Lane());
    var task = new Task(partitionIndex, loop.getNanos(), new CompletableFuture<>());
    lane.tasks.add(task);
    loop.execute(lane::startTasks);
    return task.admission()
        .thenCompose(admitted -> sync.get())
        .whenComplete(
            (result, failure) -> {
              lane.runningCount--;
              loop.execute(lane::startTasks);
            });
  }

  private final class Lane {
    final Set<Task> tasks = new LinkedHashSet<>();
    int runningCount;
    boolean isPollScheduled;

    void startTasks() {
      while (runningCount < MAX_RUNNING_PER_SOURCE && !tasks.isEmpty()) {
        Task task = selectTask();
        if (task == null) {
          schedulePoll();
          return;
        }
        tasks.remove(task);
        runningCount++;
        task.admission().complete(null);
      }
    }

    private @Nullable Task selectTask() {
      for (Task task : tasks) {
        if (!isPartitionBusy.test(task.partitionIndex())) {
          return task;
        }
      }
      Task oldest = tasks.iterator().next();
      return loop.getNanos() - oldest.submitNanos() > MAX_DEFERRAL_NANOS ? oldest : null;
    }

    private void schedulePoll() {
      if (!isPollScheduled) {
        isPollScheduled = true;
        loop.scheduleMillis(
            POLL_MS,
            () -> {
              isPollScheduled = false;
              startTasks();
            });
      }
    }
  }
}
