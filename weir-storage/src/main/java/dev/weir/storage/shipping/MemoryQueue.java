package dev.weir.storage.shipping;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Starts operations in order, each once its memory is reserved. A decoded page is several times the
 * size of the credits that admitted it, so pages wait here while they are still compressed. Event
 * loop only.
 */
final class MemoryQueue {
  private record Waiter(long byteCount, CompletableFuture<ValueBudget.Reservation> admission) {}

  private final EventLoop loop;
  private final ValueBudget budget;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private int runningCount;
  private long runningBytes;

  MemoryQueue(EventLoop loop, ValueBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  /** Fails if {@code byteCount} does not fit although no other operation is running. */
  <T> CompletableFuture<T> runOperation(
      long byteCount, Function<ValueBudget.Reservation, CompletableFuture<T>> operation) {
    var waiter = new Waiter(byteCount, new CompletableFuture<>());
    waiters.add(waiter);
    admitWaiters();
    return waiter
        .admission()
        .thenCompose(
            reservation ->
                Futures.startAction(() -> operation.apply(reservation))
                    .whenComplete(
                        (result, failure) -> {
                          reservation.release();
                          runningCount--;
                          runningBytes -= byteCount;
                          if (!waiters.isEmpty()) {
                            loop.executeBackground(this::admitWaiters);
                          }
                        }));
  }

  /** It takes at most half of the free budget, because the loads of values cannot wait. */
  private void admitWaiters() {
    while (!waiters.isEmpty()) {
      ValueBudget.Reservation reservation =
          budget.createReservation(ValueBudget.Use.BACKGROUND_LOAD);
      long byteCount = waiters.element().byteCount();
      if (runningCount > 0 && runningBytes + 2 * byteCount > reservation.getFreeBytes()) {
        return;
      }
      if (reservation.tryAddBytes(byteCount)) {
        runningCount++;
        runningBytes += byteCount;
        waiters.remove().admission().complete(reservation);
      } else {
        waiters
            .remove()
            .admission()
            .completeExceptionally(
                new StoreException("the node has no memory for a page: byteCount=" + byteCount));
      }
    }
  }
}
