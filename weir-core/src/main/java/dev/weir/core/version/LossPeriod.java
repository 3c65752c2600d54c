package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * A partition may have lost the acknowledged writes with a horizon from {@code fromMs} and below
 * {@code untilMs}. Both are times of the stamp clock.
 *
 * @param fromMs the highest complete time of a surviving copy, or 0
 * @param untilMs when the loss was detected
 */
public record LossPeriod(long fromMs, long untilMs) {
  public static final Codec<LossPeriod> CODEC =
      Codec.of(
          (period, output) -> output.writeLong(period.fromMs).writeLong(period.untilMs),
          input -> new LossPeriod(input.readLong(), input.readLong()));

  /**
   * Returns whether a write that the partition held at {@code heldAtMs} may have been lost since.
   */
  boolean includesWrite(long horizonMs, long heldAtMs) {
    return horizonMs >= fromMs && heldAtMs < untilMs;
  }
}
