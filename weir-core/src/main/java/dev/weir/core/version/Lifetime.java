package dev.weir.core.version;

import java.util.Comparator;

/**
 * The times of one attempt of a write. A join keeps the highest lifetime of a dot, so that every
 * acknowledged attempt gets its whole TTL. The components are those of {@link Version}.
 */
public record Lifetime(
    long writeStampMs, long writtenAtMs, long ttlMs, boolean isUnconfirmed, long arrivalDelayMs)
    implements Comparable<Lifetime> {

  /** Bounds are rounded, so their order can differ from that of the expiry stamps. */
  private static final Comparator<Lifetime> ORDER =
      Comparator.comparingLong(Lifetime::getExpiryStampMs)
          .thenComparingLong(Lifetime::writeStampMs)
          .thenComparingLong(Lifetime::writtenAtMs)
          .thenComparing(Lifetime::isUnconfirmed)
          .thenComparingLong(Lifetime::arrivalDelayMs);

  long getExpiryStampMs() {
    return ttlMs == Version.NEVER_EXPIRES ? ttlMs : writeStampMs + ttlMs;
  }

  long getHash() {
    return Key.HASHER.hashLongLongLongToLong(
        writeStampMs, writtenAtMs, ttlMs + hashOptionalFields(isUnconfirmed, arrivalDelayMs));
  }

  /** Is 0 for the defaults, so that a version of an earlier release keeps its hash. */
  static long hashOptionalFields(boolean isUnconfirmed, long arrivalDelayMs) {
    return Long.reverse(2 * arrivalDelayMs + (isUnconfirmed ? 1 : 0));
  }

  @Override
  public int compareTo(Lifetime other) {
    return ORDER.compare(this, other);
  }
}
