package dev.weir.core.version;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A generated actor's dots, exactly: its writes do not replace each other, so a gap matters.
 *
 * @param limits inclusive first and last counters of sorted ranges that do not touch; not empty
 * @param localBoundMs as {@link WriterEntry#localBoundMs}
 * @param copiedAtMs for a foreign origin, a wall time by which that cluster had all these dots;
 *     otherwise 0
 */
public record RangeCoverage(
    Actor actor, long[] limits, long latestTimeMs, long boundMs, long localBoundMs, long copiedAtMs)
    implements Coverage {
  /** No generated actor counts this far. Release 0.3.0 stored its pins and origin dots above it. */
  public static final long MAX_WRITE_COUNT = 1L << 62;

  /** For an origin that is not foreign. */
  public RangeCoverage(Actor actor, long[] limits, long latestTimeMs, long boundMs) {
    this(actor, limits, latestTimeMs, boundMs, boundMs, /* copiedAtMs= */ 0);
  }

  @Override
  public boolean covers(Version version) {
    int index = Arrays.binarySearch(limits, version.dot().sequence());
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  @Override
  public RangeCoverage merge(Coverage coverage) {
    var other = (RangeCoverage) coverage;
    long[] union = new long[limits.length + other.limits.length];
    int length = 0;
    int index = 0;
    int otherIndex = 0;
    while (index < limits.length || otherIndex < other.limits.length) {
      long first;
      long last;
      if (otherIndex == other.limits.length
          || (index < limits.length && limits[index] <= other.limits[otherIndex])) {
        first = limits[index++];
        last = limits[index++];
      } else {
        first = other.limits[otherIndex++];
        last = other.limits[otherIndex++];
      }
      if (length > 0 && first - 1 <= union[length - 1]) {
        union[length - 1] = Math.max(union[length - 1], last);
      } else {
        union[length++] = first;
        union[length++] = last;
      }
    }
    return new RangeCoverage(
        actor,
        Arrays.copyOf(union, length),
        Math.max(latestTimeMs, other.latestTimeMs),
        Math.max(boundMs, other.boundMs),
        Math.max(localBoundMs, other.localBoundMs),
        Math.max(copiedAtMs, other.copiedAtMs));
  }

  @Override
  public @Nullable Coverage applyFloors(PrunedVersionBounds floors, Predicate<Dot> isHeld) {
    return floors.covers(this) ? null : this;
  }

  public long getLastCounter() {
    return limits[limits.length - 1];
  }

  public RangeCoverage withImportTimes(long newLocalBoundMs, long newCopiedAtMs) {
    return new RangeCoverage(actor, limits, latestTimeMs, boundMs, newLocalBoundMs, newCopiedAtMs);
  }

  /**
   * Ignores origin dots and pins, which no write has. Returns -1 if there are only such counters.
   */
  long getLastWriteCounter() {
    int index = limits.length - 2;
    while (index >= 0 && limits[index] >= MAX_WRITE_COUNT) {
      index -= 2;
    }
    return index < 0 ? -1 : limits[index + 1];
  }

  /** Counts the ranges that have counters of writes. */
  int countWriteRanges() {
    int count = 0;
    while (2 * count < limits.length && limits[2 * count] < MAX_WRITE_COUNT) {
      count++;
    }
    return count;
  }

  /** Removes each range that {@code other} contains whole. Returns null if none remains. */
  @Nullable RangeCoverage removeRanges(RangeCoverage other) {
    var remaining = new LongArrayList();
    int otherIndex = 0;
    for (int i = 0; i < limits.length; i += 2) {
      while (otherIndex < other.limits.length && other.limits[otherIndex + 1] < limits[i + 1]) {
        otherIndex += 2;
      }
      if (otherIndex == other.limits.length || other.limits[otherIndex] > limits[i]) {
        remaining.addElements(remaining.size(), limits, i, 2);
      }
    }
    return withLimits(remaining);
  }

  private @Nullable RangeCoverage withLimits(LongArrayList newLimits) {
    return newLimits.isEmpty()
        ? null
        : new RangeCoverage(
            actor, newLimits.toLongArray(), latestTimeMs, boundMs, localBoundMs, copiedAtMs);
  }

  /** Removes {@code sortedCounters}, which are all covered. Returns null if no counter remains. */
  public @Nullable RangeCoverage removeCounters(long[] sortedCounters) {
    var remaining = new LongArrayList();
    int counterIndex = 0;
    for (int i = 0; i < limits.length; i += 2) {
      long first = limits[i];
      while (counterIndex < sortedCounters.length
          && sortedCounters[counterIndex] <= limits[i + 1]) {
        long counter = sortedCounters[counterIndex++];
        if (first < counter) {
          remaining.add(first);
          remaining.add(counter - 1);
        }
        first = counter + 1;
      }
      if (first <= limits[i + 1]) {
        remaining.add(first);
        remaining.add(limits[i + 1]);
      }
    }
    return withLimits(remaining);
  }

  @Override
  public long getLatestTimeMs() {
    return latestTimeMs;
  }

  @Override
  public long getBoundMs() {
    return boundMs;
  }

  @Override
  public long getLocalBoundMs() {
    return localBoundMs;
  }

  @Override
  public int getEntryCount() {
    return limits.length / 2;
  }

  @Override
  public long getHash() {
    return Key.HASHER
        .hashStream()
        .putLongArray(limits)
        .putLong(latestTimeMs + Long.reverse(copiedAtMs))
        .putLong(boundMs + Bounds.hashLocalBound(boundMs, localBoundMs))
        .getAsLong();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RangeCoverage coverage
        && latestTimeMs == coverage.latestTimeMs
        && boundMs == coverage.boundMs
        && localBoundMs == coverage.localBoundMs
        && copiedAtMs == coverage.copiedAtMs
        && actor.equals(coverage.actor)
        && Arrays.equals(limits, coverage.limits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(limits);
  }

  @Override
  public String toString() {
    return actor + Arrays.toString(limits) + " at " + latestTimeMs + " until " + boundMs;
  }
}
