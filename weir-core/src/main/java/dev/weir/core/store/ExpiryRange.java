package dev.weir.core.store;

import dev.weir.core.version.Version;

/**
 * What a file records about its values, so that it can be freed with no work per key.
 *
 * @param lastExpiryMs the latest expiry in wall time, or {@link Version#NEVER_EXPIRES}
 * @param lastExpiryStampMs the highest stamp plus TTL
 * @param storedUptimeMs an {@link ExpiryTime#uptimeMs} that the store was given after the last
 *     value had arrived, or {@link #NO_UPTIME} until then
 */
public record ExpiryRange(
    long minStampMs,
    long maxStampMs,
    long lastExpiryMs,
    long lastExpiryStampMs,
    long maxTtlMs,
    long storedUptimeMs) {
  public static final long NO_UPTIME = Long.MAX_VALUE;

  private static final long UNKNOWN_TTL = Version.NEVER_EXPIRES - 1;

  /** The range of a file without values. */
  public static final ExpiryRange EMPTY =
      new ExpiryRange(Long.MAX_VALUE, Long.MIN_VALUE, 0, 0, 0, 0);

  public static ExpiryRange of(Version version, long storedUptimeMs) {
    return new ExpiryRange(
        version.timestampMs(),
        version.timestampMs(),
        version.expiresAtMs(),
        version.expiresAtMs() == Version.NEVER_EXPIRES
            ? Version.NEVER_EXPIRES
            : version.timestampMs() + version.getTtlMs(),
        version.getTtlMs(),
        storedUptimeMs);
  }

  /** For a file of format 1 to 3, which recorded neither the stamps nor the TTLs. */
  public static ExpiryRange ofExpiryTimes(long lastExpiryMs, long lastExpiryStampMs) {
    return new ExpiryRange(
        0, lastExpiryStampMs, lastExpiryMs, lastExpiryStampMs, UNKNOWN_TTL, NO_UPTIME);
  }

  public ExpiryRange merge(ExpiryRange other) {
    return new ExpiryRange(
        Math.min(minStampMs, other.minStampMs),
        Math.max(maxStampMs, other.maxStampMs),
        Math.max(lastExpiryMs, other.lastExpiryMs),
        Math.max(lastExpiryStampMs, other.lastExpiryStampMs),
        Math.max(maxTtlMs, other.maxTtlMs),
        Math.max(storedUptimeMs, other.storedUptimeMs));
  }

  /**
   * Records that all the values arrived before the store was given {@code time}. An unknown TTL
   * becomes the time that remains on the stamp clock, once that clock has started.
   */
  public ExpiryRange markStoredBefore(ExpiryTime time) {
    long ttlMs =
        maxTtlMs == UNKNOWN_TTL && time.stampMs() > 0
            ? Math.max(0, lastExpiryStampMs - time.stampMs())
            : maxTtlMs;
    return storedUptimeMs <= time.uptimeMs() && ttlMs == maxTtlMs
        ? this
        : new ExpiryRange(
            minStampMs, maxStampMs, lastExpiryMs, lastExpiryStampMs, ttlMs, time.uptimeMs());
  }
}
