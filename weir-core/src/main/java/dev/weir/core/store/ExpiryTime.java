package dev.weir.core.store;

import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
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
        && ((version.isUnconfirmed() && getCopyAgeMs(version) >= version.getTtlMs())
            || hasReachedTtl(ExpiryRange.of(version, storedUptimes.applyAsLong(version))));
  }

  private long getCopyAgeMs(Version version) {
    return version.copyAge() < 0 ? -version.copyAge() : ages.decodeCopyAgeMs(version.copyAge());
  }

  /** As {@link #hasExpired(ExpiryRange)}, for values that the watermark has passed. */
  public boolean hasReachedTtl(ExpiryRange range) {
    return range.maxTtlMs() <= uptimeMs - range.storedUptimeMs()
        || range.lastExpiryStampMs()
            <= ages.getProvenStampMs(range.minStampMs(), range.maxStampMs());
  }

  /**
   * Returns {@code delta} with this directory's uptime in each unconfirmed version. A store calls
   * it for every delta. An uptime that has been on another node may be that of a discarded disk.
   */
  public KeyState recordStorage(KeyState delta) {
    for (int i = 0; i < delta.versions().size(); i++) {
      if (delta.versions().get(i).isUnconfirmed()) {
        return delta.mapVersions(
            it ->
                it.isUnconfirmed()
                    ? it.withCopyAge(ages.encodeCopyAge(Math.max(0, -it.copyAge())))
                    : it);
      }
    }
    return delta;
  }

  /**
   * Returns {@code state} as a read gives it: with kind {@code EXPIRED} for each value that may be
   * freed, and with the age of each unconfirmed version.
   */
  public KeyState dropExpiredValues(KeyState state, ToLongFunction<Version> storedUptimes) {
    return state.hasExpiringVersion()
        ? state.mapVersions(it -> markAge(it, hasExpired(it, storedUptimes)))
        : state;
  }

  private Version markAge(Version version, boolean isExpired) {
    Version marked = isExpired ? version.toExpired() : version;
    return version.isUnconfirmed()
        ? marked.withCopyAge(isExpired ? -version.getTtlMs() : -getCopyAgeMs(version))
        : marked;
  }

  /**
   * Returns the watermark with which {@code state} may be collected. A bound counts from its
   * write's stamp, so after a jump of the stamp clock {@code watermarkMs} can pass it early.
   */
  public long limitWatermark(
      KeyState state, long watermarkMs, ToLongFunction<Version> storedUptimes) {
    return state.limitWatermark(
        limitByReplacedWrites(state, watermarkMs),
        version ->
            (version.kind() == Version.Kind.VALUE && !hasExpired(version, storedUptimes))
                || mayBeLiveElsewhere(version));
  }

  /**
   * A replica that was down, or a backup, can hold a live copy of a replaced write until the age of
   * that write has reached its period. Its entry, range or floor stays until then.
   */
  private long limitByReplacedWrites(KeyState state, long watermarkMs) {
    long limitMs = watermarkMs;
    for (Coverage coverage : state.vector().getCoverages()) {
      if (coverage instanceof WriterCoverage writer) {
        for (WriterEntry entry : writer.getEntries()) {
          if (!state.hasVersion(entry.dot())) {
            limitMs =
                limitByPeriod(limitMs, entry.localBoundMs(), entry.boundMs() - entry.timestampMs());
          }
        }
      } else if (hasReplacedWrite(state, (RangeCoverage) coverage)) {
        limitMs =
            limitByPeriod(
                limitMs,
                coverage.getLocalBoundMs(),
                coverage.getBoundMs() - coverage.getLatestTimeMs());
      }
    }
    for (PrunedVersionBound floor : state.vector().getFloors().entries()) {
      limitMs = limitByPeriod(limitMs, floor.localBoundMs(), floor.boundMs() - floor.generatedMs());
    }
    return limitMs;
  }

  private static boolean hasReplacedWrite(KeyState state, RangeCoverage ranges) {
    long[] limits = ranges.limits();
    return limits.length > 2
        || limits[0] != limits[1]
        || !state.hasVersion(new Dot(ranges.actor(), limits[0], 0));
  }

  /** A purge cannot wait for an age, which has not started. */
  private long limitByPeriod(long limitMs, long localBoundMs, long periodMs) {
    if (localBoundMs >= limitMs || periodMs <= 0) {
      return limitMs;
    }
    long startMs = localBoundMs - periodMs;
    long provenMs = ages.getProvenStampMs(startMs, startMs);
    return provenMs == AgeProof.UNPROVEN || provenMs >= localBoundMs ? limitMs : localBoundMs;
  }

  /**
   * The copy of a replica that was down is younger, and only this one hides it until the age that
   * all nodes share has reached the TTL. A purge cannot wait for that age, which has not started.
   */
  private boolean mayBeLiveElsewhere(Version version) {
    if (!version.isUnconfirmed()) {
      return false;
    }
    long provenMs = ages.getProvenStampMs(version.timestampMs(), version.timestampMs());
    return provenMs != AgeProof.UNPROVEN && provenMs - version.timestampMs() < version.getTtlMs();
  }
}
