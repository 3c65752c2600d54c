package dev.weir.core.store;

import dev.weir.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Bounds the heap that values take on one node: those of requests, and stored ones from their load
 * until they are encoded for a socket. Whoever holds values reserves their bytes first, and is
 * refused if they do not fit (journal/value-budget.md). Thread-safe.
 */
public final class ValueBudget {
  /** Repair and backup move the values of a larger key in parts of this size. */
  public static final long MAX_PART_BYTES = 2 << 20;

  /** Leaves room for the metadata in a peer frame. */
  private static final long MAX_READ_BYTES = 128 << 20;

  private static final long MAX_SMALL_BYTES = 32 << 10;

  /** Small values may exceed the limit of their use by this part of the heap. */
  private static final int SMALL_VALUE_PERCENTAGE = 6;

  /** The total up to which small values are admitted, so that large ones cannot exclude them. */
  private static final int MAX_TOTAL_PERCENTAGE = 64;

  /** What a reservation is for. */
  public enum Use {
    /** The store loads values for a client's read. */
    CLIENT_LOAD(14, 48),
    /** The store loads values for background work, which large client reads leave room for. */
    BACKGROUND_LOAD(18, 60),
    /** A coordinator collects a read's values, or a client's connection holds them. */
    RESULT(28, 48),
    /** A client's request arrives or waits for its answer. Reads leave room for these. */
    REQUEST(58, 58);

    /** The limit for this use, as a percentage of the heap. Both kinds of load count together. */
    private final int ownPercentage;

    /** The limit for all uses together, up to which this one is admitted. */
    private final int totalPercentage;

    Use(int ownPercentage, int totalPercentage) {
      this.ownPercentage = ownPercentage;
      this.totalPercentage = totalPercentage;
    }
  }

  /** The bytes of one holder, initially 0. */
  public final class Reservation {
    private final Use use;
    private final AtomicLong usedBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    private Reservation(Use use) {
      this.use = use;
      this.usedBytes =
          switch (use) {
            case CLIENT_LOAD, BACKGROUND_LOAD -> loadBytes;
            case RESULT -> resultBytes;
            case REQUEST -> requestBytes;
          };
    }

    /** Returns false, and reserves nothing, if {@code byteCount} more bytes do not fit. */
    public boolean tryAddBytes(long byteCount) {
      if (byteCount > 0
          && byteCount > getFreeBytes(heldBytes.get() + byteCount <= MAX_SMALL_BYTES)) {
        return false;
      }
      addBytes(byteCount);
      return true;
    }

    /** Returns the most bytes that a large value can add now. It may be negative. */
    public long getFreeBytes() {
      return getFreeBytes(/* isSmall= */ false);
    }

    private long getFreeBytes(boolean isSmall) {
      int slack = isSmall ? SMALL_VALUE_PERCENTAGE : 0;
      return Math.min(
          heapBytes * (use.ownPercentage + slack) / 100 - usedBytes.get(),
          heapBytes * (isSmall ? MAX_TOTAL_PERCENTAGE : use.totalPercentage) / 100
              - getUsedBytes());
    }

    /** Skips the check, for bytes that have another bound. A negative count returns bytes. */
    public void addBytes(long byteCount) {
      heldBytes.addAndGet(byteCount);
      usedBytes.addAndGet(byteCount);
    }

    /** Returns all bytes. The reservation can be used again. */
    public void release() {
      usedBytes.addAndGet(-heldBytes.getAndSet(0));
    }
  }

  private final long heapBytes;

  /** Counted apart, so that a stalled disk does not fail the reads that this node coordinates. */
  private final AtomicLong loadBytes = new AtomicLong();

  private final AtomicLong resultBytes = new AtomicLong();
  private final AtomicLong requestBytes = new AtomicLong();

  public ValueBudget(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Returns the most bytes of one key's values that a read returns: 80 MiB on the default heap. */
  public long getMaxReadBytes() {
    return Math.min(MAX_READ_BYTES, heapBytes / 8);
  }

  public Reservation createReservation(Use use) {
    return new Reservation(use);
  }

  /** Gives {@code action} a reservation that ends in the task that completes its result. */
  public <T> CompletableFuture<T> runWithReservation(
      Use use, Function<Reservation, CompletableFuture<T>> action) {
    Reservation reservation = createReservation(use);
    return Futures.startAction(() -> action.apply(reservation))
        .whenComplete((result, failure) -> reservation.release());
  }

  public long getUsedBytes() {
    return loadBytes.get() + resultBytes.get() + requestBytes.get();
  }
}
