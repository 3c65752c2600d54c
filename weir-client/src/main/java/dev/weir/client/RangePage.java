package dev.weir.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a range read. It can be short or empty before the end of the range.
 *
 * @param entries the keys that have a value, in the query's order
 * @param cursor pass it to {@link RangeQuery#after} for the next page; null at the end of the range
 */
public record RangePage(List<Entry> entries, @Nullable String cursor) {
  /** A key with the result that {@link WeirClient#get} gives for it. */
  public record Entry(byte[] key, ReadResult result) {}
}
