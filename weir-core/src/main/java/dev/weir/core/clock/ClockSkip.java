package dev.weir.core.clock;

/**
 * The last time that an estimate or a restore moved the stamp clock ahead of its measured time, or
 * that a running node's clock jumped after a standstill. Between two later stamps of confirmed
 * clocks, at least their difference has passed. Nodes adopt the latest with each clock sample.
 *
 * @param stampMs the clock after that skip
 * @param skippedMs the lowest {@link ClusterMonotonicClock#getSkippedMs} since then
 */
public record ClockSkip(long stampMs, long skippedMs) {
  ClockSkip raiseTo(long newStampMs) {
    return newStampMs > stampMs ? new ClockSkip(newStampMs, skippedMs) : this;
  }

  /** Returns the last skip of a clock that now has these values. Small skips add up. */
  ClockSkip followClock(long newStampMs, long newSkippedMs) {
    if (newSkippedMs - skippedMs > ClusterMonotonicClock.TOLERANCE_MS) {
      return new ClockSkip(newStampMs, newSkippedMs);
    }
    return newSkippedMs < skippedMs ? new ClockSkip(stampMs, newSkippedMs) : this;
  }
}
