package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stamp minus wall time after each recent {@link Downtime}. It dates a write without its
 * coordinator's wall clock, so that no earlier outage counts towards its TTL.
 *
 * @param entries in the order of their stamps
 */
public record OffsetHistory(List<Entry> entries) {
  record Entry(long startStampMs, long offsetMs) {}

  public static final OffsetHistory EMPTY = new OffsetHistory(List.of());

  private static final int MAX_ENTRY_COUNT = 16;

  /** Each page of a restore measures the same offset again. */
  private static final long MIN_DIFFERENCE_MS = 1_000;

  public OffsetHistory addDowntime(Downtime downtime) {
    return merge(new OffsetHistory(List.of(new Entry(downtime.endStampMs(), downtime.offsetMs()))));
  }

  public OffsetHistory merge(OffsetHistory other) {
    List<Entry> merged = new ArrayList<>();
    long offsetMs = 0;
    for (Entry entry :
        Stream.concat(entries.stream(), other.entries.stream())
            .sorted(
                Comparator.comparingLong(Entry::startStampMs).thenComparingLong(it -> -it.offsetMs))
            .toList()) {
      if (Math.abs(entry.offsetMs - offsetMs) >= MIN_DIFFERENCE_MS) {
        merged.add(entry);
        offsetMs = entry.offsetMs;
      }
    }
    return new OffsetHistory(
        merged.stream().skip(Math.max(0, merged.size() - MAX_ENTRY_COUNT)).toList());
  }

  /** The stamp clock starts from wall time and never outruns it, so the result is at most 0. */
  long getOffsetMs(long stampMs) {
    for (int i = entries.size() - 1; i >= 0; i--) {
      if (entries.get(i).startStampMs <= stampMs) {
        return Math.min(0, entries.get(i).offsetMs);
      }
    }
    return 0;
  }

  boolean hasEntryBefore(Downtime downtime) {
    return !entries.isEmpty() && entries.get(0).startStampMs < downtime.endStampMs();
  }
}
