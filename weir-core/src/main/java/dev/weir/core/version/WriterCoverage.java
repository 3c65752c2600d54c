package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A writer's markers.
 *
 * <p>Invariant: there is at least one, they are sorted by dot, and each {@link
 * WriterEntry#outlasts} all markers of later positions. A writer that keeps its TTL therefore has
 * one marker, and one that deleted a value without a TTL has two.
 */
public final class WriterCoverage implements Coverage {

  private static final long[] NO_LATER_BOUNDS = {Bounds.NONE};

  final List<WriterEntry> markers;

  /** For each marker, the highest cover bound among the markers of later positions. */
  private final long[] laterBoundsMs;

  private WriterCoverage(List<WriterEntry> markers) {
    this.markers = List.copyOf(markers);
    this.laterBoundsMs = computeLaterBounds(this.markers);
  }

  public static WriterCoverage of(WriterEntry marker) {
    return new WriterCoverage(List.of(marker));
  }

  /**
   * For a decoder, which calls {@link VersionVector#pruneMarkers} after it has used the indexes.
   */
  static WriterCoverage ofUnpruned(List<WriterEntry> sortedMarkers) {
    return new WriterCoverage(sortedMarkers);
  }

  /** Drops those of {@code sortedMarkers} that a later one outlasts. */
  public static WriterCoverage of(List<WriterEntry> sortedMarkers) {
    List<WriterEntry> retained = new ArrayList<>(sortedMarkers.size());
    WriterEntry longest = null;
    WriterEntry longestOfLaterPositions = null;
    for (int i = sortedMarkers.size() - 1; i >= 0; i--) {
      WriterEntry marker = sortedMarkers.get(i);
      if (longest != null && longest.dot().comparePosition(marker.dot()) > 0) {
        longestOfLaterPositions = longest;
      }
      if (longestOfLaterPositions == null || marker.outlasts(longestOfLaterPositions)) {
        retained.add(marker);
      }
      if (longest == null || marker.outlasts(longest)) {
        longest = marker;
      }
    }
    Collections.reverse(retained);
    return new WriterCoverage(retained);
  }

  private static long[] computeLaterBounds(List<WriterEntry> markers) {
    if (markers.size() == 1) {
      return NO_LATER_BOUNDS;
    }
    long[] laterBoundsMs = new long[markers.size()];
    long maxBoundMs = Bounds.NONE;
    for (int i = markers.size() - 1; i >= 0; i--) {
      boolean sharesPosition =
          i + 1 < markers.size()
              && markers.get(i).dot().comparePosition(markers.get(i + 1).dot()) == 0;
      laterBoundsMs[i] = sharesPosition ? laterBoundsMs[i + 1] : maxBoundMs;
      maxBoundMs = Math.max(maxBoundMs, markers.get(i).coverBoundMs());
    }
    return laterBoundsMs;
  }

  @Override
  public Actor actor() {
    return markers.get(0).dot().actor();
  }

  public List<WriterEntry> getEntries() {
    return markers;
  }

  /** Returns the index of the marker of {@code dot}, or a negative number. */
  public int findIndex(Dot dot) {
    return SortedLists.findIndex(
        markers, dot, (marker, key) -> marker.dot().compareWithinActor(key));
  }

  @Override
  public boolean covers(Version version) {
    int index = findIndex(version.dot());
    int nextIndex = index >= 0 ? index : -index - 1;
    if (nextIndex == markers.size()) {
      return false;
    }
    if (laterBoundsMs[nextIndex] >= version.horizonMs()) {
      return true;
    }
    return index >= 0
        ? markers.get(index).removedUntilMs() >= version.horizonMs()
        : findCoveringDot(version.dot(), version.horizonMs()) != null;
  }

  /** Returns the latest dot whose marker covers a version with this dot and horizon. */
  @Nullable Dot findCoveringDot(Dot covered, long horizonMs) {
    for (int i = markers.size() - 1; i >= 0; i--) {
      Dot dot = markers.get(i).dot();
      int order = dot.comparePosition(covered);
      if (order > 0
          ? markers.get(i).coverBoundMs() >= horizonMs
          : dot.equals(covered) && markers.get(i).removedUntilMs() >= horizonMs) {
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
    List<WriterEntry> entries = new ArrayList<>(markers);
    entries.set(index, entry);
    return new WriterCoverage(entries);
  }

  /** Returns whether both have one marker, and that of {@code other} is later and lasts as long. */
  boolean isReplacedBy(WriterCoverage other) {
    return markers.size() == 1
        && other.markers.size() == 1
        && markers.get(0).dot().comparePosition(other.markers.get(0).dot()) < 0
        && !markers.get(0).outlasts(other.markers.get(0))
        && actor().equals(other.actor());
  }

  @Override
  public Coverage merge(Coverage other) {
    WriterCoverage joined =
        of(
            SortedLists.mergeLists(
                markers,
                ((WriterCoverage) other).markers,
                (left, right) -> left.dot().compareWithinActor(right.dot()),
                WriterEntry::merge));
    for (int i = 0; i < joined.markers.size(); i++) {
      WriterEntry entry = joined.markers.get(i);
      if (entry.removedUntilMs() < joined.laterBoundsMs[i]) {
        joined = joined.withEntry(i, entry.withRemoval(joined.laterBoundsMs[i], entry.lifetime()));
      }
    }
    return joined;
  }

  /**
   * A marker takes with it the lower markers without a version. Each may come from a write that it
   * superseded here, and that the replicas with the floor have acknowledged.
   */
  @Override
  public @Nullable Coverage applyFloors(PrunedVersionBounds floors, Predicate<Dot> isHeld) {
    long floorMs = floors.getLimitMs(actor());
    return removeMarkers(marker -> marker.timestampMs() < floorMs, isHeld);
  }

  /**
   * Removes the markers that match {@code filter}, and those of lower positions that are not held.
   *
   * @return this object if none matches, and null if none remains
   */
  @Nullable WriterCoverage removeMarkers(Predicate<WriterEntry> filter, Predicate<Dot> isHeld) {
    for (int i = markers.size() - 1; i >= 0; i--) {
      if (filter.test(markers.get(i))) {
        Dot highest = markers.get(i).dot();
        List<WriterEntry> remaining = new ArrayList<>(markers);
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
    for (int i = 0; i < markers.size(); i++) {
      latestMs = Math.max(latestMs, markers.get(i).timestampMs());
    }
    return latestMs;
  }

  @Override
  public long getBoundMs() {
    return markers.stream().mapToLong(WriterEntry::boundMs).max().orElseThrow();
  }

  @Override
  public long getLocalBoundMs() {
    return markers.stream().mapToLong(WriterEntry::localBoundMs).max().orElseThrow();
  }

  @Override
  public int getEntryCount() {
    return markers.size();
  }

  @Override
  public long getHash() {
    long hash = 0;
    for (int i = 0; i < markers.size(); i++) {
      hash += markers.get(i).getHash();
    }
    return hash;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WriterCoverage coverage && markers.equals(coverage.markers);
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(markers);
  }

  @Override
  public String toString() {
    return markers.toString();
  }
}
