package dev.weir.core.store;

import java.util.random.RandomGenerator;

/**
 * How far a data directory has advanced. It never decreases on an intact disk, and it is {@link
 * #EMPTY} on a new one.
 *
 * @param incarnation rises on every start, durably before the first append
 * @param offset rises with every durable append
 */
public record LogPosition(long incarnation, long offset) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  /** Two starts from copies of one directory get different results, also under a slow clock. */
  public static long createIncarnation(long previous, long wallMs, RandomGenerator random) {
    return wallMs > previous ? wallMs : previous + random.nextLong(1, 1 << 24);
  }

  /** Returns whether {@code other} is this position, or an earlier one of the same process. */
  public boolean coversPosition(LogPosition other) {
    return incarnation == other.incarnation && offset >= other.offset;
  }

  @Override
  public int compareTo(LogPosition other) {
    int order = Long.compare(incarnation, other.incarnation);
    return order != 0 ? order : Long.compare(offset, other.offset);
  }
}
