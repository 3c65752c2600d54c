package dev.weir.storage.log;

/**
 * An address is {@code segmentId << 32 | offset}. Log segments have even ids and value segments odd
 * ones. Ids are positive, so 0 is no address.
 */
public final class Addresses {
  /** Alignment of commits and of direct I/O. */
  public static final int BLOCK_BYTES = 4096;

  /** Distance between consecutive segment ids of one kind. */
  public static final int ID_STEP = 2;

  /** Odd ids from this one on belong to the segments of runs. */
  public static final int MIN_RUN_SEGMENT_ID = 1_000_000_001;

  private Addresses() {}

  public static long of(int segmentId, int offset) {
    return (long) segmentId << 32 | offset;
  }

  public static int getSegmentId(long address) {
    return (int) (address >>> 32);
  }

  public static int getOffset(long address) {
    return (int) address;
  }

  public static boolean isLogSegment(int segmentId) {
    return segmentId % ID_STEP == 0;
  }

  public static boolean isRunSegment(int segmentId) {
    return segmentId >= MIN_RUN_SEGMENT_ID && !isLogSegment(segmentId);
  }

  public static int alignDown(int offset) {
    return offset & -BLOCK_BYTES;
  }

  public static int alignUp(int offset) {
    return alignDown(offset + BLOCK_BYTES - 1);
  }
}
