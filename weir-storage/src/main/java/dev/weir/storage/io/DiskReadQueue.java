package dev.weir.storage.io;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Orders the disk reads of clients, so that an overloaded disk still does useful work. Behind a
 * long queue the newest read goes first, because in arrival order every read would finish just
 * after its deadline. A read whose deadline has passed is dropped. Thread-safe.
 */
public final class DiskReadQueue {
  private record Entry(Runnable read, Runnable timeoutHandler, long submitNanos) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final long timeoutNanos;
  private final LongSupplier clock;

  public DiskReadQueue(long timeoutNanos, LongSupplier clock) {
    this.timeoutNanos = timeoutNanos;
    this.clock = clock;
  }

  synchronized void addRead(Runnable read, Runnable timeoutHandler) {
    entries.add(new Entry(read, timeoutHandler, clock.getAsLong()));
  }

  /** Returns the next read, or its timeout handler. Call once after each {@link #addRead}. */
  synchronized Runnable takeNext() {
    long waitNanos = clock.getAsLong() - entries.getFirst().submitNanos();
    if (waitNanos >= timeoutNanos) {
      return entries.removeFirst().timeoutHandler();
    }
    boolean isLong = waitNanos > timeoutNanos / 2;
    return (isLong ? entries.removeLast() : entries.removeFirst()).read();
  }
}
