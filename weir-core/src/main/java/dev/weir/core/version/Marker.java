package dev.weir.core.version;

/**
 * What a key remembers of one write of a writer. Within its origin, it covers that dot and the
 * writer's earlier positions, but only for versions whose horizon has not passed {@code
 * coverBoundMs}. {@link CrossOriginRule} has its effect on other origins.
 *
 * @param localBoundMs the bound on this cluster's stamp clock, by which it is collected. It equals
 *     {@code boundMs} unless the origin is foreign.
 * @param expiresAtMs the wall time at which its value expires, or {@link #NO_EXPIRY_TIME}
 * @param coverBoundMs equals {@code boundMs} unless a restore has lowered it: see {@link
 *     CoverBounds}
 * @param copiedAtMs the wall time at which its origin's stamp clock showed a lowered {@code
 *     coverBoundMs}, or {@link #NO_COPY_TIME}: see {@link CoverExtensions}
 */
public record Marker(
    Dot dot,
    long timestampMs,
    long boundMs,
    long localBoundMs,
    long expiresAtMs,
    long coverBoundMs,
    long copiedAtMs) {
  /** The write has no TTL, or its coordinator's release did not record the time. */
  public static final long NO_EXPIRY_TIME = 0;

  public static final long NO_COPY_TIME = Long.MAX_VALUE;

  public Marker(Dot dot, long timestampMs, long boundMs) {
    this(dot, timestampMs, boundMs, boundMs, NO_EXPIRY_TIME);
  }

  public Marker(Dot dot, long timestampMs, long boundMs, long localBoundMs, long expiresAtMs) {
    this(dot, timestampMs, boundMs, localBoundMs, expiresAtMs, boundMs);
  }

  public Marker(
      Dot dot,
      long timestampMs,
      long boundMs,
      long localBoundMs,
      long expiresAtMs,
      long coverBoundMs) {
    this(dot, timestampMs, boundMs, localBoundMs, expiresAtMs, coverBoundMs, NO_COPY_TIME);
  }

  public Marker withExpiryTime(long newExpiresAtMs) {
    return new Marker(
        dot, timestampMs, boundMs, localBoundMs, newExpiresAtMs, coverBoundMs, copiedAtMs);
  }

  public Marker withLocalBound(long newLocalBoundMs) {
    return new Marker(
        dot, timestampMs, boundMs, newLocalBoundMs, expiresAtMs, coverBoundMs, copiedAtMs);
  }

  Marker limitCoverBound(long maxMs) {
    return new Marker(
        dot,
        timestampMs,
        boundMs,
        localBoundMs,
        expiresAtMs,
        Math.min(coverBoundMs, maxMs),
        copiedAtMs);
  }

  /** The result still {@link #hasLimitedCoverBound}. */
  Marker raiseCoverBound(long minMs) {
    return minMs <= coverBoundMs
        ? this
        : new Marker(
            dot,
            timestampMs,
            Math.max(boundMs, minMs + 1),
            dot.actor().origin().isForeign() ? localBoundMs : Math.max(boundMs, minMs + 1),
            expiresAtMs,
            minMs,
            copiedAtMs);
  }

  Marker withCopyTime(long newCopiedAtMs) {
    return new Marker(
        dot, timestampMs, boundMs, localBoundMs, expiresAtMs, coverBoundMs, newCopiedAtMs);
  }

  boolean hasCopyTime() {
    return copiedAtMs != NO_COPY_TIME;
  }

  boolean hasLimitedCoverBound() {
    return coverBoundMs < boundMs;
  }

  /** This is a total order, which keeps the pruning of markers associative. */
  boolean outlasts(Marker other) {
    return coverBoundMs == other.coverBoundMs
        ? boundMs > other.boundMs
        : coverBoundMs > other.coverBoundMs;
  }

  /** Merges the markers of a write and its retry. */
  Marker merge(Marker other) {
    if (boundMs != other.boundMs || coverBoundMs != other.coverBoundMs) {
      return other.outlasts(this) ? other : this;
    }
    if (timestampMs != other.timestampMs) {
      return other.timestampMs < timestampMs ? other : this;
    }
    return localBoundMs == other.localBoundMs
            && expiresAtMs == other.expiresAtMs
            && copiedAtMs == other.copiedAtMs
        ? this
        : new Marker(
            dot,
            timestampMs,
            boundMs,
            Math.min(localBoundMs, other.localBoundMs),
            Math.max(expiresAtMs, other.expiresAtMs),
            coverBoundMs,
            Math.min(copiedAtMs, other.copiedAtMs));
  }

  /** Omits the wall times, which replicas can differ in for a write during an upgrade. */
  long getHash() {
    return Key.HASHER.hashLongLongLongToLong(
        dot.getHash() + (boundMs - coverBoundMs),
        timestampMs,
        boundMs + Bounds.hashLocalBound(boundMs, localBoundMs));
  }
}
