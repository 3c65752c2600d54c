package dev.weir.core.range;

import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;

/**
 * A request for one page of the keys that have one hash tag.
 *
 * @param tagKey any key with that tag
 * @param range lies within the order hash of {@code tagKey}
 * @param maxKeyCount at least 1
 */
public record RangeQuery(Key tagKey, KeyRange range, int maxKeyCount) {}
