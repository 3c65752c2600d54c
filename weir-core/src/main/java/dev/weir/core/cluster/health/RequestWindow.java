package dev.weir.core.cluster.health;

import java.util.ArrayDeque;

/**
 * The foreground requests that one peer has not answered, oldest first.
 *
 * <p>Invariant: each slot is released exactly once, on its reply, its timeout or the loss of the
 * connection.
 *
 * <p>Thread ownership: the event loop.
 */
public final class RequestWindow {
  /** One request's share of a window. */
  public abstract static class Slot {
    private long sentNanos;
    private int sizeBytes;
    private boolean isPending;

    public long getSentNanos() {
      return sentNanos;
    }

    public boolean isPending() {
      return isPending;
    }

    /** Runs after the window has released this slot without a reply. */
    protected abstract void onAbandoned();
  }

  private final int maxCount;
  private final long maxBytes;

  /** The first slot is always pending. Later ones may have been released. */
  private final ArrayDeque<Slot> slots = new ArrayDeque<>();

  private int pendingCount;
  private long pendingBytes;

  RequestWindow(int maxCount, long maxBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  public boolean isFull() {
    return pendingCount >= maxCount || pendingBytes >= maxBytes;
  }

  public void acquire(Slot slot, int sizeBytes, long nowNanos) {
    slot.sentNanos = nowNanos;
    slot.sizeBytes = sizeBytes;
    slot.isPending = true;
    slots.addLast(slot);
    pendingCount++;
    pendingBytes += sizeBytes;
  }

  public void release(Slot slot) {
    slot.isPending = false;
    pendingCount--;
    pendingBytes -= slot.sizeBytes;
    while (!slots.isEmpty() && !slots.getFirst().isPending) {
      slots.removeFirst();
    }
  }

  /** Returns the age of the oldest pending request, or 0. */
  public long getOldestAgeNanos(long nowNanos) {
    return slots.isEmpty() ? 0 : nowNanos - slots.getFirst().sentNanos;
  }

  int getPendingCount() {
    return pendingCount;
  }

  /** Abandons the requests that are now pending and at least {@code minAgeNanos} old. */
  void abandonRequests(long minAgeNanos, long nowNanos) {
    var abandoned = new ArrayDeque<Slot>();
    while (!slots.isEmpty() && getOldestAgeNanos(nowNanos) >= minAgeNanos) {
      abandoned.add(slots.getFirst());
      release(slots.getFirst());
    }
    abandoned.forEach(Slot::onAbandoned);
  }
}
