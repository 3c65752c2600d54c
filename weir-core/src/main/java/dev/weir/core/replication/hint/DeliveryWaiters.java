package dev.weir.core.replication.hint;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Waits for the delivery of the hints that a node held at one moment. It goes by cursors and not by
 * timestamps, because a later write can leave only a marker of an undelivered delete.
 */
final class DeliveryWaiters {
  private record Waiter(
      long startNanos, Set<Integer> partitionIndexes, CompletableFuture<Void> delivered) {}

  private final List<Waiter> waiters = new ArrayList<>();

  CompletableFuture<Void> addWaiter(long nowNanos, Set<Integer> partitionIndexes) {
    var waiter = new Waiter(nowNanos, partitionIndexes, new CompletableFuture<>());
    waiters.add(waiter);
    completeWaiters();
    return waiter.delivered();
  }

  /**
   * {@code isDelivered} tells whether every owner has the hints that the partition had at a time.
   */
  void recordDelivery(int partitionIndex, LongPredicate isDelivered) {
    for (Waiter waiter : waiters) {
      if (isDelivered.test(waiter.startNanos())) {
        waiter.partitionIndexes().remove(partitionIndex);
      }
    }
    completeWaiters();
  }

  void retainPartitions(Predicate<Integer> holdsHints) {
    waiters.forEach(waiter -> waiter.partitionIndexes().removeIf(holdsHints.negate()));
    completeWaiters();
  }

  private void completeWaiters() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.partitionIndexes().isEmpty()) {
        waiter.delivered().complete(null);
      }
    }
    waiters.removeIf(waiter -> waiter.delivered().isDone());
  }
}
