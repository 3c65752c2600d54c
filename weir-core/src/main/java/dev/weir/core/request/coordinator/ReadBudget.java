package dev.weir.core.request.coordinator;

import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.Limits;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Bounds the value bytes that this node's reads have in flight. They take heap on every replica,
 * and share the peer connections with writes (journal/overload.md).
 *
 * <p>A size is unknown until a replica has looked, so a read starts with a small allowance. A
 * replica answers with the size alone if that is too small, and the read then waits here.
 *
 * <p>Thread ownership: the event loop.
 */
final class ReadBudget {
  static final String OVERLOAD_MESSAGE = "too many large values are being read; retry later";
  static final long MIN_UNRESERVED_LIMIT_BYTES = 8 << 10;
  private static final long MAX_RESERVED_BYTES = 4 << 20;

  /** One read's bytes, waiting or granted. */
  final class Reservation {
    private final long sizeBytes;
    private final Runnable grantListener;
    private final Runnable refusalListener;
    private final ValueBudget.Reservation heap =
        valueBudget.createReservation(ValueBudget.Use.RESULT);
    private long replyBytes;
    private boolean isGranted;

    private Reservation(long sizeBytes, Runnable grantListener, Runnable refusalListener) {
      this.refusalListener = refusalListener;
      this.sizeBytes = sizeBytes;
      replyBytes = Math.min(sizeBytes, ValueBudget.MAX_PART_BYTES);
      this.grantListener = grantListener;
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    /** Returns the value bytes that one reply may have. */
    long getReplyBytes() {
      return replyBytes;
    }

    /**
     * Raises {@link #getReplyBytes} to {@code minBytes} or the read's size, if the heap has room.
     */
    boolean tryRaiseReplyBytes(long minBytes) {
      long addedBytes = Math.max(0, Math.min(minBytes, sizeBytes) - replyBytes);
      boolean isAdded = heap.tryAddBytes(addedBytes);
      replyBytes += isAdded ? addedBytes : 0;
      return isAdded;
    }

    boolean isGranted() {
      return isGranted;
    }

    /** Returns the bytes, or ends the wait. */
    void release() {
      reservedBytes -= isGranted ? sizeBytes : 0;
      isGranted = false;
      heap.release();
      waiting.remove(this);
      scheduleGrants();
    }
  }

  private final Executor loop;
  private final ValueBudget valueBudget;
  private final Set<Reservation> waiting = new LinkedHashSet<>();
  private long reservedBytes;

  ReadBudget(Executor loop, ValueBudget valueBudget) {
    this.valueBudget = valueBudget;
    this.loop = loop;
  }

  /** Lets a lone read take one round trip, whatever its value's size. */
  static long getUnreservedLimitBytes(int otherReadCount) {
    return Math.max(MIN_UNRESERVED_LIMIT_BYTES, Limits.MAX_VALUE_BYTES / (otherReadCount + 1));
  }

  /**
   * Reserves {@code valueBytes} and room for growth, up to {@link ValueBudget#getMaxReadBytes}. One
   * listener runs in a later task: {@code refusalListener} if unsent results fill the heap's share.
   */
  Reservation reserve(long valueBytes, Runnable grantListener, Runnable refusalListener) {
    long sizeBytes = Math.min(valueBytes + valueBytes / 8, valueBudget.getMaxReadBytes());
    var reservation = new Reservation(sizeBytes, grantListener, refusalListener);
    waiting.add(reservation);
    scheduleGrants();
    return reservation;
  }

  private void scheduleGrants() {
    if (!waiting.isEmpty() && reservedBytes < MAX_RESERVED_BYTES) {
      loop.execute(this::grantReservations);
    }
  }

  private void grantReservations() {
    while (!waiting.isEmpty() && reservedBytes < MAX_RESERVED_BYTES) {
      Reservation first = waiting.iterator().next();
      waiting.remove(first);
      // A read holds one copy of the values while it decodes a reply.
      if (!first.heap.tryAddBytes(first.sizeBytes + first.replyBytes)) {
        first.refusalListener.run();
        continue;
      }
      first.isGranted = true;
      reservedBytes += first.sizeBytes;
      first.grantListener.run();
    }
  }
}
