package dev.weir.storage.index;

import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.KeyState;

/**
 * A set of time tags. A tag is the low 15 bits of the time bucket of a cache entry's version, by
 * which a scan skips the entry without decoding it.
 *
 * @param firstBucket the number of the first bucket in the set
 * @param lastBucket that of the last, inclusive
 */
public record TimeTags(long firstBucket, long lastBucket) {
  public static final TimeTags ALL = ofRange(0, Long.MAX_VALUE);

  /** The tag of a state without exactly one version. Every set contains it. */
  static final char UNKNOWN = 0x8000;

  static final long UNKNOWN_TIME = Long.MIN_VALUE;

  private static final int MASK = UNKNOWN - 1;

  /** Returns the tags of the timestamps from {@code fromMs} to {@code toMs}, exclusive. */
  public static TimeTags ofRange(long fromMs, long toMs) {
    return new TimeTags(getBucket(fromMs), getBucket(toMs - 1));
  }

  static char computeTag(KeyState state) {
    return state.versions().size() == 1
        ? (char) (getBucket(state.versions().get(0).timestampMs()) & MASK)
        : UNKNOWN;
  }

  private static long getBucket(long timeMs) {
    return Math.floorDiv(timeMs, HashTree.BUCKET_WIDTH_MS);
  }

  /**
   * Returns the start of the only bucket of this set with {@code tag}, or {@link #UNKNOWN_TIME}.
   */
  long findBucketStartMs(char tag) {
    return tag == UNKNOWN || lastBucket - firstBucket > MASK
        ? UNKNOWN_TIME
        : (firstBucket + ((tag - firstBucket) & MASK)) * HashTree.BUCKET_WIDTH_MS;
  }

  boolean contains(char tag) {
    return tag == UNKNOWN || ((tag - firstBucket) & MASK) <= lastBucket - firstBucket;
  }
}
