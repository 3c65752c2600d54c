package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives from the state that a read saw what a write with its context replaces. */
public final class ReadContext {
  /**
   * A key keeps the markers of this many writers, so that it recognizes their late retries. Older
   * ones go under a floor.
   */
  public static final int RETAINED_WRITER_COUNT = 256;

  /** A generated dot is never retried. Keeping a few lets most keys do without a floor. */
  private static final int RETAINED_GENERATED_ACTOR_COUNT = 2;

  private ReadContext() {}

  /**
   * Leaves out the expired versions: a wrong wall clock may have hidden a live one from the reader.
   *
   * @param watermarkMs {@code state} reflects every acknowledged write below this horizon
   */
  public static VersionVector createContext(KeyState state, long watermarkMs, ReadTime time) {
    KeyState collected = state.collect(watermarkMs);
    List<Version> hidden =
        collected.versions().stream()
            .filter(version -> version.kind() != Version.Kind.TOMBSTONE)
            .filter(version -> !time.isLive(version))
            .toList();
    long maxFloorMs = hidden.stream().mapToLong(Floors::getTimeMs).reduce(watermarkMs, Math::min);
    return raiseFloors(removeVersions(collected.vector(), hidden), maxFloorMs);
  }

  private static VersionVector removeVersions(VersionVector vector, List<Version> versions) {
    if (versions.isEmpty()) {
      return vector;
    }
    Map<Actor, List<Dot>> dotsByActor =
        versions.stream().map(Version::dot).collect(Collectors.groupingBy(Dot::actor));
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : vector.coverages) {
      List<Dot> dots = dotsByActor.get(coverage.actor());
      Coverage remaining = dots == null ? coverage : removeDots(coverage, dots);
      if (remaining != null) {
        coverages.add(remaining);
      }
    }
    return new VersionVector(coverages, vector.floors);
  }

  private static @Nullable Coverage removeDots(Coverage coverage, List<Dot> sortedDots) {
    if (coverage instanceof RangeCoverage ranges) {
      return ranges.removeCounters(sortedDots.stream().mapToLong(Dot::sequence).toArray());
    }
    Set<Dot> dots = Set.copyOf(sortedDots);
    List<Marker> markers = new ArrayList<>(((WriterCoverage) coverage).markers);
    markers.removeIf(marker -> dots.contains(marker.dot()));
    return markers.isEmpty() ? null : WriterCoverage.of(markers);
  }

  private static VersionVector raiseFloors(VersionVector vector, long maxFloorMs) {
    if (vector.getActorCount() <= RETAINED_GENERATED_ACTOR_COUNT) {
      return vector;
    }
    long generatedMs = computeFloorMs(vector, false, RETAINED_GENERATED_ACTOR_COUNT, maxFloorMs);
    long writerMs = computeFloorMs(vector, true, RETAINED_WRITER_COUNT, maxFloorMs);
    var floors = new Floors(generatedMs, writerMs, 0);
    long boundMs =
        vector.coverages.stream()
            .filter(floors::covers)
            .mapToLong(Coverage::getBoundMs)
            .max()
            .orElse(0);
    return new VersionVector(
        vector.coverages, vector.floors.merge(new Floors(generatedMs, writerMs, boundMs)));
  }

  /** Returns the least floor that drops all droppable actors but the latest few, or 0. */
  private static long computeFloorMs(
      VersionVector vector, boolean isWriter, int retainedCount, long maxFloorMs) {
    long[] timesMs =
        vector.coverages.stream()
            .filter(coverage -> coverage.actor().isWriter() == isWriter)
            .mapToLong(Coverage::getLatestTimeMs)
            .sorted()
            .toArray();
    if (timesMs.length <= retainedCount) {
      return 0;
    }
    long limitMs = Math.min(maxFloorMs, timesMs[timesMs.length - retainedCount]);
    long floorMs = 0;
    for (int i = 0; timesMs[i] < limitMs; i++) {
      floorMs = timesMs[i] + 1;
    }
    return floorMs;
  }
}
