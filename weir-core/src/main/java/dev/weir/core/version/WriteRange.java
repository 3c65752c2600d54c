package dev.weir.core.version;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.core.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Describes a superset of some deletes and writes with a TTL. An offset is a stamp minus its wall
 * time. The offsets exclude the writes that got the same stamps from other clocks.
 */
public record WriteRange(
    long minStampMs, long maxStampMs, long minOffsetMs, long maxOffsetMs, long maxBoundMs) {
  public static final WriteRange EMPTY = ofBound(0);

  /** The form of peer protocol 4, which omits {@code minOffsetMs} and so decodes to a superset. */
  public static final Codec<WriteRange> CODEC =
      Codec.of(
          (range, output) ->
              output
                  .writeLong(range.minStampMs)
                  .writeLong(range.maxStampMs)
                  .writeLong(range.maxOffsetMs)
                  .writeLong(range.maxBoundMs),
          input ->
              decode(input.readLong(), input.readLong(), null, input.readLong(), input.readLong()));

  @JsonCreator
  static WriteRange decode(
      @JsonProperty("minStampMs") long minStampMs,
      @JsonProperty("maxStampMs") long maxStampMs,
      @JsonProperty("minOffsetMs") @Nullable Long minOffsetMs,
      @JsonProperty("maxOffsetMs") long maxOffsetMs,
      @JsonProperty("maxBoundMs") long maxBoundMs) {
    long defaultMinOffsetMs = minStampMs == Long.MAX_VALUE ? Long.MAX_VALUE : Long.MIN_VALUE;
    return new WriteRange(
        minStampMs,
        maxStampMs,
        minOffsetMs == null ? defaultMinOffsetMs : minOffsetMs,
        maxOffsetMs,
        maxBoundMs);
  }

  /** Returns a range that contains no write, but lasts until the horizon passes {@code boundMs}. */
  public static WriteRange ofBound(long boundMs) {
    return new WriteRange(Long.MAX_VALUE, 0, Long.MAX_VALUE, Long.MIN_VALUE, boundMs);
  }

  public static WriteRange ofWrite(Version version, long boundMs) {
    long offsetMs = version.timestampMs() - version.writtenAtMs();
    return new WriteRange(
        version.timestampMs(), version.timestampMs(), offsetMs, offsetMs, boundMs);
  }

  public boolean contains(Version version) {
    long offsetMs = version.timestampMs() - version.writtenAtMs();
    return version.timestampMs() >= minStampMs
        && version.timestampMs() <= maxStampMs
        && offsetMs >= minOffsetMs
        && offsetMs <= maxOffsetMs;
  }

  public WriteRange limitStamps(long limitMs) {
    return new WriteRange(
        minStampMs, Math.min(maxStampMs, limitMs), minOffsetMs, maxOffsetMs, maxBoundMs);
  }

  public WriteRange withMinOffset(long newMinOffsetMs) {
    return new WriteRange(minStampMs, maxStampMs, newMinOffsetMs, maxOffsetMs, maxBoundMs);
  }

  public WriteRange merge(WriteRange other) {
    return new WriteRange(
        Math.min(minStampMs, other.minStampMs),
        Math.max(maxStampMs, other.maxStampMs),
        Math.min(minOffsetMs, other.minOffsetMs),
        Math.max(maxOffsetMs, other.maxOffsetMs),
        Math.max(maxBoundMs, other.maxBoundMs));
  }
}
