package dev.weir.storage.log;

import java.util.Arrays;

/**
 * Decides which values stay in the open log segment, and which are staged there and copied to a
 * value segment. The values that stay have one lifetime class, so the segment is freed as a whole.
 *
 * <p>That class is the one that filled the previous segment, so steady history is written once.
 * Otherwise it is the one without expiry: a copy then sheds the other classes' values, the deltas
 * and the padding of small commits, which would stay until the segment expires.
 *
 * <p>A value that the next checkpoint will flush to a run needs no other copy, so it stays whatever
 * its class. The previous checkpoint predicts that flush. All fractions are of uncompressed bytes.
 * Event loop only.
 */
final class StagingPolicy {
  /** Four times the log rate of a node at the fleet's rate. */
  private static final long BUSY_BYTES_PER_MS = 50_000;

  /** With this and the index, history takes at most about 1.4 times its live bytes. */
  private static final double MIN_RETAINED_FRACTION = 0.78;

  /** Sparser history would fill the page cache with other values, and make its runs small. */
  private static final double MIN_FLUSHED_FRACTION = 0.25;

  private final long[] valueBytesByClass = new long[Long.SIZE];
  private int retainedClass = ValueLog.UNLIMITED_LIFETIME_CLASS;
  private boolean isBusy;
  private boolean expectsFlush;
  private long segmentStartMs;
  private long segmentSavedBytes;

  StagingPolicy(long nowMs) {
    segmentStartMs = nowMs;
  }

  /** Counts a value that is about to be logged, and returns whether it is staged. */
  boolean stageValue(long expiresAtMs, int valueBytes, boolean isRunCandidate) {
    int lifetimeClass = ValueLog.getLifetimeClass(expiresAtMs, segmentStartMs);
    valueBytesByClass[lifetimeClass] += valueBytes;
    return lifetimeClass != retainedClass && !(isRunCandidate && expectsFlush);
  }

  void recordSavedBytes(int byteCount) {
    segmentSavedBytes += byteCount;
  }

  void recordFlush(long flushedBytes, long loggedBytes) {
    expectsFlush = flushedBytes > MIN_FLUSHED_FRACTION * loggedBytes;
  }

  /** Selects the next segment's class from the content of the one that has just been closed. */
  void startSegment(int closedSegmentBytes, long nowMs) {
    retainedClass = ValueLog.UNLIMITED_LIFETIME_CLASS;
    isBusy = closedSegmentBytes >= (nowMs - segmentStartMs) * BUSY_BYTES_PER_MS;
    for (int lifetimeClass = 0; lifetimeClass < valueBytesByClass.length; lifetimeClass++) {
      if (valueBytesByClass[lifetimeClass]
          >= MIN_RETAINED_FRACTION * (closedSegmentBytes + segmentSavedBytes)) {
        retainedClass = lifetimeClass;
      }
    }
    Arrays.fill(valueBytesByClass, 0);
    segmentSavedBytes = 0;
    segmentStartMs = nowMs;
  }

  /** Returns whether the previous segment was written at a rate that loads the disk. */
  boolean isBusy() {
    return isBusy;
  }
}
