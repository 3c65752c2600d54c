package dev.weir.core.version;

import dev.weir.protocol.Limits;

/**
 * The limits of one key. A node uses {@link #DEFAULT}; tests use small ones to reach them often.
 *
 * @param retainedWriterCount a context has the entries of this many recent writers, and of those
 *     with a version. The key keeps all entries.
 */
public record KeyLimits(int retainedWriterCount, int maxSiblingCount, int maxEntryCount) {
  public static final KeyLimits DEFAULT =
      new KeyLimits(256, Limits.MAX_SIBLING_COUNT, Limits.MAX_METADATA_ENTRY_COUNT);

  /**
   * Returns the limit for a new writer. No write removes another writer's entry, so without a limit
   * new writer ids could exhaust the heap.
   */
  public int getMaxWriterEntryCount() {
    return 16 * maxEntryCount;
  }
}
