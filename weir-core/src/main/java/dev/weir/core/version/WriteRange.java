package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/**
 * Describes a superset of some deletes and writes with a TTL.
 *
 * @param maxOffsetMs the highest stamp minus wall time. Under correct wall clocks it excludes the
 *     writes that got the same stamps from a clock that did not lag.
 */
public record WriteRange(long minStampMs, long maxStampMs, long maxOffsetMs, long maxBoundMs) {
  public static final WriteRange EMPTY = new WriteRange(Long.MAX_VALUE, 0, Long.MIN_VALUE, 0);

  public static final Codec<WriteRange> CODEC =
      Codec.of(
          (range, output) ->
              output
                  .writeLong(range.minStampMs)
                  .writeLong(range.maxStampMs)
                  .writeLong(range.maxOffsetMs)
                  .writeLong(range.maxBoundMs),
          input ->
              new WriteRange(
                  input.readLong(), input.readLong(), input.readLong(), input.readLong()));

  public boolean contains(Version version) {
    return version.timestampMs() >= minStampMs
        && version.timestampMs() <= maxStampMs
        && version.timestampMs() - version.writtenAtMs() <= maxOffsetMs;
  }

  public WriteRange limitStamps(long limitMs) {
    return new WriteRange(minStampMs, Math.min(maxStampMs, limitMs), maxOffsetMs, maxBoundMs);
  }

  public WriteRange merge(WriteRange other) {
    return new WriteRange(
        Math.min(minStampMs, other.minStampMs),
        Math.max(maxStampMs, other.maxStampMs),
        Math.max(maxOffsetMs, other.maxOffsetMs),
        Math.max(maxBoundMs, other.maxBoundMs));
  }
}
