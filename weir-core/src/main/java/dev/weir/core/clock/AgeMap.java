package dev.weir.core.clock;

import static dev.weir.core.store.AgeProof.UNPROVEN;

import dev.weir.core.store.AgeProof;
import java.util.ArrayList;
import java.util.List;

/**
 * Maps stamps to lower bounds of the real ages of their writes. Every {@code nowMs} is a reading of
 * one monotonic clock, rounded down.
 *
 * <p>Invariant: an age grows only with that clock, or by another map's lower bound. Limiting the
 * number of ranges only lowers ages.
 *
 * <p>Thread ownership: the event loop.
 */
final class AgeMap {
  static final int MAX_RANGE_COUNT = 32;

  /**
   * Each write with a stamp from the previous range's end up to {@code endStampMs} began before
   * {@code writtenByMs}, and before its stamp minus {@code offsetMs}. The first bound is exact for
   * writes that became known together, and the second for a steady flow.
   */
  private record Range(long endStampMs, long writtenByMs, long offsetMs) {
    static Range ofNewWrites(long startStampMs, long endStampMs, long nowMs) {
      return new Range(endStampMs, nowMs + 1, startStampMs - (nowMs + 1));
    }

    /** Returns {@code stampMs} minus the latest monotonic time at which its write began. */
    long getOffsetMs(long stampMs) {
      return Math.max(offsetMs, stampMs - writtenByMs);
    }

    Range join(Range next) {
      return new Range(
          next.endStampMs,
          Math.max(writtenByMs, next.writtenByMs),
          Math.min(offsetMs, next.offsetMs));
    }
  }

  private List<Range> ranges = new ArrayList<>();

  /** Returns the least stamp without a range. */
  long getEndStampMs() {
    return getStartStampMs(ranges.size());
  }

  private long getStartStampMs(int index) {
    return index == 0 ? 0 : ranges.get(index - 1).endStampMs;
  }

  /** Records that all writes with a stamp below {@code endStampMs} have begun. */
  void extendTo(long endStampMs, long nowMs) {
    long startMs = getEndStampMs();
    if (endStampMs > startMs) {
      ranges.add(Range.ofNewWrites(startMs, endStampMs, nowMs));
      limitRangeCount(nowMs);
    }
  }

  /** As {@link AgeProof#getProvenStampMs}. */
  long getProvenStampMs(long minStampMs, long maxStampMs, long nowMs) {
    if (ranges.isEmpty() || maxStampMs >= getEndStampMs()) {
      return UNPROVEN;
    }
    long offsetMs = Long.MAX_VALUE;
    for (int i = 0; i < ranges.size() && (i == 0 || getStartStampMs(i) <= maxStampMs); i++) {
      Range range = ranges.get(i);
      if (range.endStampMs > minStampMs) {
        offsetMs = Math.min(offsetMs, range.getOffsetMs(Math.max(getStartStampMs(i), minStampMs)));
      }
    }
    return offsetMs == Long.MAX_VALUE ? UNPROVEN : nowMs + offsetMs;
  }

  AgeSnapshot takeSnapshot(long nowMs) {
    return new AgeSnapshot(
        ranges.stream()
            .map(
                range ->
                    new AgeSnapshot.Range(
                        range.endStampMs,
                        Math.max(0, nowMs - range.writtenByMs),
                        Math.max(0, nowMs + range.offsetMs)))
            .toList());
  }

  /** Raises each age to that of {@code snapshot}, which was true at or before {@code timeMs}. */
  void mergeSnapshot(AgeSnapshot snapshot, long timeMs) {
    List<Range> others =
        snapshot.ranges().stream()
            .map(
                range ->
                    new Range(
                        range.endStampMs(),
                        timeMs + 1 - range.ageMs(),
                        range.provenStampMs() - (timeMs + 1)))
            .toList();
    List<Range> merged = new ArrayList<>();
    int ownIndex = 0;
    int otherIndex = 0;
    while (ownIndex < ranges.size() && otherIndex < others.size()) {
      Range own = ranges.get(ownIndex);
      Range other = others.get(otherIndex);
      long endMs = Math.min(own.endStampMs, other.endStampMs);
      merged.add(
          new Range(
              endMs,
              Math.min(own.writtenByMs, other.writtenByMs),
              Math.max(own.offsetMs, other.offsetMs)));
      ownIndex += own.endStampMs == endMs ? 1 : 0;
      otherIndex += other.endStampMs == endMs ? 1 : 0;
    }
    merged.addAll(ranges.subList(ownIndex, ranges.size()));
    merged.addAll(others.subList(otherIndex, others.size()));
    ranges = merged;
    limitRangeCount(timeMs);
  }

  /** Joins the neighbours that leave the least error, as a fraction of their age. */
  private void limitRangeCount(long nowMs) {
    while (ranges.size() > MAX_RANGE_COUNT) {
      int bestIndex = 0;
      double minCost = Double.MAX_VALUE;
      for (int i = 0; i + 1 < ranges.size(); i++) {
        Range lower = ranges.get(i);
        Range upper = ranges.get(i + 1);
        Range joined = lower.join(upper);
        long errorMs =
            Math.max(lower.getOffsetMs(lower.endStampMs), upper.getOffsetMs(upper.endStampMs))
                - joined.getOffsetMs(getStartStampMs(i));
        double cost = (double) errorMs / Math.max(1, nowMs - joined.writtenByMs);
        if (cost < minCost) {
          minCost = cost;
          bestIndex = i;
        }
      }
      Range next = ranges.remove(bestIndex + 1);
      ranges.set(bestIndex, ranges.get(bestIndex).join(next));
    }
  }
}
