package dev.weir.storage.io;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Splits long work on an I/O thread into slices, so that it never holds a core for long. */
public final class Pacer implements Runnable {
  private static final long PAUSE_NANOS = 2_000_000;

  private final int unitsPerSlice;
  private final BooleanSupplier isUrgent;
  private long unitCount;

  public Pacer(int unitsPerSlice, BooleanSupplier isUrgent) {
    this.unitsPerSlice = unitsPerSlice;
    this.isUrgent = isUrgent;
  }

  /** Counts one unit of work, and sleeps at the end of a slice unless the work is urgent. */
  @Override
  public void run() {
    if (++unitCount % unitsPerSlice == 0 && !isUrgent.getAsBoolean()) {
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}
