package dev.weir.storage.io;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Injects a delay or a stall before every sync of one node. Thread-safe. */
public final class DiskFaults {
  private static final long POLL_NANOS = 5_000_000;

  private volatile long syncDelayNanos;

  /** Delays every sync by {@code delay}, including those that are already waiting. */
  public void setSyncDelay(Duration delay) {
    if (delay.isNegative()) {
      throw new IllegalArgumentException("sync delay must not be negative: delay=" + delay);
    }
    syncDelayNanos = delay.toNanos();
  }

  /** Blocks every sync until {@link #clear} or {@link #setSyncDelay} is called. */
  public void stall() {
    syncDelayNanos = Long.MAX_VALUE;
  }

  public void clear() {
    syncDelayNanos = 0;
  }

  /** Blocks the calling I/O thread for the injected delay. */
  public void awaitSyncDelay() {
    if (syncDelayNanos == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    long remainingNanos;
    while ((remainingNanos = syncDelayNanos - (System.nanoTime() - startNanos)) > 0) {
      LockSupport.parkNanos(Math.min(remainingNanos, POLL_NANOS));
    }
  }
}
