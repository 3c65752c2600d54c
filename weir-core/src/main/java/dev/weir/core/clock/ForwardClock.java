package dev.weir.core.clock;

/** A time that advances with a monotonic clock, can be raised, and never falls. */
final class ForwardClock {
  private static final long NANOS_PER_MS = 1_000_000;

  /** The time at {@link #baseNanos}, or 0 until the clock starts. */
  private long baseMs;

  private long baseNanos;
  private boolean isSlewing;

  boolean isStarted() {
    return baseMs != 0;
  }

  /** Returns 0 until the clock has started. */
  long getMillis(long nowNanos) {
    return isStarted() ? baseMs + getCountedNanos(nowNanos) / NANOS_PER_MS : 0;
  }

  private long getCountedNanos(long nowNanos) {
    long elapsedNanos = nowNanos - baseNanos;
    return isSlewing
        ? elapsedNanos - elapsedNanos / ClusterMonotonicClock.SLEW_DIVISOR
        : elapsedNanos;
  }

  /** Returns how far {@code timeMs} was ahead, or 0. */
  long raiseTo(long timeMs, long nowNanos) {
    long leadMs = Math.max(0, timeMs - getMillis(nowNanos));
    if (leadMs > 0) {
      baseMs = timeMs;
      baseNanos = nowNanos;
    }
    return leadMs;
  }

  void setSlewing(boolean newIsSlewing, long nowNanos) {
    if (newIsSlewing != isSlewing && isStarted()) {
      long countedNanos = getCountedNanos(nowNanos);
      baseMs += countedNanos / NANOS_PER_MS;
      baseNanos = nowNanos - countedNanos % NANOS_PER_MS;
      isSlewing = newIsSlewing;
    }
  }
}
