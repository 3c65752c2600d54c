package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * The stamps that restores have used.
 *
 * <p>Invariant: only an imported version expires by its absolute expiry time alone. Clients write
 * during the period too, so {@link Version#mayHaveImportStamp} selects the versions.
 *
 * @param offsetMs stamp minus wall time at the latest restore
 */
public record RestorePeriod(long minStampMs, long maxStampMs, long offsetMs) {
  public static final RestorePeriod NONE = new RestorePeriod(Long.MAX_VALUE, 0, 0);

  public static final Codec<RestorePeriod> CODEC =
      Codec.of(
          (period, output) ->
              output
                  .writeLong(period.minStampMs)
                  .writeLong(period.maxStampMs)
                  .writeLong(period.offsetMs),
          input -> new RestorePeriod(input.readLong(), input.readLong(), input.readLong()));

  public RestorePeriod merge(RestorePeriod other) {
    boolean isOtherLater =
        other.maxStampMs > maxStampMs
            || (other.maxStampMs == maxStampMs && other.offsetMs < offsetMs);
    RestorePeriod later = isOtherLater ? other : this;
    return new RestorePeriod(
        Math.min(minStampMs, other.minStampMs), later.maxStampMs, later.offsetMs);
  }

  /** An outage since the last restore has stopped the stamp clock, but not the imports' TTLs. */
  public RestorePeriod addDowntime(Downtime downtime) {
    return !equals(NONE) && downtime.endStampMs() > maxStampMs && downtime.offsetMs() < offsetMs
        ? new RestorePeriod(minStampMs, maxStampMs, downtime.offsetMs())
        : this;
  }

  boolean hasExpired(Version version, long stampMs) {
    return version.mayHaveImportStamp()
        && version.timestampMs() >= minStampMs
        && version.timestampMs() <= maxStampMs
        && version.expiresAtMs() <= stampMs - offsetMs;
  }
}
