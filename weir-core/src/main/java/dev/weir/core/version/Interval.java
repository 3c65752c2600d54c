package dev.weir.core.version;

import dev.weir.core.codec.Codec;

/** The numbers from {@code min} to {@code max}, inclusive. */
public record Interval(long min, long max) {
  public static final Interval EMPTY = new Interval(Long.MAX_VALUE, Long.MIN_VALUE);
  static final Interval ALL = new Interval(Long.MIN_VALUE, Long.MAX_VALUE);

  public static final Codec<Interval> CODEC =
      Codec.of(
          (interval, output) -> output.writeLong(interval.min).writeLong(interval.max),
          input -> new Interval(input.readLong(), input.readLong()));

  boolean contains(long number) {
    return min <= number && number <= max;
  }

  /** Returns the least interval that contains both. */
  Interval merge(Interval other) {
    return min <= other.min && other.max <= max
        ? this
        : new Interval(Math.min(min, other.min), Math.max(max, other.max));
  }
}
