package dev.weir.core.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a run of a {@link RunStore}.
 *
 * @param entries states without values, in key order
 * @param values the values of some or all entries, in the store's own format
 * @param nextCursor null at the end of the run
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record RunPage(List<KeyEntry> entries, byte[] values, byte @Nullable [] nextCursor) {
  public long getCostBytes() {
    return values.length + (long) RunStore.ENTRY_COST_BYTES * entries.size();
  }
}
