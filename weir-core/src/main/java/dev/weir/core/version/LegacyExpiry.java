package dev.weir.core.version;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the stamp clocks of releases 0.1.0 to 0.4.1 had recorded at the upgrade. Those clocks
 * counted no downtime, and an import got the stamp of its restore, so the stamp of such a version
 * does not give its expiry. Nodes merge their records, and record nothing new.
 *
 * @param lags the writes that a lagging clock stamped, with distinct ranges
 * @param downtimes in the order of their stamps
 * @param importEndStampMs an untagged version with a lower stamp may be an import
 */
public record LegacyExpiry(
    List<Lag> lags, List<Downtime> downtimes, long importEndStampMs, Restores restores) {

  /** A superset of some writes. An offset is a stamp minus its wall time. */
  public record Writes(
      long minStampMs,
      long maxStampMs,
      long minOffsetMs,
      long maxOffsetMs,
      long minTag,
      long maxTag) {
    boolean contains(Version version) {
      long offsetMs = version.timestampMs() - version.writtenAtMs();
      return version.timestampMs() >= minStampMs
          && version.timestampMs() <= maxStampMs
          && offsetMs >= minOffsetMs
          && offsetMs <= maxOffsetMs
          && version.timelineTag() >= minTag
          && version.timelineTag() <= maxTag;
    }
  }

  /**
   * The clock that stamped {@code writes} was behind by at most {@code lagMs}.
   *
   * @param offsetMs the highest offset that any of them would have had without the lag
   */
  public record Lag(Writes writes, long lagMs, long offsetMs) {
    public Lag addJump(long jumpMs) {
      return new Lag(writes, lagMs + jumpMs, offsetMs + jumpMs);
    }

    long getLagMs(Version version) {
      return writes.contains(version)
          ? Math.min(lagMs, version.writtenAtMs() + offsetMs - version.timestampMs())
          : 0;
    }
  }

  /** After an outage of all nodes that ended at {@code endStampMs}, stamps had {@code offsetMs}. */
  public record Downtime(long endStampMs, long offsetMs) {}

  /** The stamps that restores have used, and the offset at the latest. */
  public record Restores(long minStampMs, long maxStampMs, long offsetMs) {
    public static final Restores NONE = new Restores(Long.MAX_VALUE, 0, 0);

    Restores merge(Restores other) {
      boolean isOtherLater =
          other.maxStampMs > maxStampMs
              || (other.maxStampMs == maxStampMs && other.offsetMs < offsetMs);
      Restores later = isOtherLater ? other : this;
      return new Restores(Math.min(minStampMs, other.minStampMs), later.maxStampMs, later.offsetMs);
    }
  }

  /** Of two records of one outage, the longer comes last and counts. */
  private static final Comparator<Downtime> DOWNTIME_ORDER =
      Comparator.comparingLong(Downtime::endStampMs).thenComparingLong(it -> -it.offsetMs);

  public static final LegacyExpiry NONE = new LegacyExpiry(List.of(), List.of(), 0, Restores.NONE);

  public LegacyExpiry {
    downtimes = downtimes.stream().distinct().sorted(DOWNTIME_ORDER).toList();
  }

  public LegacyExpiry addLag(Lag lag) {
    if (lags.stream().anyMatch(it -> it.writes.equals(lag.writes) && it.lagMs >= lag.lagMs)) {
      return this;
    }
    Stream<Lag> others = lags.stream().filter(it -> !it.writes.equals(lag.writes));
    return new LegacyExpiry(
        Stream.concat(others, Stream.of(lag)).toList(), downtimes, importEndStampMs, restores);
  }

  public LegacyExpiry merge(LegacyExpiry other) {
    if (other.equals(this)) {
      return this;
    }
    var merged =
        new LegacyExpiry(
            lags,
            Stream.concat(downtimes.stream(), other.downtimes.stream()).toList(),
            Math.max(importEndStampMs, other.importEndStampMs),
            restores.merge(other.restores));
    for (Lag lag : other.lags) {
      merged = merged.addLag(lag);
    }
    return merged;
  }

  /**
   * Returns by how much the recorded outages keep the clock of {@code time} behind wall time. A
   * restore can have raised that clock since, and a fast wall clock alone gives 0.
   */
  public long getUncountedMs(WriteTime time) {
    return Math.max(0, Math.min(time.wallMs() - time.stampMs(), -getOffsetMs(Long.MAX_VALUE)));
  }

  long getMaxLagMs() {
    long maxLagMs = 0;
    for (int i = 0; i < lags.size(); i++) {
      maxLagMs = Math.max(maxLagMs, lags.get(i).lagMs);
    }
    return maxLagMs;
  }

  /** Returns the stamp at which the TTL of {@code version} ends. It must have a TTL. */
  long getExpiryStampMs(Version version) {
    long lagMs = 0;
    for (int i = 0; i < lags.size(); i++) {
      lagMs = Math.max(lagMs, lags.get(i).getLagMs(version));
    }
    long expiryMs = version.getExpiryStampMs() + lagMs;
    long stampMs = version.timestampMs() + lagMs;
    boolean mayBeImported = version.timelineTag() == 0 && lagMs == 0;
    if (mayBeImported && stampMs >= restores.minStampMs && stampMs <= restores.maxStampMs) {
      expiryMs = Math.min(expiryMs, version.expiresAtMs() + restores.offsetMs);
    }
    if (downtimes.isEmpty() || stampMs >= downtimes.get(downtimes.size() - 1).endStampMs) {
      return expiryMs;
    }
    // The wall clock of the write may have been slow, so its stamp must agree.
    long wallExpiryMs =
        mayBeImported && stampMs < importEndStampMs
            ? version.expiresAtMs()
            : Math.max(version.expiresAtMs(), expiryMs - getOffsetMs(stampMs));
    return Math.min(expiryMs, wallExpiryMs + downtimes.get(downtimes.size() - 1).offsetMs);
  }

  /** Those clocks started from wall time and never outran it, so the result is at most 0. */
  private long getOffsetMs(long stampMs) {
    for (int i = downtimes.size() - 1; i >= 0; i--) {
      if (downtimes.get(i).endStampMs <= stampMs) {
        return Math.min(0, downtimes.get(i).offsetMs);
      }
    }
    return 0;
  }
}
