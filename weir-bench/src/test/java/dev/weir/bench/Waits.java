package dev.weir.bench;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

final class Waits {
  private Waits() {}

  /** The test's own timeout ends the wait, by an interrupt. */
  static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
