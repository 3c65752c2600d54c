package dev.weir.core.version;

/**
 * What a key remembers of one write of a writer. Within its origin, it covers that dot and the
 * writer's earlier positions, but only for versions whose horizon has not passed {@code boundMs}.
 * {@link CrossOriginRule} has its effect on other origins.
 *
 * @param localBoundMs the bound on this cluster's stamp clock, by which it is collected. It equals
 *     {@code boundMs} unless the origin is foreign.
 * @param expiresAtMs the wall time at which its value expires, or {@link #NO_EXPIRY_TIME}
 */
public record Marker(Dot dot, long timestampMs, long boundMs, long localBoundMs, long expiresAtMs) {
  /** The write has no TTL, or its coordinator's release did not record the time. */
  public static final long NO_EXPIRY_TIME = 0;

  public Marker(Dot dot, long timestampMs, long boundMs) {
    this(dot, timestampMs, boundMs, boundMs, NO_EXPIRY_TIME);
  }

  public Marker withExpiryTime(long newExpiresAtMs) {
    return new Marker(dot, timestampMs, boundMs, localBoundMs, newExpiresAtMs);
  }

  public Marker withLocalBound(long newLocalBoundMs) {
    return new Marker(dot, timestampMs, boundMs, newLocalBoundMs, expiresAtMs);
  }

  /** Merges the markers of a write and its retry. */
  Marker merge(Marker other) {
    if (boundMs != other.boundMs || timestampMs != other.timestampMs) {
      boolean isOtherPreferred =
          other.boundMs > boundMs || (other.boundMs == boundMs && other.timestampMs < timestampMs);
      return isOtherPreferred ? other : this;
    }
    return localBoundMs == other.localBoundMs && expiresAtMs == other.expiresAtMs
        ? this
        : new Marker(
            dot,
            timestampMs,
            boundMs,
            Math.min(localBoundMs, other.localBoundMs),
            Math.max(expiresAtMs, other.expiresAtMs));
  }

  /** Omits {@code expiresAtMs}, which replicas can differ in for a write during the upgrade. */
  long getHash() {
    return Key.HASHER.hashLongLongLongToLong(
        dot.getHash(), timestampMs, boundMs + Bounds.hashLocalBound(boundMs, localBoundMs));
  }
}
