package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * Decides which values a read shows. A value expires when the stamp clock proves that its TTL has
 * passed. Wall time can delay that a little, and shorten it only by the {@link Downtime} or a
 * restore.
 *
 * @param restores the restores whose values keep their absolute expiry time
 * @param keyHash see {@link #withKey}; 0 finds a superset of the values live
 */
public record ReadTime(
    long wallMs,
    long stampMs,
    StampLag lag,
    Downtime downtime,
    RestorePeriod restores,
    OffsetHistory offsets,
    BackwardStep backwardStep,
    long keyHash) {
  public static final ReadTime INITIAL = new ReadTime(0, 0, StampLag.NONE, Downtime.NONE);

  /**
   * Omits the last three components, and a downtime that depends on them, so the receiver finds a
   * superset of the values live.
   */
  public static final Codec<ReadTime> CODEC =
      Codec.of(
          (time, output) -> {
            output.writeLong(time.wallMs).writeLong(time.stampMs);
            StampLag.CODEC.encode(time.lag, output);
            Downtime.CODEC.encode(
                time.offsets.hasEntryBefore(time.downtime) ? Downtime.NONE : time.downtime, output);
          },
          input ->
              new ReadTime(
                  input.readLong(),
                  input.readLong(),
                  StampLag.CODEC.decode(input),
                  Downtime.CODEC.decode(input)));

  /** A monotonic clock runs fast while its host is slewed, which chrony limits to a twelfth. */
  private static final int TTL_PER_MAX_DELAY = 8;

  public ReadTime(long wallMs, long stampMs, StampLag lag, Downtime downtime) {
    this(
        wallMs, stampMs, lag, downtime, RestorePeriod.NONE, OffsetHistory.EMPTY, BackwardStep.NONE);
  }

  public ReadTime(
      long wallMs,
      long stampMs,
      StampLag lag,
      Downtime downtime,
      RestorePeriod restores,
      OffsetHistory offsets,
      BackwardStep backwardStep) {
    this(wallMs, stampMs, lag, downtime, restores, offsets, backwardStep, /* keyHash= */ 0);
  }

  /** Returns this time for the versions of {@code key}, which a {@link LagSource} may exclude. */
  public ReadTime withKey(Key key) {
    return lag.sources().isEmpty()
        ? this
        : new ReadTime(
            wallMs, stampMs, lag, downtime, restores, offsets, backwardStep, key.getHash());
  }

  public ReadTime withRestores(RestorePeriod newRestores) {
    return new ReadTime(
        wallMs, stampMs, lag, downtime, newRestores, offsets, backwardStep, keyHash);
  }

  /** Returns the time of a read that runs when {@code write} is stamped. */
  public ReadTime withTimesOf(Version write) {
    return new ReadTime(
        write.writtenAtMs(),
        write.timestampMs(),
        lag,
        downtime,
        restores,
        offsets,
        backwardStep,
        keyHash);
  }

  public static ReadTime ofWallTime(long wallMs) {
    return new ReadTime(
        wallMs, 0, StampLag.NONE, new Downtime(Long.MAX_VALUE, -wallMs, Long.MAX_VALUE));
  }

  public boolean isLive(Version version) {
    if (version.kind() != Version.Kind.VALUE) {
      return false;
    }
    long lagMs = lag.getLagMs(keyHash, version);
    long countedMs = stampMs - lagMs;
    long overdueMs = countedMs - version.getExpiryStampMs();
    return (version.expiresAtMs() > wallMs && !backwardStep.hasPassed(version, lagMs))
        ? overdueMs < getMaxDelayMs(version)
        : overdueMs < 0
            && !downtime.hasExpired(version, lagMs, stampMs, offsets)
            && !restores.hasExpired(version, countedMs);
  }

  /**
   * Returns the wall time from which reads hide {@code version}, which must be live, if all clocks
   * run on. That is its own expiry time unless the two differ by more than the clock skew.
   */
  public long estimateExpiryMs(Version version) {
    long expiresAtMs = version.expiresAtMs();
    if (expiresAtMs == Version.NEVER_EXPIRES
        || (isLiveAfter(version, expiresAtMs - Version.MAX_CLOCK_SKEW_MS - wallMs)
            && !isLiveAfter(version, expiresAtMs + Version.MAX_CLOCK_SKEW_MS - wallMs))) {
      return expiresAtMs;
    }
    long liveDelayMs = 0;
    long hiddenDelayMs =
        version.getExpiryStampMs()
            + lag.getLagMs(keyHash, version)
            + getMaxDelayMs(version)
            - stampMs;
    while (hiddenDelayMs - liveDelayMs > 1) {
      long delayMs = (liveDelayMs + hiddenDelayMs) >>> 1;
      if (isLiveAfter(version, delayMs)) {
        liveDelayMs = delayMs;
      } else {
        hiddenDelayMs = delayMs;
      }
    }
    return wallMs + hiddenDelayMs;
  }

  private boolean isLiveAfter(Version version, long delayMs) {
    return delayMs <= 0
        || new ReadTime(
                wallMs + delayMs,
                stampMs + delayMs,
                lag,
                downtime,
                restores,
                offsets,
                backwardStep,
                keyHash)
            .isLive(version);
  }

  private static long getMaxDelayMs(Version version) {
    return version.getTtlMs() / TTL_PER_MAX_DELAY + Version.MAX_CLOCK_SKEW_MS;
  }

  /**
   * Returns whether {@code version} is hidden although the stamp clock has not reached its TTL. A
   * time from {@link #ofWallTime} has no stamp clock, and is exact.
   */
  boolean isHiddenByWallTime(Version version) {
    return version.kind() == Version.Kind.VALUE
        && stampMs != 0
        && !isLive(version)
        && stampMs - lag.getLagMs(keyHash, version) < version.getExpiryStampMs();
  }

  public boolean hasLiveVersion(KeyState state) {
    for (int i = 0; i < state.versions().size(); i++) {
      if (isLive(state.versions().get(i))) {
        return true;
      }
    }
    return false;
  }
}
