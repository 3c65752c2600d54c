package dev.weir.core.request.range;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.version.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a range read or a scan: the keys that have a live value, in scan order.
 *
 * @param lastKey the key after which the next page starts; null at the end of a partition's range
 * @param scanCursor where a scan continues; null at its end, and for a range read
 */
public record RangeResult(
    List<Entry> entries, @Nullable Key lastKey, @Nullable ScanCursor scanCursor) {
  public record Entry(Key key, ReadResult result) {
    /** An entry's objects on the heap. Its framing in RESP or JSON is smaller. */
    private static final int OVERHEAD_BYTES = 160;

    public long estimateHeapBytes() {
      return OVERHEAD_BYTES + key.getBytes().length + result.estimateHeapBytes();
    }
  }

  /** Returns the size that a holder of {@code entries} must reserve. */
  public static long estimateHeapBytes(List<Entry> entries) {
    return entries.stream().mapToLong(Entry::estimateHeapBytes).sum();
  }
}
