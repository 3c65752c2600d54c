package dev.weir.core.store;

/**
 * What monotonic clocks have proven about the ages of writes, on whichever node they are. It
 * answers for a range of stamps, so a file needs only an {@link ExpiryRange}.
 */
@FunctionalInterface
public interface AgeProof {
  /** Precedes every expiry stamp. */
  long UNPROVEN = Long.MIN_VALUE;

  /**
   * Returns a time T such that the real age of each write with a stamp from {@code minStampMs} to
   * {@code maxStampMs} is at least T minus its stamp; or {@link #UNPROVEN}.
   */
  long getProvenStampMs(long minStampMs, long maxStampMs);

  /** Returns the {@code Version.storageTime} of a copy that is stored now; 0 without an uptime. */
  default long readStorageTime() {
    return 0;
  }

  /** Returns a lower bound of the time since {@link #readStorageTime} gave {@code storageTime}. */
  default long getAgeMs(long storageTime) {
    return 0;
  }
}
