package dev.weir.core.runtime;

import org.jspecify.annotations.Nullable;

/**
 * The progress of unfinished work, in the unit of that work.
 *
 * @param remainingSeconds an estimate at the recent rate, or null if there is none
 */
public record WorkProgress(
    long doneCount, long remainingCount, double ratePerSecond, @Nullable Long remainingSeconds) {

  /** Returns the total of this work and {@code other}, which run in parallel. */
  public WorkProgress addParallel(WorkProgress other) {
    return new WorkProgress(
        doneCount + other.doneCount,
        remainingCount + other.remainingCount,
        ratePerSecond + other.ratePerSecond,
        remainingSeconds == null || other.remainingSeconds == null
            ? null
            : Math.max(remainingSeconds, other.remainingSeconds));
  }
}
