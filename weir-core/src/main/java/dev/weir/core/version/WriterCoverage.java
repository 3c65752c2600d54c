package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A writer's entries.
 *
 * <p>Invariant: there is at least one, they are sorted by dot, and each {@link
 * WriterEntry#outlasts} all entries of later positions. A writer that keeps its TTL therefore has
 * one entry, and one that deleted a value without a TTL has two.
 */
public final class WriterCoverage implements Coverage {

  private static final long[] NO_LATER_BOUNDS = {Bounds.NONE};

  final List<WriterEntry> entries;

  /** For each entry, the highest cover bound among the entries of later positions. */
  private final long[] laterBoundsMs;

  private WriterCoverage(List<WriterEntry> entries) {
    this.entries = List.copyOf(entries);
    this.laterBoundsMs = computeLaterBounds(this.entries);
  }

  public static WriterCoverage of(WriterEntry entry) {
    return new WriterCoverage(List.of(entry));
  }

  /**
   * For a decoder, which calls {@link VersionVector#pruneEntries} after it has used the indexes.
   */
  static WriterCoverage ofUnpruned(List<WriterEntry> sortedEntries) {
    return new WriterCoverage(sortedEntries);
  }

  /** Drops those of {@code sortedEntries} that a later one outlasts. */
  public static WriterCoverage of(List<WriterEntry> sortedEntries) {
    List<WriterEntry> retained = new ArrayList<>(sortedEntries.size());
    WriterEntry longest = null;
    WriterEntry longestOfLaterPositions = null;
    for (int i = sortedEntries.size() - 1; i >= 0; i--) {
      WriterEntry entry = sortedEntries.get(i);
      if (longest != null && longest.dot().comparePosition(entry.dot()) > 0) {
        longestOfLaterPositions = longest;
      }
      if (longestOfLaterPositions == null || entry.outlasts(longestOfLaterPositions)) {
        retained.add(entry);
      }
      if (longest == null || entry.outlasts(longest)) {
        longest = entry;
      }
    }
    Collections.reverse(retained);
    return new WriterCoverage(retained);
  }

  private static long[] computeLaterBounds(List<WriterEntry> entries) {
    if (entries.size() == 1) {
      return NO_LATER_BOUNDS;
    }
    long[] laterBoundsMs = new long[entries.size()];
    long maxBoundMs = Bounds.NONE;
    for (int i = entries.size() - 1; i >= 0; i--) {
      boolean sharesPosition =
          i + 1 < entries.size()
              && entries.get(i).dot().comparePosition(entries.get(i + 1).dot()) == 0;
      laterBoundsMs[i] = sharesPosition ? laterBoundsMs[i + 1] : maxBoundMs;
      maxBoundMs = Math.max(maxBoundMs, entries.get(i).coverBoundMs());
    }
    return laterBoundsMs;
  }

  @Override
  public Actor actor() {
    return entries.get(0).dot().actor();
  }

  public List<WriterEntry> getEntries() {
    return entries;
  }

  /** Returns the index of the entry of {@code dot}, or a negative number. */
  public int findIndex(Dot dot) {
    return SortedLists.findIndex(entries, dot, (entry, key) -> entry.dot().compareWithinActor(key));
  }

  @Override
  public boolean covers(Version version) {
    int index = findIndex(version.dot());
    int nextIndex = index >= 0 ? index : -index - 1;
    if (nextIndex == entries.size()) {
      return false;
    }
    if (laterBoundsMs[nextIndex] >= version.horizonMs()) {
      return true;
    }
    return index >= 0
        ? entries.get(index).removedUntilMs() >= version.horizonMs()
        : findCoveringDot(version.dot(), version.horizonMs()) != null;
  }

  /** Returns the latest dot whose entry covers a version with this dot and horizon. */
  @Nullable Dot findCoveringDot(Dot covered, long horizonMs) {
    for (int i = entries.size() - 1; i >= 0; i--) {
      Dot dot = entries.get(i).dot();
      int order = dot.comparePosition(covered);
      if (order > 0
          ? entries.get(i).coverBoundMs() >= horizonMs
          : dot.equals(covered) && entries.get(i).removedUntilMs() >= horizonMs) {
        return dot;
      }
    }
    return null;
  }

  /** Returns the highest bound of the positions above that of the entry at {@code index}. */
  long getHigherBoundMs(int index) {
    return laterBoundsMs[index];
  }

  /** {@code entry} has the dot and the bounds of the one at {@code index}. */
  WriterCoverage withEntry(int index, WriterEntry entry) {
    List<WriterEntry> updated = new ArrayList<>(entries);
    updated.set(index, entry);
    return new WriterCoverage(updated);
  }

  /** Returns whether both have one entry, and that of {@code other} is later and lasts as long. */
  boolean isReplacedBy(WriterCoverage other) {
    return entries.size() == 1
        && other.entries.size() == 1
        && entries.get(0).dot().comparePosition(other.entries.get(0).dot()) < 0
        && !entries.get(0).outlasts(other.entries.get(0))
        && actor().equals(other.actor());
  }

  @Override
  public Coverage merge(Coverage other) {
    WriterCoverage joined =
        of(
            SortedLists.mergeLists(
                entries,
                ((WriterCoverage) other).entries,
                (left, right) -> left.dot().compareWithinActor(right.dot()),
                WriterEntry::merge));
    for (int i = 0; i < joined.entries.size(); i++) {
      WriterEntry entry = joined.entries.get(i);
      if (entry.removedUntilMs() < joined.laterBoundsMs[i]) {
        joined = joined.withEntry(i, entry.withRemoval(joined.laterBoundsMs[i], entry.lifetime()));
      }
    }
    return joined;
  }

  /**
   * An entry takes with it the lower entries without a version. Each may come from a write that it
   * superseded here, and that the replicas with the floor have acknowledged.
   */
  @Override
  public @Nullable Coverage applyFloors(PrunedVersionBounds floors, Predicate<Dot> isHeld) {
    long floorMs = floors.getLimitMs(actor());
    return removeEntries(entry -> entry.timestampMs() < floorMs, isHeld);
  }

  /**
   * Removes the entries that match {@code filter}, and those of lower positions that are not held.
   *
   * @return this object if none matches, and null if none remains
   */
  @Nullable WriterCoverage removeEntries(Predicate<WriterEntry> filter, Predicate<Dot> isHeld) {
    for (int i = entries.size() - 1; i >= 0; i--) {
      if (filter.test(entries.get(i))) {
        Dot highest = entries.get(i).dot();
        List<WriterEntry> remaining = new ArrayList<>(entries);
        remaining.removeIf(
            filter.or(it -> it.dot().comparePosition(highest) < 0 && !isHeld.test(it.dot())));
        return remaining.isEmpty() ? null : of(remaining);
      }
    }
    return this;
  }

  @Override
  public long getLatestTimeMs() {
    long latestMs = Long.MIN_VALUE;
    for (int i = 0; i < entries.size(); i++) {
      latestMs = Math.max(latestMs, entries.get(i).timestampMs());
    }
    return latestMs;
  }

  @Override
  public long getBoundMs() {
    return entries.stream().mapToLong(WriterEntry::boundMs).max().orElseThrow();
  }

  @Override
  public long getLocalBoundMs() {
    return entries.stream().mapToLong(WriterEntry::localBoundMs).max().orElseThrow();
  }

  @Override
  public int getEntryCount() {
    return entries.size();
  }

  @Override
  public long getHash() {
    long hash = 0;
    for (int i = 0; i < entries.size(); i++) {
      hash += entries.get(i).getHash();
    }
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WriterCoverage coverage && entries.equals(coverage.entries);
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(entries);
  }

  @Override
  public String toString() {
    return entries.toString();
  }
}
