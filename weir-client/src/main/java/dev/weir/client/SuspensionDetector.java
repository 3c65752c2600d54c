package dev.weir.client;

import java.util.concurrent.TimeUnit;

/**
 * Detects a suspension of the host, which stops the clock of every timeout. It cannot tell one from
 * a step of the wall clock. Event loop only.
 */
final class SuspensionDetector {
  private static final long MIN_SUSPENSION_MS = 1_000;

  private long wallOffsetMs;
  private long resumeNanos;
  private boolean hasResumed;

  SuspensionDetector(long wallMs, long nowNanos) {
    wallOffsetMs = wallMs - TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  void recordClocks(long wallMs, long nowNanos) {
    long previousOffsetMs = wallOffsetMs;
    wallOffsetMs = wallMs - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    if (wallOffsetMs - previousOffsetMs >= MIN_SUSPENSION_MS) {
      resumeNanos = nowNanos;
      hasResumed = true;
    }
  }

  boolean wasSuspendedAfter(long startNanos) {
    return hasResumed && resumeNanos - startNanos > 0;
  }
}
