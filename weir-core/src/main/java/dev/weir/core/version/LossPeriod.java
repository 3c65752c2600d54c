package dev.weir.core.version;

/**
 * A partition may have lost the acknowledged writes with a horizon from {@code fromMs} and below
 * {@code untilMs}. All times are those of the stamp clock.
 *
 * @param fromMs the highest complete time of a surviving copy, or 0
 * @param untilMs when the loss was detected
 * @param syncedMs a surviving copy had pulled the writes with a lower timestamp from a lost one, or
 *     0. Unlike horizons and complete times, it advances while a member is down.
 */
public record LossPeriod(long fromMs, long untilMs, long syncedMs) {
  public LossPeriod(long fromMs, long untilMs) {
    this(fromMs, untilMs, 0);
  }

  /**
   * Returns whether a write that the partition held at {@code heldAtMs} may have been lost since.
   */
  boolean includesWrite(long horizonMs, long heldAtMs) {
    return horizonMs >= fromMs && heldAtMs < untilMs;
  }
}
