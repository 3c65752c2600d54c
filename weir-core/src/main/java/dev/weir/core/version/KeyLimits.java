package dev.weir.core.version;

import dev.weir.protocol.Limits;

/**
 * The limits of one key. A node uses {@link #DEFAULT}; tests use small ones to reach them often.
 *
 * @param retainedWriterCount a context has the markers of this many recent writers, and of those
 *     with a version. The key keeps all markers.
 * @param hasPermanentDeletes false gives a writer's deletes the finite bound of release 0.2.0
 */
public record KeyLimits(
    int retainedWriterCount, int maxSiblingCount, int maxEntryCount, boolean hasPermanentDeletes) {
  public static final KeyLimits DEFAULT =
      new KeyLimits(256, Limits.MAX_SIBLING_COUNT, Limits.MAX_METADATA_ENTRY_COUNT);

  public KeyLimits(int retainedWriterCount, int maxSiblingCount, int maxEntryCount) {
    this(retainedWriterCount, maxSiblingCount, maxEntryCount, /* hasPermanentDeletes= */ true);
  }

  /**
   * Returns the limit for a new writer. No write removes another writer's marker, so without a
   * limit new writer ids could exhaust the heap.
   */
  public int getMaxMarkerCount() {
    return 16 * maxEntryCount;
  }
}
