package dev.weir.core.version;

/**
 * A write's <em>bound</em> is the stamp clock's time up to which the key remembers that write. It
 * is fixed when the write is made, so all replicas agree on it.
 */
public final class Bounds {
  /** The bound of a value without a TTL, of which an old disk can hold a live copy for ever. */
  public static final long PERMANENT = Long.MAX_VALUE;

  /** The highest bound of an empty set of writes. Every watermark has passed it. */
  public static final long NONE = Long.MIN_VALUE;

  public static final long DEFAULT_GRACE_MS = 600_000;
  public static final long MIN_GRACE_MS = 5_000;

  private static final int STEPS_PER_LIFETIME = 32;

  private Bounds() {}

  /**
   * Returns the bound that a coordinator gives to {@code version}. A writer's delete is permanent,
   * because a restore can bring a lower sequence that the key has never seen.
   */
  public static long computeNewWriteBoundMs(Version version, long graceMs) {
    return version.kind() == Version.Kind.TOMBSTONE && version.dot().actor().isWriter()
        ? PERMANENT
        : computeBoundMs(version, version.timestampMs(), graceMs);
  }

  /**
   * Returns {@code stampMs} plus the TTL, which is 0 for a delete, plus {@code graceMs}. The sum is
   * rounded up by one to two steps, so that most retries get the same bound and the drift of the
   * stamp clock shortens none.
   */
  public static long computeBoundMs(Version version, long stampMs, long graceMs) {
    boolean isDelete = version.kind() == Version.Kind.TOMBSTONE;
    if (!isDelete && version.expiresAtMs() == Version.NEVER_EXPIRES) {
      return PERMANENT;
    }
    long lifetimeMs = (isDelete ? 0 : version.getTtlMs()) + graceMs;
    long stepMs = Long.highestOneBit(Math.max(1, lifetimeMs / STEPS_PER_LIFETIME));
    return (stampMs + lifetimeMs + stepMs) | (stepMs - 1);
  }

  /**
   * Merges two times that each belong to a limit. The higher limit's wins. For equal limits the
   * earlier one does, so a repeated restore changes nothing.
   */
  static long selectTimeMs(long limitMs, long timeMs, long otherLimitMs, long otherTimeMs) {
    if (limitMs == otherLimitMs) {
      return Math.min(timeMs, otherTimeMs);
    }
    return limitMs > otherLimitMs ? timeMs : otherTimeMs;
  }

  /** Is 0 for equal bounds, so that a local entry has the hash of release 0.3.0. */
  static long hashLocalBound(long boundMs, long localBoundMs) {
    return Long.reverse(localBoundMs - boundMs);
  }
}
