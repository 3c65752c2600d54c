package dev.weir.core.clock;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteFingerprint;
import dev.weir.core.version.WriteRange;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range of some writes of one {@link Issuer}, and an entry for each in the order of arrival
 * until the entries are dropped.
 *
 * <p>Thread ownership: the event loop.
 */
final class WriteSeries {
  /**
   * The origin of a stamp.
   *
   * @param coordinator null for a direct write
   */
  record Issuer(@Nullable NodeId coordinator, int timelineTag) {}

  private static final long[] NO_ENTRIES = {};

  private WriteRange range = WriteRange.EMPTY;

  /**
   * Pairs of a {@link WriteFingerprint} and a stamp, which is negated if the write did not arrive
   * on time.
   */
  private long[] entries = NO_ENTRIES;

  private int entryCount;

  void addWrite(Version version, long fingerprint, long boundMs, boolean isOnTime) {
    range = range.merge(WriteRange.ofWrite(version, boundMs));
    if (2 * entryCount == entries.length) {
      entries = Arrays.copyOf(entries, Math.max(8, 2 * entries.length));
    }
    entries[2 * entryCount] = fingerprint;
    entries[2 * entryCount + 1] = isOnTime ? version.timestampMs() : -version.timestampMs();
    entryCount++;
  }

  /** Returns a series without entries, whose range contains both. */
  WriteSeries mergeRanges(WriteSeries other) {
    var merged = new WriteSeries();
    merged.range = range.merge(other.range);
    return merged;
  }

  void dropEntries() {
    entries = NO_ENTRIES;
    entryCount = 0;
  }

  WriteRange getRange() {
    return range;
  }

  int getEntryCount() {
    return entryCount;
  }

  long getEntryBytes() {
    return (long) Long.BYTES * entries.length;
  }

  StampedWrite getEntry(int index) {
    return new StampedWrite(Math.abs(entries[2 * index + 1]), entries[2 * index]);
  }

  Stream<StampedWrite> streamEntries() {
    return IntStream.range(0, entryCount).mapToObj(this::getEntry);
  }

  Stream<StampedWrite> streamOnTimeEntries() {
    return IntStream.range(0, entryCount)
        .filter(index -> entries[2 * index + 1] > 0)
        .mapToObj(this::getEntry);
  }
}
