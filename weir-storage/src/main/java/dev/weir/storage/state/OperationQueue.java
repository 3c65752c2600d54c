package dev.weir.storage.state;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Operations in start order, which finish in any order. Event loop only. */
public final class OperationQueue<T extends OperationQueue.Operation> {
  /** The queue's bookkeeping in each operation. */
  public static class Operation {
    boolean isFinished;
    @Nullable CompletableFuture<Void> barrier;
  }

  /** Invariant: the first operation is unfinished. */
  private final ArrayDeque<T> operations = new ArrayDeque<>();

  public void addOperation(T operation) {
    operations.add(operation);
  }

  public void finishOperation(T operation) {
    operation.isFinished = true;
    while (!operations.isEmpty() && operations.getFirst().isFinished) {
      CompletableFuture<Void> barrier = operations.remove().barrier;
      if (barrier != null) {
        barrier.complete(null);
      }
    }
  }

  /** Completes when every operation added so far has finished. */
  public CompletableFuture<Void> awaitEarlierOperations() {
    T last = operations.peekLast();
    if (last == null) {
      return CompletableFuture.completedFuture(null);
    }
    if (last.barrier == null) {
      last.barrier = new CompletableFuture<>();
    }
    return last.barrier;
  }

  public @Nullable T getOldestUnfinished() {
    return operations.peekFirst();
  }
}
