package dev.weir.server.loop;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how long a pass runs background tasks, during which it reads no socket. A lasting backlog
 * gets twice the foreground's time, so that repair progresses on a saturated node. A short one does
 * not, because that would prolong every pause of the loop (journal/fault-latency.md).
 *
 * <p>Thread ownership: the event loop only.
 */
final class BackgroundSlice {
  private static final long MIN_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LASTING_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private long lastEmptyNanos;

  BackgroundSlice(long nowNanos) {
    lastEmptyNanos = nowNanos;
  }

  /** Records that a pass has ended with no background task queued. */
  void recordEmptyQueue(long nowNanos) {
    lastEmptyNanos = nowNanos;
  }

  /** Returns the slice of a pass whose foreground work ran from {@code startNanos} until now. */
  long computeNanos(long startNanos, long nowNanos) {
    return nowNanos - lastEmptyNanos < LASTING_BACKLOG_NANOS
        ? MIN_SLICE_NANOS
        : Math.max(MIN_SLICE_NANOS, 2 * (nowNanos - startNanos));
  }
}
