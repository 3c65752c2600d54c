package dev.weir.client;

import java.util.concurrent.TimeUnit;

/**
 * Detects a suspension of the host, which stops the clock of every timeout. It cannot tell one from
 * a step of the wall clock. Event loop only.
 */
final class ClientSuspensionDetector {
  private static final long MIN_SUSPENSION_MS = 1_000;

  private long wallOffsetMs;
  private long lastReadingNanos;
  private long resumeNanos;
  private boolean hasResumed;

  ClientSuspensionDetector(long wallMs, long nowNanos) {
    wallOffsetMs = wallMs - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    lastReadingNanos = nowNanos;
  }

  boolean hasReadingSince(long timeNanos) {
    return lastReadingNanos - timeNanos >= 0;
  }

  /** Returns the nanoseconds since the previous call, on the clock that has advanced more. */
  long recordClocks(long wallMs, long nowNanos) {
    long elapsedNanos = nowNanos - lastReadingNanos;
    lastReadingNanos = nowNanos;
    long previousOffsetMs = wallOffsetMs;
    wallOffsetMs = wallMs - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    if (wallOffsetMs - previousOffsetMs >= MIN_SUSPENSION_MS) {
      resumeNanos = nowNanos;
      hasResumed = true;
    }
    return Math.max(
        elapsedNanos,
        TimeUnit.MILLISECONDS.toNanos(
            TimeUnit.NANOSECONDS.toMillis(elapsedNanos) + wallOffsetMs - previousOffsetMs));
  }

  boolean wasSuspendedAfter(long startNanos) {
    return hasResumed && resumeNanos - startNanos > 0;
  }
}
