package dev.weir.core.store;

/**
 * How far a data directory has advanced. It never decreases on an intact disk, and it is {@link
 * #EMPTY} on a new one.
 *
 * @param incarnation rises on every start, durably before the first append: to the wall clock, or
 *     by 1 if that is more, so that a rolled-back disk does not repeat one
 * @param offset rises with every durable append
 */
public record LogPosition(long incarnation, long offset) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    int order = Long.compare(incarnation, other.incarnation);
    return order != 0 ? order : Long.compare(offset, other.offset);
  }
}
