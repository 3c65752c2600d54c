package dev.weir.core.request.coordinator;

import java.util.concurrent.TimeUnit;

/**
 * How many running reads the replicas can serve promptly. Further ones would only lengthen the
 * queues of their disks, until every read misses its deadline (journal/read-floods.md).
 *
 * <p>Thread ownership: the event loop.
 */
final class ReadConcurrencyLimit {
  /** Above the time after which a read without a quorum counts as stalled, and no longer here. */
  private static final long MAX_PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /**
   * Below the length of an interval, so that the limit cannot double twice before a read is slow.
   */
  private static final long MAX_GROWTH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MIN_COUNT = 16;
  private static final int INITIAL_COUNT = 64;

  private int countLimit = INITIAL_COUNT;
  private int peakRunningCount;
  private long maxAgeNanos;

  int getCountLimit() {
    return countLimit;
  }

  /** Takes a sample of a read that is one of {@code runningCount}. */
  void recordRead(long ageNanos, int runningCount) {
    maxAgeNanos = Math.max(maxAgeNanos, ageNanos);
    peakRunningCount = Math.max(peakRunningCount, runningCount);
  }

  /** Only a limit that was in use grows, so a burst after an idle period starts small. */
  void closeInterval() {
    if (maxAgeNanos > MAX_PROMPT_NANOS) {
      countLimit = Math.max(MIN_COUNT, countLimit / 2);
    } else {
      int grownCount = maxAgeNanos > MAX_GROWTH_NANOS ? countLimit * 9 / 8 : countLimit * 2;
      countLimit = Math.min(grownCount, Math.max(INITIAL_COUNT, 2 * peakRunningCount));
    }
    maxAgeNanos = 0;
    peakRunningCount = 0;
  }
}
