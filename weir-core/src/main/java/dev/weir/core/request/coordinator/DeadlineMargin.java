package dev.weir.core.request.coordinator;

import dev.weir.core.runtime.EventLoop;

/**
 * Ends requests early while the event loop is slow, so that their errors still arrive in time. A
 * request waits up to one pass in its socket, one for its timer and one for the flush of its reply.
 *
 * <p>Thread ownership: the event loop.
 */
final class DeadlineMargin {
  private static final int PASSES_PER_REPLY = 3;

  /** The margin falls by this fraction of the time since it was measured. */
  private static final int DECAY_DIVISOR = 4;

  private final EventLoop loop;
  private final long timeoutNanos;
  private long marginNanos;
  private long measuredNanos;

  DeadlineMargin(EventLoop loop, long timeoutNanos) {
    this.loop = loop;
    this.timeoutNanos = timeoutNanos;
    this.measuredNanos = loop.getNanos();
  }

  /** Schedules {@code task}, and takes the timer's lateness as the duration of a pass. */
  void scheduleTimer(long delayNanos, Runnable task) {
    long dueNanos = loop.getNanos() + delayNanos;
    loop.schedule(
        delayNanos,
        () -> {
          long nowNanos = loop.getNanos();
          // Clients wait at least a fifth longer than the default timeout.
          long excessNanos = PASSES_PER_REPLY * (nowNanos - dueNanos) - timeoutNanos / 5;
          marginNanos = Math.max(getMarginNanos(nowNanos), Math.min(timeoutNanos / 2, excessNanos));
          measuredNanos = nowNanos;
          task.run();
        });
  }

  boolean isExpired(long deadlineNanos, long nowNanos) {
    return nowNanos + getMarginNanos(nowNanos) - deadlineNanos >= 0;
  }

  private long getMarginNanos(long nowNanos) {
    return Math.max(0, marginNanos - (nowNanos - measuredNanos) / DECAY_DIVISOR);
  }
}
