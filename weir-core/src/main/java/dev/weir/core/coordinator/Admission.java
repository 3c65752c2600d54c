package dev.weir.core.coordinator;

import dev.weir.protocol.ErrorCode;

/** Bounds the unfinished requests of one kind, so that overload is refused instead of queued. */
final class Admission {
  private final String kind;
  private final int maxCount;
  private final long maxBytes;
  private int activeCount;
  private long activeBytes;

  Admission(String kind, int maxCount, long maxBytes) {
    this.kind = kind;
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  boolean isFull() {
    return activeCount >= maxCount || activeBytes >= maxBytes;
  }

  /** Throws {@link RefusedException} if there is no capacity for one more request. */
  void checkCapacity() {
    if (isFull()) {
      throw new RefusedException(
          ErrorCode.OVERLOADED,
          activeCount + " " + kind + " of " + activeBytes + " bytes are in flight; retry later");
    }
  }

  void acquire(int sizeBytes) {
    activeCount++;
    activeBytes += sizeBytes;
  }

  void release(int sizeBytes) {
    activeCount--;
    activeBytes -= sizeBytes;
  }

  int getActiveCount() {
    return activeCount;
  }
}
