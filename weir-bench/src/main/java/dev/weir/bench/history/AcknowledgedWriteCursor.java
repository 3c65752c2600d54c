package dev.weir.bench.history;

import java.util.BitSet;
import java.util.function.Predicate;

/**
 * Yields the newest acknowledged write of each key among the writes below an index.
 *
 * <p>Vehicles are divided into strata, and each stratum is scanned from the newest write to the
 * oldest. The first strata are therefore a sample of the whole run and of every partition.
 */
public final class AcknowledgedWriteCursor {
  public static final int STRATUM_COUNT = 16;

  /** Returned after each {@link #MAX_SCAN_LENGTH} writes, so that the caller can handle replies. */
  public static final long NONE = -1;

  private static final int MAX_SCAN_LENGTH = 20_000;

  private final WriteLog log;
  private final long endIndex;
  private final int stratumCount;
  private final int endStratum;
  private final Predicate<KeyKind> kindFilter;
  private final BitSet visitedLatestKeys = new BitSet();
  private final BitSet visitedSharedKeys = new BitSet();
  private int stratum;
  private long nextIndex;

  /** Spans calls: with rare matches, a few calls would otherwise scan the whole log. */
  private int scannedCount;

  /**
   * Divides the vehicles into {@code stratumCount} strata, and covers those below {@code
   * endStratum}.
   */
  public AcknowledgedWriteCursor(
      WriteLog log,
      long endIndex,
      int stratumCount,
      int endStratum,
      Predicate<KeyKind> kindFilter) {
    this.log = log;
    this.endIndex = endIndex;
    this.stratumCount = stratumCount;
    this.endStratum = endStratum;
    this.kindFilter = kindFilter;
    nextIndex = endIndex - 1;
  }

  public static int getStratumCount(double vehicleShare) {
    return (int) Math.ceil(vehicleShare * STRATUM_COUNT);
  }

  public boolean isExhausted() {
    return stratum == endStratum;
  }

  public long findNext() {
    while (scannedCount++ < MAX_SCAN_LENGTH && !isExhausted()) {
      if (nextIndex < 0) {
        stratum++;
        nextIndex = endIndex - 1;
        continue;
      }
      long index = nextIndex--;
      int vehicleIndex = log.getVehicleIndex(index);
      KeyKind kind = log.getKind(index);
      if (vehicleIndex % stratumCount != stratum
          || !kindFilter.test(kind)
          || !log.hasFlag(index, WriteLog.ACKNOWLEDGED)) {
        continue;
      }
      if (kind == KeyKind.HISTORY) {
        return index;
      }
      BitSet visited = kind == KeyKind.LATEST ? visitedLatestKeys : visitedSharedKeys;
      if (!visited.get(vehicleIndex)) {
        visited.set(vehicleIndex);
        return index;
      }
    }
    scannedCount = 0;
    return NONE;
  }
}
