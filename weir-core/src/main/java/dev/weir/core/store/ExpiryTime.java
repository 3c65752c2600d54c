package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.function.ToLongFunction;

/**
 * Decides which values a store may free (journal/copy-age.md).
 *
 * <p>Invariant: time removes no value before monotonic clocks have measured its whole TTL, either
 * since this copy was stored or as an {@link AgeProof}.
 *
 * <p>Each {@code storedUptimes} returns a version's {@link ExpiryRange#storedUptimeMs}.
 *
 * @param wallMs can only delay the removal of a whole file, whose TTLs may be estimates
 * @param stampMs the stamp clock, which proves no age
 * @param uptimeMs the monotonic time that processes on this directory have measured. It never
 *     outruns real time.
 */
public record ExpiryTime(long wallMs, long stampMs, long uptimeMs, AgeProof ages) {
  public static final ExpiryTime NONE =
      new ExpiryTime(0, 0, 0, (minStampMs, maxStampMs) -> AgeProof.UNPROVEN);

  /** Returns whether all the values that {@code range} describes may be freed. */
  public boolean hasExpired(ExpiryRange range) {
    return range.lastExpiryMs() <= wallMs && hasReachedTtl(range);
  }

  public boolean hasExpired(Version version, ToLongFunction<Version> storedUptimes) {
    return version.expiresAtMs() != Version.NEVER_EXPIRES
        && (version.hasReachedTtl()
            || (version.isUnconfirmed()
                && ages.getAgeMs(version.storageTime()) >= version.getTtlMs())
            || hasReachedTtl(ExpiryRange.of(version, storedUptimes.applyAsLong(version))));
  }

  /** As {@link #hasExpired(ExpiryRange)}, for values that the watermark has passed. */
  public boolean hasReachedTtl(ExpiryRange range) {
    return range.maxTtlMs() <= uptimeMs - range.storedUptimeMs()
        || range.lastExpiryStampMs()
            <= ages.getProvenStampMs(range.minStampMs(), range.maxStampMs());
  }

  /**
   * Returns {@code delta} with this directory's uptime in each unconfirmed version. A store calls
   * it for every delta, so that no other node's age frees its copy.
   */
  public KeyState recordStorage(KeyState delta) {
    for (int i = 0; i < delta.versions().size(); i++) {
      if (delta.versions().get(i).isUnconfirmed()) {
        long storageTime = ages.readStorageTime();
        return delta.mapVersions(it -> it.isUnconfirmed() ? it.withStorageTime(storageTime) : it);
      }
    }
    return delta;
  }

  /** Returns {@code state} with kind {@code EXPIRED} for each value that may be freed. */
  public KeyState dropExpiredValues(KeyState state, ToLongFunction<Version> storedUptimes) {
    return state.hasExpiringVersion()
        ? state.mapVersions(it -> hasExpired(it, storedUptimes) ? markExpired(it) : it)
        : state;
  }

  /** Nothing else hides an unconfirmed version, of which another replica may have a newer copy. */
  private static Version markExpired(Version version) {
    Version expired = version.toExpired();
    return version.isUnconfirmed() ? expired.withStorageTime(Version.TTL_REACHED) : expired;
  }

  /**
   * Returns the watermark with which {@code state} may be collected. A bound counts from its
   * write's stamp, so after a jump of the stamp clock {@code watermarkMs} can pass it early.
   */
  public long limitWatermark(
      KeyState state, long watermarkMs, ToLongFunction<Version> storedUptimes) {
    return state.limitWatermark(watermarkMs, version -> !hasExpired(version, storedUptimes));
  }
}
