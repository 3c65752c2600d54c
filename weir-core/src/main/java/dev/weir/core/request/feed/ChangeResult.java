package dev.weir.core.request.feed;

import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.KeyEntry;
import java.util.List;

/**
 * One page of the change feed.
 *
 * @param entries one without siblings is a deleted or expired key
 * @param states those of a backup's page. A key that is too large for it has no values.
 */
public record ChangeResult(
    ChangeCursor cursor, List<RangeResult.Entry> entries, List<KeyEntry> states) {
  ChangeResult(ChangeCursor cursor, List<RangeResult.Entry> entries) {
    this(cursor, entries, List.of());
  }
}
