package dev.weir.core.version;

import dev.weir.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives from the state that a read saw what a write with its context replaces. */
public final class ReadContext {
  /** A generated dot is never retried. Keeping a few ranges lets most keys do without a floor. */
  private static final int RETAINED_RANGE_COUNT = 2;

  private ReadContext() {}

  /** As {@link #createContext(KeyState, long, ReadTime, KeyLimits)}, with the default limits. */
  public static VersionVector createContext(KeyState state, long watermarkMs, ReadTime time) {
    return createContext(state, watermarkMs, time, KeyLimits.DEFAULT);
  }

  /**
   * Leaves out the expired versions: a wrong wall clock may have hidden a live one from the reader.
   *
   * @param watermarkMs {@code state} reflects every acknowledged write below this horizon
   */
  public static VersionVector createContext(
      KeyState state, long watermarkMs, ReadTime time, KeyLimits limits) {
    KeyState collected = state.collect(watermarkMs);
    Predicate<Version> isHidden =
        version -> version.kind() != Version.Kind.TOMBSTONE && !time.isLive(version);
    KeyState floored = collected.applyFloors(computeFloors(collected, watermarkMs, isHidden));
    VersionVector context =
        removeVersions(omitOldWriters(floored, limits.retainedWriterCount()), isHidden);
    return context.countEntries() <= Limits.MAX_CONTEXT_ENTRY_COUNT
        ? context
        : createMinimalContext(floored.retainVersions(isHidden.negate()));
  }

  /**
   * Bounds a context, which must fit an HTTP header. The omitted writes are already replaced, and
   * the replicas keep their markers.
   */
  private static KeyState omitOldWriters(KeyState state, int retainedCount) {
    VersionVector vector = state.vector();
    if (vector.getActorCount() <= retainedCount) {
      return state;
    }
    Set<Actor> omittedActors =
        listLatestFirst(vector, true).stream()
            .skip(retainedCount)
            .map(Coverage::actor)
            .collect(Collectors.toCollection(HashSet::new));
    state.versions().forEach(version -> omittedActors.remove(version.dot().actor()));
    List<Coverage> coverages =
        vector.coverages.stream().filter(it -> !omittedActors.contains(it.actor())).toList();
    return new KeyState(new VersionVector(coverages, vector.floors), state.versions());
  }

  private static VersionVector removeVersions(KeyState state, Predicate<Version> filter) {
    VersionVector vector = state.vector();
    if (state.versions().stream().noneMatch(filter)) {
      return vector;
    }
    Map<Actor, List<Dot>> dotsByActor =
        state.versions().stream()
            .filter(filter)
            .map(Version::dot)
            .collect(Collectors.groupingBy(Dot::actor));
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : vector.coverages) {
      List<Dot> dots = dotsByActor.get(coverage.actor());
      Coverage remaining = dots == null ? coverage : removeDots(state, coverage, dots);
      if (remaining != null) {
        coverages.add(remaining);
      }
    }
    return new VersionVector(coverages, vector.floors);
  }

  private static @Nullable Coverage removeDots(
      KeyState state, Coverage coverage, List<Dot> sortedDots) {
    if (coverage instanceof RangeCoverage ranges) {
      return ranges.removeCounters(sortedDots.stream().mapToLong(Dot::sequence).toArray());
    }
    Set<Dot> dots = Set.copyOf(sortedDots);
    return ((WriterCoverage) coverage)
        .removeMarkers(marker -> dots.contains(marker.dot()), state::hasVersion);
  }

  /** Covers the versions, values first, but not the writes that are already replaced. */
  private static VersionVector createMinimalContext(KeyState state) {
    Map<Actor, Coverage> coverages = new TreeMap<>();
    state.versions().stream()
        .sorted(Comparator.comparing(version -> version.kind() == Version.Kind.TOMBSTONE))
        .limit(Limits.MAX_CONTEXT_ENTRY_COUNT)
        .map(version -> Coverage.of(version, StateCollector.getBoundMs(state.vector(), version)))
        .forEach(coverage -> coverages.merge(coverage.actor(), coverage, Coverage::merge));
    return new VersionVector(List.copyOf(coverages.values()), state.vector().floors);
  }

  private static Floors computeFloors(
      KeyState state, long watermarkMs, Predicate<Version> isHidden) {
    VersionVector vector = state.vector();
    if (vector.countEntries() <= RETAINED_RANGE_COUNT) {
      return vector.floors;
    }
    long maxFloorMs =
        state.dropPassedVersions(watermarkMs).versions().stream()
            .filter(isHidden)
            .mapToLong(Floors::getTimeMs)
            .reduce(watermarkMs, Math::min);
    var raised = new Floors(computeGeneratedFloorMs(vector, maxFloorMs), 0, 0);
    long boundMs =
        vector.coverages.stream()
            .filter(coverage -> !coverage.equals(coverage.applyFloors(raised, state::hasVersion)))
            .mapToLong(Coverage::getBoundMs)
            .max()
            .orElse(0);
    return vector.floors.merge(new Floors(raised.generatedMs(), 0, boundMs));
  }

  /**
   * Counts ranges, not actors, because one actor can have any number of gaps. A floor also covers
   * another cluster's concurrent writes, so origin dots cause none. An actor has one per cluster.
   */
  private static long computeGeneratedFloorMs(VersionVector vector, long maxFloorMs) {
    long rangeCount = 0;
    for (Coverage coverage : listLatestFirst(vector, false)) {
      rangeCount +=
          coverage.getEntryCount() - SourceEntries.countOriginRanges((RangeCoverage) coverage);
      if (rangeCount > RETAINED_RANGE_COUNT && coverage.getLatestTimeMs() < maxFloorMs) {
        return coverage.getLatestTimeMs() + 1;
      }
    }
    return 0;
  }

  private static List<Coverage> listLatestFirst(VersionVector vector, boolean isWriter) {
    return vector.coverages.stream()
        .filter(coverage -> coverage.actor().isWriter() == isWriter)
        .sorted(Comparator.comparingLong(Coverage::getLatestTimeMs).reversed())
        .toList();
  }
}
