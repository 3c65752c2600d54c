package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * Decides which values a read shows. It hides a value once both the stamp clock and wall time have
 * passed its expiry, so one wrong clock hides nothing early. That does not suffice for a version
 * that {@link Version#isUnconfirmed}. A store hides any value whose measured age has reached its
 * TTL, and the stamp clock is such an age for as long as it skips no time.
 *
 * @param assumedDowntimeMs what this host's wall clock alone adds to {@code stampMs}
 * @param lastSkipMs the stamp after which the stamp clock has counted only monotonic time
 */
public record ReadTime(
    long wallMs, long stampMs, long assumedDowntimeMs, long lastSkipMs, LegacyExpiry legacyExpiry) {
  /** The stamp clock has measured the age of no version. */
  public static final long UNKNOWN_SKIP = Long.MAX_VALUE;

  /** The stamps of two confirmed clocks can differ by this much. */
  public static final long STAMP_TOLERANCE_MS = 1_000;

  public static final ReadTime INITIAL = new ReadTime(0, 0);

  /** The receiver finds a superset of the values live. */
  public static final Codec<ReadTime> CODEC =
      Codec.of(
          (time, output) ->
              output
                  .writeLong(time.wallMs)
                  .writeLong(time.stampMs - time.legacyExpiry.getMaxLagMs()),
          input -> new ReadTime(input.readLong(), input.readLong()));

  private static final long NO_STAMP = Long.MAX_VALUE;

  public ReadTime(long wallMs, long stampMs) {
    this(wallMs, stampMs, /* assumedDowntimeMs= */ 0, UNKNOWN_SKIP, LegacyExpiry.NONE);
  }

  /** Returns a time at which {@code wallMs} alone decides, also for unconfirmed versions. */
  public static ReadTime ofWallTime(long wallMs) {
    return new ReadTime(wallMs, NO_STAMP);
  }

  /** Returns the time of a read that runs when {@code write} is stamped. */
  public ReadTime withTimesOf(Version write) {
    return new ReadTime(write.writtenAtMs(), write.timestampMs(), 0, lastSkipMs, legacyExpiry);
  }

  public boolean isLive(Version version) {
    return version.kind() == Version.Kind.VALUE
        && !version.hasReachedTtl()
        && (version.expiresAtMs() > wallMs || (stampMs != NO_STAMP && isLiveByStamp(version)))
        && (stampMs == NO_STAMP || getMeasuredExpiryMs(version) > stampMs);
  }

  /**
   * Returns the stamp at which monotonic clocks will have measured the TTL of {@code version}. An
   * import and a write of an earlier release have the stamp of a clock that may have been behind.
   * The downtime before an upgrade does not count, because wall clocks have estimated it.
   */
  private long getMeasuredExpiryMs(Version version) {
    return version.expiresAtMs() == Version.NEVER_EXPIRES
            || version.timestampMs() < lastSkipMs
            || version.isUnconfirmed()
            || version.arrivalDelayMs() != 0
            || version.timelineTag() != 0
        ? Version.NEVER_EXPIRES
        : Math.max(version.getExpiryStampMs(), getExpiryStampMs(version)) + STAMP_TOLERANCE_MS;
  }

  private boolean isLiveByStamp(Version version) {
    return version.isUnconfirmed() || getExpiryStampMs(version) > stampMs + assumedDowntimeMs;
  }

  /** As {@link Version#getExpiryStampMs}, also for a version of an earlier release. */
  public long getExpiryStampMs(Version version) {
    return version.expiresAtMs() == Version.NEVER_EXPIRES
        ? Version.NEVER_EXPIRES
        : legacyExpiry.getExpiryStampMs(version);
  }

  /**
   * Returns the wall time from which reads hide {@code version}, which must be live, if all clocks
   * run on. That is its own expiry time unless the two differ by more than the clock skew.
   */
  public long estimateExpiryMs(Version version) {
    long expiresAtMs = version.expiresAtMs();
    if (expiresAtMs == Version.NEVER_EXPIRES || stampMs == NO_STAMP || stampMs == 0) {
      return expiresAtMs;
    }
    long estimateMs = wallMs + getExpiryStampMs(version) - (stampMs + assumedDowntimeMs);
    if (version.isUnconfirmed()) {
      estimateMs = wallMs + version.getTtlMs() + Math.min(0, version.copyAge());
    } else if (version.writtenAtMs() <= wallMs || version.arrivalDelayMs() != 0) {
      // Unless wall time has been set back, an earlier expiry stamp may be that of a lagging clock.
      estimateMs = Math.max(estimateMs, expiresAtMs);
    }
    long measuredExpiryMs = getMeasuredExpiryMs(version);
    if (measuredExpiryMs != Version.NEVER_EXPIRES) {
      estimateMs = Math.min(estimateMs, wallMs + measuredExpiryMs - stampMs);
    }
    return Math.abs(estimateMs - expiresAtMs) > Version.MAX_CLOCK_SKEW_MS
        ? estimateMs
        : expiresAtMs;
  }

  /** Returns whether only the assumed downtime hides {@code version}. */
  boolean isHiddenByWallTime(Version version) {
    return version.kind() == Version.Kind.VALUE
        && assumedDowntimeMs != 0
        && !isLive(version)
        && getExpiryStampMs(version) > stampMs;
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
