package dev.weir.core.clock;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import java.util.List;

/**
 * An {@link AgeMap} without its node's monotonic clock. Ages only grow, so it stays true on every
 * node, however late it arrives.
 */
public record AgeSnapshot(List<Range> ranges) {
  /**
   * Describes the writes from the previous range's end up to {@code endStampMs}, exclusive. Each is
   * at least {@code ageMs} old, and at least {@code provenStampMs} minus its stamp.
   */
  record Range(long endStampMs, long ageMs, long provenStampMs) {}

  public static final AgeSnapshot EMPTY = new AgeSnapshot(List.of());

  private static final Codec<List<Range>> CODEC =
      Codec.listOf(
          Codec.of(
              (range, output) -> {
                Wire.writeVarLong(output, range.endStampMs);
                Wire.writeVarLong(output, range.ageMs);
                Wire.writeVarLong(output, range.provenStampMs);
              },
              input ->
                  new Range(
                      Wire.readVarLong(input), Wire.readVarLong(input), Wire.readVarLong(input))));

  /**
   * Takes the ages of the writes below {@code horizonMs} from their stamps and {@code stampMs}. For
   * the data of a release that recorded no ages, which would otherwise be kept for another TTL.
   */
  public static AgeSnapshot ofStamps(long horizonMs, long stampMs) {
    return new AgeSnapshot(List.of(new Range(horizonMs, 0, stampMs)));
  }

  /** Returns whether an {@link AgeMap} can have produced this snapshot. */
  boolean isPlausible() {
    long startMs = 0;
    for (Range range : ranges) {
      if (range.endStampMs <= startMs
          || !isTime(range.endStampMs)
          || !isTime(range.ageMs)
          || !isTime(range.provenStampMs)) {
        return false;
      }
      startMs = range.endStampMs;
    }
    return ranges.size() <= AgeMap.MAX_RANGE_COUNT;
  }

  private static boolean isTime(long timeMs) {
    return timeMs >= 0 && timeMs <= StampState.MAX_STAMP_MS;
  }

  @JsonValue
  byte[] encode() {
    return CODEC.toBytes(ranges);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static AgeSnapshot decode(byte[] bytes) {
    return new AgeSnapshot(CODEC.fromBytes(bytes));
  }
}
