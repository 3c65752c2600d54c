package dev.weir.core.replication.pull;

import dev.weir.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the pulls of one priority that run from one source. A partition queues at all its sources
 * and runs at the first with a free slot, so each source serves in proportion to its speed.
 *
 * <p>Thread ownership: the event loop.
 */
final class SourceSlots {

  /**
   * The limit while a long pull runs. These use all of the source's credits, and more would only
   * keep their partitions from a source that finishes earlier.
   */
  private static final int LONG_PULL_SLOT_COUNT = 4;

  private static final long LONG_PULL_KEY_COUNT = 16_384;

  /**
   * A request for a slot. The partition with the fewest usable copies is served first, and then the
   * one that has been busy longest, so that partitions become complete one after another.
   *
   * @param sequence unique, and increasing with the time of the request
   */
  record Request(
      int usableCopyCount,
      long busySinceNanos,
      long sequence,
      Runnable onGrant,
      LongSupplier latencyNanos,
      LongSupplier remainingKeyCount) {}

  private final EventLoop loop;
  private final IntSupplier maxSlotCount;
  private final TreeSet<Request> queued =
      new TreeSet<>(
          Comparator.comparingInt(Request::usableCopyCount)
              .thenComparingLong(Request::busySinceNanos)
              .thenComparingLong(Request::sequence));
  private final Set<Request> granted = new HashSet<>();
  private long requestCount;

  SourceSlots(EventLoop loop, IntSupplier maxSlotCount) {
    this.maxSlotCount = maxSlotCount;
    this.loop = loop;
  }

  Request createRequest(
      int usableCopyCount,
      long busySinceNanos,
      Runnable onGrant,
      LongSupplier latencyNanos,
      LongSupplier remainingKeyCount) {
    return new Request(
        usableCopyCount, busySinceNanos, ++requestCount, onGrant, latencyNanos, remainingKeyCount);
  }

  /** Returns the highest latency per page of the running pulls, or 0 without any. */
  long getLatencyNanos() {
    long maxNanos = 0;
    for (Request request : granted) {
      maxNanos = Math.max(maxNanos, request.latencyNanos().getAsLong());
    }
    return maxNanos;
  }

  boolean hasGrantedSlot() {
    return !granted.isEmpty();
  }

  boolean isGranted(Request request) {
    return granted.contains(request);
  }

  /** Grants a slot in a later task. Does nothing if {@code request} is queued or granted. */
  void acquireSlot(Request request) {
    if (!isGranted(request) && queued.add(request)) {
      loop.execute(this::grantSlot);
    }
  }

  /** Frees the slot of {@code request}, or removes it from the queue. */
  void releaseSlot(Request request) {
    queued.remove(request);
    if (granted.remove(request)) {
      loop.execute(this::grantSlot);
    }
  }

  /** Grants one slot per task, so that idle sources take turns. */
  private void grantSlot() {
    if (!queued.isEmpty() && granted.size() < getSlotCount()) {
      Request request = queued.first();
      queued.remove(request);
      granted.add(request);
      request.onGrant().run();
      loop.execute(this::grantSlot);
    }
  }

  private int getSlotCount() {
    return granted.stream().anyMatch(it -> it.remainingKeyCount().getAsLong() > LONG_PULL_KEY_COUNT)
        ? Math.min(LONG_PULL_SLOT_COUNT, maxSlotCount.getAsInt())
        : maxSlotCount.getAsInt();
  }
}
