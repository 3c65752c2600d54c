package dev.weir.core.request.range;

import dev.weir.core.store.KeyPatterns;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of all keys that {@code filter} selects.
 *
 * @param cursor null for the first page
 */
public record ScanQuery(ScanFilter filter, @Nullable ScanCursor cursor, int maxKeyCount)
    implements PageQuery {
  @Override
  public int getStartSlot() {
    return cursor == null ? filter.firstSlot() : cursor.slot();
  }

  @Override
  public @Nullable Key getPreviousKey() {
    return cursor == null ? null : cursor.lastKey();
  }

  @Override
  public int getLastSlot() {
    return filter.lastSlot();
  }

  @Override
  public List<KeyRange> listPartitionRanges() {
    return List.of(getPartitionRange());
  }

  KeyRange getPartitionRange() {
    return KeyRange.ALL.withFilter(filter);
  }

  @Override
  public KeyPatterns readableKeys() {
    return filter.readableKeys();
  }

  @Override
  public boolean selectsKey(Key key, List<Version> siblings) {
    return filter.selectsKey(key, siblings);
  }
}
