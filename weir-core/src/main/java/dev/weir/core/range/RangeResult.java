package dev.weir.core.range;

import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.version.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a range read: the keys that have a live value, in scan order.
 *
 * @param lastKey the key after which the next page starts; null at the end of the range
 */
public record RangeResult(List<Entry> entries, @Nullable Key lastKey) {
  public record Entry(Key key, ReadResult result) {}
}
