package dev.weir.core.version;

import dev.weir.protocol.Limits;

/**
 * The limits of one key. A node uses {@link #DEFAULT}; tests use small ones to reach them often.
 *
 * @param retainedWriterCount a context keeps the markers of this many writers, so that the key
 *     recognizes their late retries. Older ones go under a floor.
 */
public record KeyLimits(int retainedWriterCount, int maxSiblingCount, int maxEntryCount) {
  public static final KeyLimits DEFAULT =
      new KeyLimits(256, Limits.MAX_SIBLING_COUNT, Limits.MAX_METADATA_ENTRY_COUNT);

  /**
   * Returns the limit for a write that replaces something. Only the watermark reduces a key, so
   * without one such writes could exhaust the heap while a member is down.
   */
  public int getMaxReplacingEntryCount() {
    return 16 * maxEntryCount;
  }
}
