package dev.weir.core.replication.hint;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Waits for the delivery of the hints that a node held at one moment. It goes by scans and not by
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

  /** Records a scan of the whole partition that every owner has confirmed. */
  void recordScan(int partitionIndex, long scanStartNanos) {
    for (Waiter waiter : waiters) {
      if (scanStartNanos - waiter.startNanos() > 0) {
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
