package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * Says that {@code writes} were stamped by a clock that later jumped by up to {@code lagMs}. That
 * jump does not count towards their lifetimes.
 *
 * @param offsetMs the highest stamp minus wall time that any of them would have had without a lag
 */
public record StampLag(WriteRange writes, long lagMs, long offsetMs) {
  public static final StampLag NONE = new StampLag(WriteRange.EMPTY, 0, Long.MIN_VALUE);

  public static final Codec<StampLag> CODEC =
      Codec.of(
          (lag, output) -> {
            WriteRange.CODEC.encode(lag.writes, output);
            output.writeLong(lag.lagMs).writeLong(lag.offsetMs);
          },
          input ->
              new StampLag(WriteRange.CODEC.decode(input), input.readLong(), input.readLong()));

  public long getLagMs(Version version) {
    return writes.contains(version)
        ? Math.min(lagMs, Math.max(0, version.writtenAtMs() + offsetMs - version.timestampMs()))
        : 0;
  }

  public StampLag merge(StampLag other) {
    return new StampLag(
        writes.merge(other.writes),
        Math.max(lagMs, other.lagMs),
        Math.max(offsetMs, other.offsetMs));
  }

  /** Returns {@link #NONE} if {@code horizonMs} has passed the bounds of all the writes. */
  public StampLag dropIfPassed(long horizonMs) {
    return writes.maxBoundMs() <= horizonMs ? NONE : this;
  }
}
