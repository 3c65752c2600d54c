package dev.weir.core.clock;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.WriteRange;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The unconfirmed writes that were stamped by clocks which the timeline {@code timelineId} is not
 * ahead of.
 *
 * @param maxLeadMs how far the clock that lists this entry can be ahead of that timeline
 */
public record TimelineWrites(long timelineId, long maxLeadMs, WriteRange writes) {
  /** Every frame carries them. A merged entry can only delay an expiry. */
  private static final int MAX_ENTRY_COUNT = 8;

  public static final Codec<List<TimelineWrites>> LIST_CODEC =
      Codec.listOf(
          Codec.of(
              (entry, output) -> {
                output.writeLong(entry.timelineId).writeLong(entry.maxLeadMs);
                WriteRange.FULL_CODEC.encode(entry.writes, output);
              },
              input ->
                  new TimelineWrites(
                      input.readLong(), input.readLong(), WriteRange.FULL_CODEC.decode(input))));

  /**
   * Returns one entry for each timeline, in ascending order. The timeline {@code currentId}, which
   * is ahead of none that has no recorded lag, gets the writes of the oldest beyond the limit.
   */
  static List<TimelineWrites> mergeEntries(Stream<TimelineWrites> entries, long currentId) {
    var entriesById = new TreeMap<Long, TimelineWrites>();
    entries.forEach(it -> entriesById.merge(it.timelineId, it, TimelineWrites::merge));
    TimelineWrites current = entriesById.remove(currentId);
    while (entriesById.size() > MAX_ENTRY_COUNT) {
      TimelineWrites oldest = entriesById.pollFirstEntry().getValue().withTimelineId(currentId);
      current = current == null ? oldest : current.merge(oldest);
    }
    if (current != null) {
      entriesById.put(currentId, current);
    }
    return List.copyOf(entriesById.values());
  }

  TimelineWrites withTimelineId(long newId) {
    return new TimelineWrites(newId, maxLeadMs, writes);
  }

  private TimelineWrites merge(TimelineWrites other) {
    return new TimelineWrites(
        timelineId, Math.max(maxLeadMs, other.maxLeadMs), writes.merge(other.writes));
  }
}
