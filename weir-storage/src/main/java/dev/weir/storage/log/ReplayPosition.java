package dev.weir.storage.log;

/** The start of a log commit, and that commit's sequence. */
public record ReplayPosition(long address, long sequence) {
  public static final ReplayPosition FIRST =
      new ReplayPosition(Addresses.of(Addresses.ID_STEP, 0), 1);

  public int getSegmentId() {
    return Addresses.getSegmentId(address);
  }

  /** Returns whether a replay from this position reads the segment. */
  public boolean isReplayed(int segmentId) {
    return Addresses.isLogSegment(segmentId) && segmentId >= getSegmentId();
  }
}
