package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * Says that {@code writes} were stamped by a clock that later jumped by up to {@code lagMs}. That
 * jump does not count towards their lifetimes.
 */
public record StampLag(WriteRange writes, long lagMs) {
  public static final StampLag NONE = new StampLag(WriteRange.EMPTY, 0);

  public static final Codec<StampLag> CODEC =
      Codec.of(
          (lag, output) -> {
            WriteRange.CODEC.encode(lag.writes, output);
            output.writeLong(lag.lagMs);
          },
          input -> new StampLag(WriteRange.CODEC.decode(input), input.readLong()));

  public long getLagMs(Version version) {
    return writes.contains(version) ? lagMs : 0;
  }

  public StampLag merge(StampLag other) {
    return new StampLag(writes.merge(other.writes), Math.max(lagMs, other.lagMs));
  }

  /** Returns {@link #NONE} if {@code horizonMs} has passed the bounds of all the writes. */
  public StampLag dropIfPassed(long horizonMs) {
    return writes.maxBoundMs() <= horizonMs ? NONE : this;
  }
}
