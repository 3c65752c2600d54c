package dev.weir.storage.run;

import java.util.Arrays;
import java.util.List;

/**
 * What the live entries of a run take in each of its value shares, as of a scan of its keys.
 * Entries only die, so the sizes stay upper bounds. One thread at a time.
 */
public final class ShareUsage {
  private final int[] liveCounts;
  private final double[] liveBytes;
  private double maxEntryBytes;

  public ShareUsage(RunLayout layout) {
    liveCounts = new int[layout.valueShares().size()];
    liveBytes = new double[liveCounts.length];
  }

  /** Returns the bounds for a run that has not been scanned. */
  static ShareUsage ofLayout(RunLayout layout) {
    var usage = new ShareUsage(layout);
    List<RunLayout.Share> shares = layout.valueShares();
    Arrays.fill(usage.liveCounts, shares.size() == 1 ? layout.entryCount() : 1);
    Arrays.setAll(usage.liveBytes, index -> shares.get(index).byteCount());
    usage.maxEntryBytes = RunWriter.MAX_VALUE_BYTES;
    return usage;
  }

  public void addEntry(RunCursor entry) {
    double entryBytes = entry.getValue().estimateStoredBytes();
    int shareIndex = entry.getShareIndex();
    liveCounts[shareIndex]++;
    liveBytes[shareIndex] += entryBytes;
    maxEntryBytes = Math.max(maxEntryBytes, entryBytes);
  }

  /** Returns 0 only for a share without a live entry. */
  long getLiveBytes(int shareIndex) {
    return liveCounts[shareIndex] == 0 ? 0 : Math.max(1, Math.round(liveBytes[shareIndex]));
  }

  /**
   * Returns whether {@code deathCount} more deaths in a share can have emptied it, or have freed
   * {@code minFraction} of its bytes.
   */
  boolean isOutdated(int shareIndex, int deathCount, double minFraction) {
    return liveCounts[shareIndex] > 0
        && deathCount > 0
        && (deathCount >= liveCounts[shareIndex]
            || deathCount * maxEntryBytes >= minFraction * liveBytes[shareIndex]);
  }
}
