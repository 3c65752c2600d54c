package dev.weir.server.resp;

import dev.weir.core.store.ValueBudget;

/**
 * Counts the heap that the requests of all connections hold: incomplete ones and unanswered ones,
 * each up to {@code maxBytes}. Thread ownership: the event loop only.
 */
final class RequestBudget {
  /** Each connection may always hold this much of each kind. */
  static final long GUARANTEED_BYTES = 8192;

  private final long maxBytes;
  private final ValueBudget.Reservation heap;
  private long incompleteBytes;
  private long unansweredBytes;

  RequestBudget(long maxBytes, ValueBudget valueBudget) {
    heap = valueBudget.createReservation(ValueBudget.Use.REQUEST);
    this.maxBytes = maxBytes;
  }

  /** The guaranteed part is not counted, or many small requests would exclude all large ones. */
  void resizeIncompleteRequest(long oldBytes, long newBytes) {
    long delta = Math.max(GUARANTEED_BYTES, newBytes) - Math.max(GUARANTEED_BYTES, oldBytes);
    incompleteBytes += delta;
    heap.addBytes(delta);
  }

  /**
   * Returns the size that a request may reach, of which {@code ownBytes} are already counted. Half
   * of the memory is reserved for connections that write.
   */
  long getAvailableBytes(long ownBytes, boolean isWriter) {
    long freeBytes = (isWriter ? maxBytes : maxBytes / 2) - incompleteBytes;
    return Math.max(GUARANTEED_BYTES, Math.min(freeBytes, heap.getFreeBytes()) + ownBytes);
  }

  /** Returns whether slow senders must give up their memory, so that others can send. */
  boolean isEvictionDue() {
    return incompleteBytes > maxBytes / 4;
  }

  void addUnansweredBytes(long delta) {
    unansweredBytes += delta;
    heap.addBytes(delta);
  }

  /** Returns whether the unanswered requests have reached their limit. */
  boolean isExhausted() {
    return unansweredBytes >= maxBytes;
  }

  long getUsedBytes() {
    return incompleteBytes + unansweredBytes;
  }
}
