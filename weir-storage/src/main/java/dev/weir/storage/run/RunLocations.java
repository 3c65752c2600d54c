package dev.weir.storage.run;

import dev.weir.core.version.Version;

/**
 * The {@link Version#location} of a value in a run: {@code 1:u1 runId:u37 shareIndex:u6
 * entryIndex:u20}. It is negative, unlike the address of a frame. The share index selects the
 * value's segment from {@link RunLayout#valueShares}.
 */
public final class RunLocations {
  /** A location in the run with id 0, which never exists. */
  public static final long NO_ENTRY = Long.MIN_VALUE;

  private static final int ENTRY_BITS = Integer.numberOfTrailingZeros(RunWriter.MAX_ENTRY_COUNT);
  private static final int SHARE_BITS =
      Integer.numberOfTrailingZeros(RunWriter.MAX_VALUE_SEGMENT_COUNT);

  private RunLocations() {}

  public static long of(long runId, int shareIndex, int entryIndex) {
    return Long.MIN_VALUE | (runId << SHARE_BITS | shareIndex) << ENTRY_BITS | entryIndex;
  }

  public static boolean isInRun(Version version) {
    return version.location() < 0;
  }

  public static long getRunId(long location) {
    return (location & Long.MAX_VALUE) >>> (SHARE_BITS + ENTRY_BITS);
  }

  public static int getShareIndex(long location) {
    return (int) (location >>> ENTRY_BITS) & (RunWriter.MAX_VALUE_SEGMENT_COUNT - 1);
  }

  public static boolean isSameShare(long location, long otherLocation) {
    return location >>> ENTRY_BITS == otherLocation >>> ENTRY_BITS;
  }

  public static int getEntryIndex(long location) {
    return (int) location & (RunWriter.MAX_ENTRY_COUNT - 1);
  }
}
