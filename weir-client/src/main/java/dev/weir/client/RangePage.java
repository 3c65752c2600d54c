package dev.weir.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a range read or a scan. It can be short or empty before the end.
 *
 * @param entries the keys that have a value, in the query's order
 * @param cursor pass it to {@link RangeQuery#after} or {@link ScanQuery#after} for the next page;
 *     null at the end
 */
public record RangePage(List<Entry> entries, @Nullable String cursor) {
  /** A key with the result that {@link WeirClient#get} gives for it. */
  public record Entry(byte[] key, ReadResult result) {}
}
