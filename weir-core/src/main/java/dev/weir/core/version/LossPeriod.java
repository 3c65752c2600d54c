package dev.weir.core.version;

/**
 * A partition may have lost the acknowledged writes with a horizon from {@code fromMs} and below
 * {@code untilMs}. Both are times of the stamp clock.
 *
 * @param fromMs the highest complete time of a surviving copy, or 0
 * @param untilMs when the loss was detected, or 0 until a node has a clock to say so
 * @param pinned whether release 0.3.0 let floors pass the period, without a new loss epoch
 */
public record LossPeriod(long fromMs, long untilMs, boolean pinned) {
  public LossPeriod(long fromMs, long untilMs) {
    this(fromMs, untilMs, /* pinned= */ false);
  }

  /** Combines what two nodes know of one loss. */
  public LossPeriod merge(LossPeriod other) {
    return new LossPeriod(
        Math.max(fromMs, other.fromMs), Math.max(untilMs, other.untilMs), pinned || other.pinned);
  }

  /** Returns whether the floors of {@code lossEpoch} may pass this period. */
  public boolean precedesEpoch(long lossEpoch) {
    return pinned || (untilMs != 0 && untilMs < lossEpoch);
  }
}
