package dev.weir.core.request.range;

import dev.weir.core.store.KeyPatterns;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for one page of the keys that have one hash tag.
 *
 * @param tagKey any key with that tag
 * @param range lies within the order hash of {@code tagKey}
 * @param maxKeyCount at least 1
 */
public record RangeQuery(Key tagKey, KeyRange range, int maxKeyCount, KeyPatterns readableKeys)
    implements PageQuery {
  public RangeQuery(Key tagKey, KeyRange range, int maxKeyCount) {
    this(tagKey, range, maxKeyCount, KeyPatterns.ALL);
  }

  @Override
  public int getStartSlot() {
    return tagKey.getSlot();
  }

  @Override
  public @Nullable Key getPreviousKey() {
    return null;
  }

  @Override
  public int getLastSlot() {
    return tagKey.getSlot();
  }

  /** Whether a page ends early shows which keys were examined, so it skips unreadable prefixes. */
  @Override
  public List<KeyRange> listPartitionRanges() {
    return readableKeys.narrowRange(range.withTagKey(tagKey), tagKey.getOrderHash());
  }

  /** Two tags can have one order hash. */
  @Override
  public boolean selectsKey(Key key, List<Version> siblings) {
    return Arrays.equals(key.getTag(), tagKey.getTag()) && readableKeys.matches(key.getBytes());
  }
}
