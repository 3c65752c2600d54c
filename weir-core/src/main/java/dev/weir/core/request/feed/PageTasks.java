package dev.weir.core.request.feed;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Divides the work on the keys of a page into tasks of the event loop. The size of a page bounds
 * the work on keys with one write, but not that on their siblings and earlier writers.
 *
 * <p>Invariant: a client's write waits for at most {@link #MAX_TASK_ENTRY_COUNT} such entries, or
 * for those of one key. Thread ownership: the event loop.
 */
final class PageTasks {
  /** A page with fewer keys can succeed, and one with a single key needs no background task. */
  static final class DeadlineException extends RangeException {
    private static final long serialVersionUID = 1L;

    DeadlineException(NodeId node) {
      super(
          ErrorCode.UNAVAILABLE,
          "node %s is too busy to merge the page before its deadline; retry the request"
              .formatted(node));
    }
  }

  /** Their merge takes about 2 ms without the optimizing compiler. */
  private static final int MAX_TASK_ENTRY_COUNT = 512;

  /** A version and its marker. */
  private static final int SINGLE_WRITE_ENTRY_COUNT = 2;

  private final List<List<Runnable>> tasks = new ArrayList<>(List.of(new ArrayList<>()));
  private int taskEntryCount;

  /** {@code step} works on the {@code copies} of one key. */
  void addStep(List<ReplicaCopy> copies, Runnable step) {
    int entryCount = 0;
    for (ReplicaCopy copy : copies) {
      entryCount += Math.max(0, copy.state().countMetadataEntries() - SINGLE_WRITE_ENTRY_COUNT);
    }
    if (taskEntryCount > 0 && taskEntryCount + entryCount > MAX_TASK_ENTRY_COUNT) {
      tasks.add(new ArrayList<>());
      taskEntryCount = 0;
    }
    tasks.get(tasks.size() - 1).add(step);
    taskEntryCount += entryCount;
  }

  /**
   * Runs the steps in order: the first task at once, and the others as background work. That queues
   * one at a time, because repair shares the queue. No task starts after a failure, or after the
   * deadline of {@code scope}.
   */
  CompletableFuture<Void> runSteps(NodeCalls.Scope scope) {
    tasks.get(0).forEach(Runnable::run);
    if (tasks.size() == 1) {
      return CompletableFuture.completedFuture(null);
    }
    EventLoop loop = scope.context().loop();
    var result = new CompletableFuture<Void>();
    CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);
    for (List<Runnable> steps : tasks.subList(1, tasks.size())) {
      lastTask =
          lastTask.thenRunAsync(
              () -> {
                if (!result.isDone()) {
                  steps.forEach(Runnable::run);
                }
              },
              loop::executeBackground);
    }
    lastTask.handle(
        (unused, failure) ->
            failure == null ? result.complete(null) : result.completeExceptionally(failure));
    Cancellable timer =
        loop.schedule(
            Math.max(0, scope.deadlineNanos() - loop.getNanos()),
            () -> result.completeExceptionally(new DeadlineException(scope.context().selfId())));
    return result.whenComplete((unused, failure) -> timer.cancel());
  }
}
