package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Expires batches of direct writes with one timer, which on a healthy node fires once per timeout.
 *
 * <p>Invariant: the timer is due no later than the deadline of any active batch.
 *
 * <p>Thread ownership: the event loop.
 */
final class DirectDeadlines {
  private final EventLoop loop;
  private final ArrayDeque<DirectBatchOperation> operations = new ArrayDeque<>();
  private @Nullable Cancellable timer;
  private long timerNanos;

  DirectDeadlines(EventLoop loop) {
    this.loop = loop;
  }

  void addOperation(DirectBatchOperation operation) {
    while (!operations.isEmpty() && !operations.getFirst().isActive()) {
      operations.removeFirst();
    }
    operations.addLast(operation);
    if (timer == null || operation.deadlineNanos - timerNanos < 0) {
      if (timer != null) {
        timer.cancel();
      }
      timerNanos = operation.deadlineNanos;
      timer = loop.schedule(timerNanos - loop.getNanos(), this::expireOperations);
    }
  }

  private void expireOperations() {
    timer = null;
    long nowNanos = loop.getNanos();
    List<DirectBatchOperation> listed = List.copyOf(operations);
    operations.clear();
    for (DirectBatchOperation operation : listed) {
      if (operation.isActive() && nowNanos - operation.deadlineNanos >= 0) {
        operation.expire();
      } else if (operation.isActive()) {
        addOperation(operation);
      }
    }
  }
}
