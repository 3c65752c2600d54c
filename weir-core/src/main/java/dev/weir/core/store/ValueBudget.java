package dev.weir.core.store;

import dev.weir.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Bounds the heap that stored values take on one node, from their load until they are encoded for a
 * socket. Whoever holds such values reserves their bytes first, and is refused if they do not fit
 * (journal/value-budget.md). Thread-safe.
 */
public final class ValueBudget {
  /** Repair and the scrub move the values of a larger key in parts of this size. */
  public static final long MAX_PART_BYTES = 2 << 20;

  /** Leaves room for the metadata in a peer frame. */
  private static final long MAX_READ_BYTES = 128 << 20;

  private static final long MAX_SMALL_BYTES = 16 << 10;

  /** What a reservation is for. */
  public enum Use {
    /** The store loads values for a client's read. */
    CLIENT_LOAD,
    /** The store loads values for background work, which large client reads leave room for. */
    BACKGROUND_LOAD,
    /** A coordinator collects a read's values, or a client's connection holds them. */
    RESULT
  }

  /** The bytes of one holder, initially 0. */
  public final class Reservation {
    private final Use use;
    private final AtomicLong usedBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    private Reservation(Use use) {
      this.use = use;
      this.usedBytes = use == Use.RESULT ? resultBytes : loadBytes;
    }

    /** Returns false, and reserves nothing, if {@code byteCount} more bytes do not fit. */
    public boolean tryAddBytes(long byteCount) {
      if (byteCount > 0 && usedBytes.get() + byteCount > getLimitBytes(use, byteCount)) {
        return false;
      }
      addBytes(byteCount);
      return true;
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

  /** Loads take up to 20% of {@code heapBytes}, and results 30%. */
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
    return loadBytes.get() + resultBytes.get();
  }

  private long getLimitBytes(Use use, long byteCount) {
    boolean isSmall = byteCount <= MAX_SMALL_BYTES;
    int percentage =
        switch (use) {
          case CLIENT_LOAD -> isSmall ? 20 : 14;
          case BACKGROUND_LOAD -> 18;
          case RESULT -> isSmall ? 30 : 28;
        };
    return heapBytes * percentage / 100;
  }
}
