package dev.weir.server.resp;

import dev.weir.core.store.ValueBudget;
import dev.weir.server.loop.DirectMemoryLimits;

/** Counts the reply bytes that all connections hold. Thread ownership: the event loop only. */
final class ReplyBudget {
  private static final long MAX_GUARANTEED_BYTES = 8 * 1024;

  /** Holds one key with the maximum number of maximum-size siblings. */
  private static final long MAX_CONNECTION_BYTES = 66L << 20;

  private final long maxBytes;

  /** Each connection may always hold this much, so clients that do not read starve no other. */
  private final long guaranteedBytes;

  /** The results that wait for their turn to be encoded. */
  private final ValueBudget.Reservation heap;

  private long usedBytes;

  ReplyBudget(
      long maxBytes, int maxConnectionCount, DirectMemoryLimits limits, ValueBudget valueBudget) {
    heap = valueBudget.createReservation(ValueBudget.Use.RESULT);
    this.maxBytes = Math.min(maxBytes, limits.getSharedReplyBytes());
    guaranteedBytes =
        Math.min(MAX_GUARANTEED_BYTES, limits.getGuaranteedReplyBytes() / maxConnectionCount);
  }

  /** Returns whether a connection must send the {@code heldBytes} before it adds any reply. */
  boolean isExhausted(long heldBytes) {
    return usedBytes >= maxBytes && heldBytes > guaranteedBytes;
  }

  /** Returns whether a connection that holds {@code heldBytes} may add {@code replyBytes}. */
  boolean hasCapacity(long heldBytes, long replyBytes) {
    return heldBytes + replyBytes <= guaranteedBytes
        || (heldBytes < MAX_CONNECTION_BYTES && usedBytes + replyBytes <= maxBytes);
  }

  /**
   * Counts a result that is not encoded yet, if {@link #hasCapacity} holds and the heap has room.
   */
  boolean tryAddResult(long heldBytes, long replyBytes) {
    if (heldBytes + replyBytes <= guaranteedBytes) {
      heap.addBytes(replyBytes);
    } else if (!hasCapacity(heldBytes, replyBytes) || !heap.tryAddBytes(replyBytes)) {
      return false;
    }
    usedBytes += replyBytes;
    return true;
  }

  void removeResult(long replyBytes) {
    heap.addBytes(-replyBytes);
    usedBytes -= replyBytes;
  }

  void addBytes(long delta) {
    usedBytes += delta;
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
