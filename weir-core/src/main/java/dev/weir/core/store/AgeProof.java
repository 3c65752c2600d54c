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

  /** Returns the stored {@code Version.copyAge} of a copy that is {@code ageMs} old, or 0. */
  default long encodeCopyAge(long ageMs) {
    return 0;
  }

  /** Returns a lower bound of the present age of a copy with that result of the other method. */
  default long decodeCopyAgeMs(long copyAge) {
    return 0;
  }
}
