package dev.weir.core.version;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.core.codec.Codec;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Describes a superset of some deletes and writes with a TTL. An offset is a stamp minus its wall
 * time. The offsets exclude the writes that got the same stamps from other clocks.
 *
 * @param timelineTags those of the values among the writes
 */
public record WriteRange(
    long minStampMs,
    long maxStampMs,
    long minOffsetMs,
    long maxOffsetMs,
    long maxBoundMs,
    Interval timelineTags) {
  public static final WriteRange EMPTY = ofBound(0);

  /** Omits {@code minOffsetMs} and {@code timelineTags}, and so decodes to a superset. */
  public static final Codec<WriteRange> CODEC =
      Codec.of(
          (range, output) ->
              output
                  .writeLong(range.minStampMs)
                  .writeLong(range.maxStampMs)
                  .writeLong(range.maxOffsetMs)
                  .writeLong(range.maxBoundMs),
          input ->
              decode(
                  input.readLong(),
                  input.readLong(),
                  null,
                  input.readLong(),
                  input.readLong(),
                  null));

  /** Writes all components. */
  public static final Codec<WriteRange> FULL_CODEC =
      Codec.of(
          (range, output) -> {
            CODEC.encode(range, output);
            range.encodeExtension(output);
            Interval.CODEC.encode(range.timelineTags, output);
          },
          input ->
              CODEC
                  .decode(input)
                  .decodeExtension(input)
                  .withTimelineTags(Interval.CODEC.decode(input)));

  @JsonCreator
  static WriteRange decode(
      @JsonProperty("minStampMs") long minStampMs,
      @JsonProperty("maxStampMs") long maxStampMs,
      @JsonProperty("minOffsetMs") @Nullable Long minOffsetMs,
      @JsonProperty("maxOffsetMs") long maxOffsetMs,
      @JsonProperty("maxBoundMs") long maxBoundMs,
      @JsonProperty("timelineTags") @Nullable Interval timelineTags) {
    Interval defaultTags = minStampMs == Long.MAX_VALUE ? Interval.EMPTY : Interval.ALL;
    long defaultMinOffsetMs = minStampMs == Long.MAX_VALUE ? Long.MAX_VALUE : Long.MIN_VALUE;
    return new WriteRange(
        minStampMs,
        maxStampMs,
        minOffsetMs == null ? defaultMinOffsetMs : minOffsetMs,
        maxOffsetMs,
        maxBoundMs,
        timelineTags == null ? defaultTags : timelineTags);
  }

  /** Returns a range that contains no write, but lasts until the horizon passes {@code boundMs}. */
  public static WriteRange ofBound(long boundMs) {
    return new WriteRange(
        Long.MAX_VALUE, 0, Long.MAX_VALUE, Long.MIN_VALUE, boundMs, Interval.EMPTY);
  }

  public static WriteRange ofWrite(Version version, long boundMs) {
    long offsetMs = version.timestampMs() - version.writtenAtMs();
    return new WriteRange(
        version.timestampMs(),
        version.timestampMs(),
        offsetMs,
        offsetMs,
        boundMs,
        isDelete(version)
            ? Interval.EMPTY
            : new Interval(version.timelineTag(), version.timelineTag()));
  }

  private static boolean isDelete(Version version) {
    return version.kind() == Version.Kind.TOMBSTONE;
  }

  /**
   * Adds {@code earlierMs} and {@code laterMs} to the stamps, and {@code offsetMs} on both sides of
   * the offsets.
   */
  public WriteRange addMargins(long earlierMs, long laterMs, long offsetMs) {
    return new WriteRange(
        minStampMs - earlierMs,
        maxStampMs + laterMs,
        minOffsetMs - offsetMs,
        maxOffsetMs + offsetMs,
        maxBoundMs + laterMs,
        timelineTags);
  }

  public boolean contains(Version version) {
    long offsetMs = version.timestampMs() - version.writtenAtMs();
    return version.timestampMs() >= minStampMs
        && version.timestampMs() <= maxStampMs
        && offsetMs >= minOffsetMs
        && offsetMs <= maxOffsetMs
        && (isDelete(version) || timelineTags.contains(version.timelineTag()));
  }

  public WriteRange limitStamps(long limitMs) {
    return new WriteRange(
        minStampMs,
        Math.min(maxStampMs, limitMs),
        minOffsetMs,
        maxOffsetMs,
        maxBoundMs,
        timelineTags);
  }

  public WriteRange raiseMinStamp(long limitMs) {
    return new WriteRange(
        Math.max(minStampMs, limitMs),
        maxStampMs,
        minOffsetMs,
        maxOffsetMs,
        maxBoundMs,
        timelineTags);
  }

  /** Writes {@code minOffsetMs}, and for release 0.3.0 whether all values have its lag mark. */
  public void encodeExtension(ByteBuf output) {
    output.writeLong(minOffsetMs).writeBoolean(timelineTags.equals(Interval.EMPTY));
  }

  public WriteRange decodeExtension(ByteBuf input) {
    long newMinOffsetMs = input.readLong();
    input.skipBytes(1);
    return new WriteRange(
        minStampMs, maxStampMs, newMinOffsetMs, maxOffsetMs, maxBoundMs, timelineTags);
  }

  public WriteRange withTimelineTags(Interval tags) {
    return new WriteRange(minStampMs, maxStampMs, minOffsetMs, maxOffsetMs, maxBoundMs, tags);
  }

  /** Returns this range without the values whose tags are outside {@code tags}. */
  public WriteRange limitTags(Interval tags) {
    long min = Math.max(timelineTags.min(), tags.min());
    long max = Math.min(timelineTags.max(), tags.max());
    return withTimelineTags(min <= max ? new Interval(min, max) : Interval.EMPTY);
  }

  public WriteRange merge(WriteRange other) {
    return new WriteRange(
        Math.min(minStampMs, other.minStampMs),
        Math.max(maxStampMs, other.maxStampMs),
        Math.min(minOffsetMs, other.minOffsetMs),
        Math.max(maxOffsetMs, other.maxOffsetMs),
        Math.max(maxBoundMs, other.maxBoundMs),
        timelineTags.merge(other.timelineTags));
  }
}
