package dev.weir.storage.read;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The value frames that clients read from disk repeatedly. The page cache holds only recent writes,
 * and direct I/O bypasses the kernel's cache.
 *
 * <p>A frame enters on its second read, so that a scan causes no heap churn. No entry goes stale,
 * because a location is never reused. Event loop only.
 */
final class HotFrameCache {
  private static final int RECENT_LOCATION_COUNT = 1 << 15;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final long maxBytes;
  private final long[] recentLocations = new long[RECENT_LOCATION_COUNT];

  /** Least recently used first. */
  private final Long2ObjectLinkedOpenHashMap<byte[]> frames = new Long2ObjectLinkedOpenHashMap<>();

  private long usedBytes;

  HotFrameCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The caller must not change the frame. */
  byte @Nullable [] findFrame(long location) {
    return frames.getAndMoveToLast(location);
  }

  /** {@code frame} must have passed its checksum. */
  void recordDiskRead(long location, byte[] frame) {
    int index = (int) HashCommon.mix(location) & (RECENT_LOCATION_COUNT - 1);
    if (recentLocations[index] != location) {
      recentLocations[index] = location;
    } else if (frames.putAndMoveToLast(location, frame) == null) {
      usedBytes += frame.length + ENTRY_OVERHEAD_BYTES;
      while (usedBytes > maxBytes) {
        usedBytes -= frames.removeFirst().length + ENTRY_OVERHEAD_BYTES;
      }
    }
  }
}
