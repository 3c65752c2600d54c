package dev.weir.core.version;

/**
 * A partition may have lost the acknowledged writes with a horizon from {@code fromMs} and below
 * {@code untilMs}. All times are those of the stamp clock.
 *
 * @param fromMs the highest complete time of a surviving copy, or 0
 * @param untilMs when the loss was detected
 * @param syncedMs a surviving copy had pulled the writes with a lower timestamp from a lost one, or
 *     0. Unlike horizons and complete times, it advances while a member is down. A write that only
 *     the other lost copy and a fallback held is an exception.
 * @param pinned whether all replicas have the {@link RangePins} of the surviving writes
 */
public record LossPeriod(long fromMs, long untilMs, long syncedMs, boolean pinned) {
  public LossPeriod(long fromMs, long untilMs, long syncedMs) {
    this(fromMs, untilMs, syncedMs, false);
  }

  public LossPeriod(long fromMs, long untilMs) {
    this(fromMs, untilMs, 0);
  }

  /** Combines what two nodes know of one loss. */
  public LossPeriod merge(LossPeriod other) {
    return new LossPeriod(
        Math.max(fromMs, other.fromMs),
        Math.max(untilMs, other.untilMs),
        Math.max(syncedMs, other.syncedMs),
        pinned || other.pinned);
  }

  /**
   * Decides by {@code syncedMs}, but only if {@code current} may lack a surviving write's range.
   */
  boolean presumesSurvival(Version version, KeyState current) {
    return version.timestampMs() < syncedMs && (!pinned || RangePins.hasOverflowed(current));
  }

  /**
   * Returns whether a write that the partition held at {@code heldAtMs} may have been lost since.
   */
  boolean includesWrite(long horizonMs, long heldAtMs) {
    return horizonMs >= fromMs && heldAtMs < untilMs;
  }
}
