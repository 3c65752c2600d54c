package dev.weir.core.feed;

import dev.weir.core.store.ScanFilter;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of the change feed.
 *
 * @param cursor null for the first page
 * @param startsWithScan whether a first page is followed by all existing keys
 * @param blockMs how long to wait for an entry, or 0
 */
public record ChangeQuery(
    ScanFilter filter,
    @Nullable ChangeCursor cursor,
    boolean startsWithScan,
    int maxKeyCount,
    long blockMs) {
  public ChangeQuery withCursor(@Nullable ChangeCursor nextCursor, long nextBlockMs) {
    return new ChangeQuery(filter, nextCursor, startsWithScan, maxKeyCount, nextBlockMs);
  }
}
