package dev.weir.server.http;

import dev.weir.core.store.ValueBudget;
import dev.weir.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bodies of one kind that all HTTP connections hold. Thread-safe. */
final class BodyBudget {
  /** Small bodies always pass, so that large ones cannot lock them out. */
  static final long GUARANTEED_BYTES = 8192;

  /** A request's buffer grows by doubling, and a reply has its values and their encoding. */
  private static final int COPY_COUNT = 2;

  private final long maxBytes;
  private final ValueBudget valueBudget;
  private final ValueBudget.Use use;
  private final AtomicLong usedBytes = new AtomicLong();

  BodyBudget(long maxBytes, ValueBudget valueBudget, ValueBudget.Use use) {
    this.valueBudget = valueBudget;
    this.use = use;
    this.maxBytes = maxBytes;
  }

  /** One connection's part of the budget. */
  final class Reservation {
    private final AtomicLong heldBytes = new AtomicLong();
    private final ValueBudget.Reservation heap = valueBudget.createReservation(use);

    /** Throws {@link HttpError} if {@code byteCount} more bytes do not fit. */
    void addBytes(long byteCount) {
      if (heldBytes.get() + byteCount <= GUARANTEED_BYTES) {
        heap.addBytes(COPY_COUNT * byteCount);
      } else if (usedBytes.get() + byteCount > maxBytes
          || !heap.tryAddBytes(COPY_COUNT * byteCount)) {
        throw HttpError.of(ErrorCode.OVERLOADED, "too many large HTTP bodies are buffered");
      }
      heldBytes.addAndGet(byteCount);
      usedBytes.addAndGet(byteCount);
    }

    /** Returns whether this body should make room for others, given that it arrives slowly. */
    boolean isEvictionDue() {
      return heldBytes.get() > GUARANTEED_BYTES && usedBytes.get() > maxBytes / 2;
    }

    void release() {
      shrinkTo(0);
    }

    void shrinkTo(long byteCount) {
      long delta = byteCount - heldBytes.getAndSet(byteCount);
      usedBytes.addAndGet(delta);
      heap.addBytes(COPY_COUNT * delta);
    }
  }
}
