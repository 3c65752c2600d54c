package dev.weir.core.request.coordinator;

import dev.weir.protocol.ErrorCode;

/** Bounds the unfinished requests of one kind, so that overload is refused instead of queued. */
final class Admission {
  /** Enough requests to keep batches full on a node that is very slow. */
  private static final int MIN_COUNT_LIMIT = 256;

  private final String kind;
  private final int maxCount;
  private final long maxBytes;
  private int countLimit;
  private int activeCount;
  private long activeBytes;

  Admission(String kind, int maxCount, long maxBytes) {
    this.kind = kind;
    this.maxCount = maxCount;
    this.countLimit = maxCount;
    this.maxBytes = maxBytes;
  }

  boolean isFull() {
    return activeCount >= countLimit || activeBytes >= maxBytes;
  }

  /** Throws {@link RefusedException} if there is no capacity for one more request. */
  void checkCapacity() {
    if (isFull()) {
      throw new RefusedException(
          ErrorCode.OVERLOADED,
          activeCount + " " + kind + " of " + activeBytes + " bytes are in flight; retry later");
    }
  }

  /**
   * Lowers the count limit while {@code isCongested}, and raises it otherwise. A fixed limit that
   * suits a warm node queues more than a deadline of work on a cold one, and all of it times out.
   */
  void adaptLimit(boolean isCongested) {
    int target = isCongested ? Math.min(countLimit, activeCount) * 7 / 8 : countLimit * 9 / 8;
    countLimit = Math.min(maxCount, Math.max(MIN_COUNT_LIMIT, target));
  }

  void acquire(int sizeBytes) {
    acquire(1, sizeBytes);
  }

  void acquire(int requestCount, long sizeBytes) {
    activeCount += requestCount;
    activeBytes += sizeBytes;
  }

  void release(int sizeBytes) {
    release(1, sizeBytes);
  }

  void release(int requestCount, long sizeBytes) {
    activeCount -= requestCount;
    activeBytes -= sizeBytes;
  }

  int getCountLimit() {
    return countLimit;
  }

  int getActiveCount() {
    return activeCount;
  }
}
