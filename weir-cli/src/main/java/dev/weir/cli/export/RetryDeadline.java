package dev.weir.cli.export;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Ends the retries of a page. A pause of this process says nothing about the cluster, so a gap
 * between two readings of the clock counts for at most a second. Thread-safe.
 */
final class RetryDeadline {
  private static final long TICK_MS = 200;
  private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LongSupplier clockNanos;
  private long remainingNanos;
  private long lastReadingNanos;

  RetryDeadline(Duration timeout, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    remainingNanos = timeout.toNanos();
    lastReadingNanos = clockNanos.getAsLong();
  }

  /** Reads the clock at each tick, until {@code result} completes. */
  void startTimer(Future<?> result) {
    CompletableFuture.delayedExecutor(TICK_MS, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (!result.isDone() && !isExpired()) {
                startTimer(result);
              }
            });
  }

  synchronized boolean isExpired() {
    long nowNanos = clockNanos.getAsLong();
    remainingNanos -= Math.min(nowNanos - lastReadingNanos, MAX_STEP_NANOS);
    lastReadingNanos = nowNanos;
    return remainingNanos <= 0;
  }
}
