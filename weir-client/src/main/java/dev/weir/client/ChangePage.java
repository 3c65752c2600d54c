package dev.weir.client;

import dev.weir.protocol.CursorFlags;
import java.util.List;

/**
 * One page of the change feed.
 *
 * @param entries the current states of changed keys. One without siblings is deleted or expired. No
 *     entry follows at a sibling's {@link Sibling#expiresAtMs}.
 * @param cursor save it after the entries are applied, and pass it to {@link ChangeQuery#after}
 */
public record ChangePage(List<RangePage.Entry> entries, String cursor) {
  /** Returns whether the feed has delivered every write that got {@code OK} before this page. */
  public boolean isCaughtUp() {
    return CursorFlags.isCaughtUp(cursor);
  }
}
