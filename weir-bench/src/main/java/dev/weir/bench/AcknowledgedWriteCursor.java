package dev.weir.bench;

import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Yields the newest acknowledged write of each key among the writes logged before its creation.
 *
 * <p>Vehicles are divided into strata, and each stratum is scanned from the newest write to the
 * oldest. The first strata are therefore a sample of the whole run and of every partition.
 */
final class AcknowledgedWriteCursor {
  static final int STRATUM_COUNT = 16;

  /** Returned when a call has used its scan budget without a match. */
  static final long NONE = -1;

  private static final int MAX_SCAN_LENGTH = 20_000;

  private final WriteLog log;
  private final long endIndex;
  private final int endStratum;
  private final @Nullable Predicate<KeyKind> remainderFilter;
  private final BitSet visitedLatestKeys = new BitSet();
  private final BitSet visitedSharedKeys = new BitSet();
  private int stratum;
  private long nextIndex;

  /**
   * Covers the strata from {@code firstStratum} up to {@code endStratum}, exclusive.
   *
   * @param remainderFilter if not null, the keys of all later strata that one last scan yields
   */
  AcknowledgedWriteCursor(
      WriteLog log,
      long endIndex,
      int firstStratum,
      int endStratum,
      @Nullable Predicate<KeyKind> remainderFilter) {
    this.log = log;
    this.endIndex = endIndex;
    this.endStratum = endStratum;
    this.remainderFilter = remainderFilter;
    stratum = firstStratum;
    nextIndex = endIndex - 1;
  }

  static int getStratumCount(double vehicleShare) {
    return (int) Math.ceil(vehicleShare * STRATUM_COUNT);
  }

  boolean isExhausted() {
    return stratum == endStratum + (remainderFilter == null ? 0 : 1);
  }

  long findNext() {
    for (int step = 0; step < MAX_SCAN_LENGTH && !isExhausted(); step++) {
      if (nextIndex < 0) {
        stratum++;
        nextIndex = endIndex - 1;
        continue;
      }
      long index = nextIndex--;
      int vehicleIndex = log.getVehicleIndex(index);
      KeyKind kind = log.getKind(index);
      if (!isSelected(vehicleIndex, kind) || !log.hasFlag(index, WriteLog.ACKNOWLEDGED)) {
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
    return NONE;
  }

  private boolean isSelected(int vehicleIndex, KeyKind kind) {
    return (remainderFilter != null && stratum == endStratum)
        ? vehicleIndex % STRATUM_COUNT >= endStratum && remainderFilter.test(kind)
        : vehicleIndex % STRATUM_COUNT == stratum;
  }
}
