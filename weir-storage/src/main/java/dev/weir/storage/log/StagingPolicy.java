package dev.weir.storage.log;

import java.util.Arrays;

/**
 * Decides which values stay in the open log segment, and which are staged there and copied to a
 * value segment. The values that stay have one lifetime class, so the segment is freed as a whole.
 *
 * <p>That class is normally the one without expiry: the copy of an expiring value sheds the log's
 * padding and deltas, about a sixth of its size. When the disk is busy with one TTL, writing each
 * value once matters more. Event loop only.
 */
final class StagingPolicy {
  /** Commits average this size from about 32 MB/s on, or on a slow disk. */
  private static final int BUSY_COMMIT_BYTES = 64 << 10;

  /** The rest of the segment is garbage until its values expire. */
  private static final double MIN_RETAINED_FRACTION = 0.75;

  private final long[] valueBytesByClass = new long[Long.SIZE];
  private int retainedClass = ValueLog.UNLIMITED_LIFETIME_CLASS;
  private int commitCount;
  private long segmentStartMs = System.currentTimeMillis();

  /** Counts a value that is about to be logged, and returns whether it is staged. */
  boolean stageValue(long expiresAtMs, int valueBytes) {
    int lifetimeClass = ValueLog.getLifetimeClass(expiresAtMs, segmentStartMs);
    valueBytesByClass[lifetimeClass] += valueBytes;
    return lifetimeClass != retainedClass;
  }

  void countCommit() {
    commitCount++;
  }

  /** Selects the next segment's class from the content of the one that has just been closed. */
  void startSegment(int closedSegmentBytes) {
    retainedClass = ValueLog.UNLIMITED_LIFETIME_CLASS;
    if (closedSegmentBytes >= (long) commitCount * BUSY_COMMIT_BYTES) {
      for (int lifetimeClass = 0; lifetimeClass < valueBytesByClass.length; lifetimeClass++) {
        if (valueBytesByClass[lifetimeClass] >= MIN_RETAINED_FRACTION * closedSegmentBytes) {
          retainedClass = lifetimeClass;
        }
      }
    }
    Arrays.fill(valueBytesByClass, 0);
    commitCount = 0;
    segmentStartMs = System.currentTimeMillis();
  }

  boolean retainsExpiringValues() {
    return retainedClass != ValueLog.UNLIMITED_LIFETIME_CLASS;
  }
}
