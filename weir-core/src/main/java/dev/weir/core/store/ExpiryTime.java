package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.function.ToLongFunction;

/**
 * Decides which values a store may free (journal/copy-age.md).
 *
 * <p>Invariant: time removes no value before monotonic clocks have measured its whole TTL, either
 * since this copy was stored or as an {@link AgeProof}. Wall time can only delay that.
 *
 * <p>Each {@code storedUptimes} returns a version's {@link ExpiryRange#storedUptimeMs}.
 *
 * @param stampMs the stamp clock less any known lag, which proves no age
 * @param uptimeMs how long processes have run on this directory. It never outruns real time.
 */
public record ExpiryTime(long wallMs, long stampMs, long uptimeMs, AgeProof ages) {
  public static final ExpiryTime NONE =
      new ExpiryTime(0, 0, 0, (minStampMs, maxStampMs) -> AgeProof.UNPROVEN);

  /** Returns whether all the values that {@code range} describes may be freed. */
  public boolean hasExpired(ExpiryRange range) {
    return range.lastExpiryMs() <= wallMs && hasReachedTtl(range);
  }

  public boolean hasExpired(Version version, ToLongFunction<Version> storedUptimes) {
    return version.expiresAtMs() <= wallMs && hasReachedTtl(version, storedUptimes);
  }

  private boolean hasReachedTtl(Version version, ToLongFunction<Version> storedUptimes) {
    return hasReachedTtl(ExpiryRange.of(version, storedUptimes.applyAsLong(version)));
  }

  /** As {@link #hasExpired(ExpiryRange)}, for values that the watermark has passed. */
  public boolean hasReachedTtl(ExpiryRange range) {
    return range.maxTtlMs() <= uptimeMs - range.storedUptimeMs()
        || range.lastExpiryStampMs()
            <= ages.getProvenStampMs(range.minStampMs(), range.maxStampMs());
  }

  /** Returns {@code state} with kind {@code EXPIRED} for each value that may be freed. */
  public KeyState dropExpiredValues(KeyState state, ToLongFunction<Version> storedUptimes) {
    return state.hasExpiringVersion()
        ? state.mapVersions(
            version -> hasExpired(version, storedUptimes) ? version.toExpired() : version)
        : state;
  }

  /**
   * Returns the watermark with which {@code state} may be collected. A bound counts from its
   * write's stamp, so {@code watermarkMs} can pass that of a lagging write before its TTL has
   * ended.
   */
  public long limitWatermark(
      KeyState state, long watermarkMs, ToLongFunction<Version> storedUptimes) {
    long limitMs = watermarkMs;
    for (Version version : state.versions()) {
      if (version.kind() == Version.Kind.VALUE
          && version.expiresAtMs() != Version.NEVER_EXPIRES
          && state.getBoundMs(version) < limitMs
          && !hasReachedTtl(version, storedUptimes)) {
        limitMs = state.getBoundMs(version);
      }
    }
    return limitMs;
  }
}
