package dev.weir.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap of the replies that the client holds, from before their allocation until their
 * future has completed. A reply that does not fit is discarded while it arrives. Thread-safe.
 */
final class ResultBudget {
  /**
   * The first bytes of a reply are a fixed cost of its operation, which {@link ClientAdmission}
   * limits.
   */
  static final int UNCOUNTED_BYTES = 2 << 10;

  /** Replies up to this size have a reserve, so that large ones cannot exclude them. */
  static final int MAX_SMALL_BYTES = 32 << 10;

  private static final int HEAP_DIVISOR = 8;

  /** The reserve for small replies is this fraction of {@link #maxBytes}. */
  private static final int RESERVE_DIVISOR = 8;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ResultBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static ResultBudget createForHeap() {
    return new ResultBudget(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  /**
   * Adds {@code addedBytes} to a reply that has reserved {@code heldBytes}, if they fit. One reply
   * at a time may exceed the limit, so that a small heap makes no key unreadable.
   */
  boolean tryReserve(long heldBytes, long addedBytes) {
    long reserveBytes = maxBytes / RESERVE_DIVISOR;
    long replyBytes = heldBytes + addedBytes;
    long totalBytes = usedBytes.addAndGet(addedBytes);
    if (totalBytes <= maxBytes + (replyBytes <= MAX_SMALL_BYTES ? reserveBytes : 0)
        || totalBytes - replyBytes <= reserveBytes) {
      return true;
    }
    release(addedBytes);
    return false;
  }

  /**
   * Returns whether a reply that has reserved {@code heldBytes} may wait for a second vote. Such
   * replies leave room for those that complete an operation at once.
   */
  boolean canRetain(long heldBytes) {
    return heldBytes == 0 || usedBytes.get() - heldBytes <= maxBytes / 2;
  }

  void release(long byteCount) {
    if (byteCount > 0) {
      usedBytes.addAndGet(-byteCount);
    }
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
