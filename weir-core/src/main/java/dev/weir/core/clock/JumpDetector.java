package dev.weir.core.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Sums the amounts by which peers raise the stamp clock. A resumed node reads the frames that were
 * sent during its suspension, so one jump can arrive as many small ones.
 */
final class JumpDetector {
  /** A peer's monotonic clock runs fast while it is slewed, which chrony limits to a twelfth. */
  private static final int DRIFT_DIVISOR = 8;

  private final long toleranceMs;
  private long sumNanos;
  private long updateNanos;

  JumpDetector(long toleranceMs, long nowNanos) {
    this.toleranceMs = toleranceMs;
    this.updateNanos = nowNanos;
  }

  /** Returns the jump that {@code leadMs} would complete, or 0 within the tolerance. */
  long computeJumpMs(long leadMs, long nowNanos) {
    long jumpMs = NANOSECONDS.toMillis(getSumNanos(nowNanos)) + leadMs;
    return jumpMs > toleranceMs ? jumpMs : 0;
  }

  /** As {@link #computeJumpMs}, for a positive {@code leadMs}. Each jump is returned once. */
  long recordLead(long leadMs, long nowNanos) {
    long jumpMs = computeJumpMs(leadMs, nowNanos);
    sumNanos = jumpMs > 0 ? 0 : getSumNanos(nowNanos) + MILLISECONDS.toNanos(leadMs);
    updateNanos = nowNanos;
    return jumpMs;
  }

  private long getSumNanos(long nowNanos) {
    return Math.max(0, sumNanos - (nowNanos - updateNanos) / DRIFT_DIVISOR);
  }
}
