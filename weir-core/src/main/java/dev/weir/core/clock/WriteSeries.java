package dev.weir.core.clock;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.StampFingerprint;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteRange;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
   * Pairs of a hash and a {@link StampFingerprint}, which is negated if the write did not arrive on
   * time.
   */
  private long[] entries = NO_ENTRIES;

  private int entryCount;

  void addWrite(Version version, long hash, long boundMs, boolean isOnTime) {
    range = range.merge(WriteRange.ofWrite(version, boundMs));
    if (2 * entryCount == entries.length) {
      entries = Arrays.copyOf(entries, Math.max(8, 2 * entries.length));
    }
    entries[2 * entryCount] = hash;
    long fingerprint = StampFingerprint.computeFingerprint(version);
    entries[2 * entryCount + 1] = isOnTime ? fingerprint : -fingerprint;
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

  long getHash(int index) {
    return entries[2 * index];
  }

  long getFingerprint(int index) {
    return Math.abs(entries[2 * index + 1]);
  }

  LongStream streamFingerprints() {
    return IntStream.range(0, entryCount).mapToLong(this::getFingerprint);
  }

  LongStream streamOnTimeHashes(LongPredicate isFingerprintSelected) {
    return IntStream.range(0, entryCount)
        .filter(
            index ->
                entries[2 * index + 1] > 0 && isFingerprintSelected.test(getFingerprint(index)))
        .mapToLong(this::getHash);
  }
}
