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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives from the state that a read saw what a write with its context replaces. */
public final class ReadContext {
  /** A generated dot is never retried. Keeping a few ranges lets most keys do without a floor. */
  private static final int RETAINED_RANGE_COUNT = 2;

  /** Of the actors of other clusters, other branches and earlier loss epochs. */
  private static final int RETAINED_FROZEN_COUNT = 8;

  private ReadContext() {}

  /** As {@link #createContext(KeyState, long, ReadTime, KeyLimits)}, with the default limits. */
  public static VersionVector createContext(KeyState state, long watermarkMs, ReadTime time) {
    return createContext(state, watermarkMs, time, KeyLimits.DEFAULT);
  }

  /** As the other overload, in a cluster that has had no data loss. */
  public static VersionVector createContext(
      KeyState state, long watermarkMs, ReadTime time, KeyLimits limits) {
    return createContext(state, watermarkMs, time, limits, ClusterOrigin.LOCAL);
  }

  /** As the other overload, for a state of one copy. */
  public static VersionVector createContext(
      KeyState state,
      long watermarkMs,
      ReadTime time,
      KeyLimits limits,
      @Nullable ClusterOrigin floorOrigin) {
    return createContext(state, watermarkMs, time, limits, floorOrigin, List::of);
  }

  /**
   * Leaves out the expired versions and those that another origin hides: a wrong wall clock may
   * have hidden a live one from the reader.
   *
   * @param watermarkMs {@code state} reflects every acknowledged write below this horizon, apart
   *     from those that were lost before the current loss epoch
   * @param floorOrigin that of the current loss epoch, whose floor alone may rise; null if unknown
   * @param copies supplies the states of which {@code state} is the merge, if it has many actors
   */
  public static VersionVector createContext(
      KeyState state,
      long watermarkMs,
      ReadTime time,
      KeyLimits limits,
      @Nullable ClusterOrigin floorOrigin,
      Supplier<List<KeyState>> copies) {
    KeyState collected = state.collect(watermarkMs);
    boolean hasSharedActorId = collected.vector().hasSharedActorId();
    Predicate<Version> isHidden =
        version ->
            version.kind() != Version.Kind.TOMBSTONE
                && (!time.isLive(version)
                    || (hasSharedActorId && CrossOriginRule.isHidden(collected, version)));
    KeyState floored =
        mayHideOnlyCopy(collected, watermarkMs, time)
            ? StateParts.isolateVersions(
                collected, collected.retainVersions(isHidden.negate()).versions())
            : collected.applyFloors(computeFloors(collected, watermarkMs, isHidden, floorOrigin));
    VersionVector context =
        removeVersions(
            omitOldActors(floored, limits.retainedWriterCount(), floorOrigin, copies), isHidden);
    if (hasSharedActorId) {
      context = WriterBranches.omitEndedEntries(collected, context);
    }
    return context.countEntries() <= Limits.MAX_CONTEXT_ENTRY_COUNT
        ? context.removeLifetimes()
        : createMinimalContext(floored.retainVersions(isHidden.negate()));
  }

  /**
   * Returns whether a wrong wall clock may hide a live value that is on only one disk. Any other
   * entry of the vector can come from that value's context, and would replace values on behalf of a
   * write that the reader never saw.
   */
  private static boolean mayHideOnlyCopy(KeyState state, long watermarkMs, ReadTime time) {
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      if (version.horizonMs() >= watermarkMs && time.isHiddenByWallTime(version)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Bounds a context, which must fit an HTTP header, by omitting actors that no floor will drop.
   * Their writes are already replaced, and the replicas keep their entries. The actors whose
   * replacement is not on all {@code copies} are omitted last.
   */
  private static KeyState omitOldActors(
      KeyState state,
      int retainedCount,
      @Nullable ClusterOrigin floorOrigin,
      Supplier<List<KeyState>> copies) {
    VersionVector vector = state.vector();
    if (vector.getActorCount() <= Math.min(retainedCount, RETAINED_FROZEN_COUNT)) {
      return state;
    }
    Set<Actor> omittedActors =
        Stream.concat(
                streamOmittedCoverages(
                    listLatestFirst(vector, it -> it.isWriter() && it.origin().isLocal()),
                    retainedCount,
                    copies),
                streamOmittedCoverages(
                    listLatestFirst(vector, it -> isFrozen(it, floorOrigin)),
                    RETAINED_FROZEN_COUNT,
                    copies))
            .map(Coverage::actor)
            .collect(Collectors.toCollection(HashSet::new));
    state.versions().forEach(version -> omittedActors.remove(version.dot().actor()));
    List<Coverage> coverages =
        vector.coverages.stream().filter(it -> !omittedActors.contains(it.actor())).toList();
    return new KeyState(new VersionVector(coverages, vector.floors), state.versions());
  }

  /** The sort is stable, so the latest actors stay among those of equal rank. */
  private static Stream<Coverage> streamOmittedCoverages(
      List<Coverage> latestFirst, int retainedCount, Supplier<List<KeyState>> copies) {
    if (latestFirst.size() <= retainedCount) {
      return Stream.empty();
    }
    List<KeyState> states = copies.get();
    Set<Actor> heldActors =
        states.stream()
            .flatMap(state -> state.versions().stream())
            .map(version -> version.dot().actor())
            .collect(Collectors.toSet());
    Set<Actor> unequalActors =
        latestFirst.stream()
            .filter(
                it ->
                    !states.stream()
                        .allMatch(state -> it.equals(state.vector().findCoverage(it.actor()))))
            .map(Coverage::actor)
            .collect(Collectors.toSet());
    return latestFirst.stream()
        .sorted(
            Comparator.comparing((Coverage it) -> !heldActors.contains(it.actor()))
                .thenComparing(it -> !unequalActors.contains(it.actor())))
        .skip(retainedCount);
  }

  private static boolean isFrozen(Actor actor, @Nullable ClusterOrigin floorOrigin) {
    return actor.origin().isForeign()
        || actor.origin().branch() != 0
        || (!actor.isWriter() && floorOrigin != null && !actor.origin().equals(floorOrigin));
  }

  static VersionVector removeVersions(KeyState state, Predicate<Version> filter) {
    VersionVector vector = state.vector();
    boolean hasMatch = false;
    for (int i = 0; i < state.versions().size() && !hasMatch; i++) {
      hasMatch = filter.test(state.versions().get(i));
    }
    if (!hasMatch) {
      return vector;
    }
    Map<Actor, List<Dot>> dotsByActor =
        state.versions().stream()
            .filter(filter)
            .flatMap(version -> streamCoveringDots(state, version))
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

  /** The entry of its original also replaces a copy: see {@link PreservedCopies}. */
  private static Stream<Dot> streamCoveringDots(KeyState state, Version version) {
    Dot original = PreservedCopies.findOriginalDot(version.dot());
    return original == null || state.hasVersion(original)
        ? Stream.of(version.dot())
        : Stream.of(version.dot(), original);
  }

  private static @Nullable Coverage removeDots(
      KeyState state, Coverage coverage, List<Dot> sortedDots) {
    if (coverage instanceof RangeCoverage ranges) {
      return ranges.removeCounters(sortedDots.stream().mapToLong(Dot::sequence).toArray());
    }
    Set<Dot> dots = Set.copyOf(sortedDots);
    return ((WriterCoverage) coverage)
        .removeEntries(entry -> dots.contains(entry.dot()), state::hasVersion);
  }

  /** Covers the versions, values first, but not the writes that are already replaced. */
  private static VersionVector createMinimalContext(KeyState state) {
    Map<Actor, Coverage> coverages = new TreeMap<>();
    state.versions().stream()
        .sorted(Comparator.comparing(version -> version.kind() == Version.Kind.TOMBSTONE))
        .limit(Limits.MAX_CONTEXT_ENTRY_COUNT)
        .map(state.vector()::isolateEntry)
        .forEach(coverage -> coverages.merge(coverage.actor(), coverage, Coverage::merge));
    return new VersionVector(List.copyOf(coverages.values()), state.vector().floors);
  }

  private static PrunedVersionBounds computeFloors(
      KeyState state,
      long watermarkMs,
      Predicate<Version> isHidden,
      @Nullable ClusterOrigin origin) {
    VersionVector vector = state.vector();
    if (vector.countEntries() <= RETAINED_RANGE_COUNT || origin == null) {
      return vector.floors;
    }
    long maxFloorMs =
        state.dropPassedVersions(watermarkMs).versions().stream()
            .filter(it -> !it.dot().actor().origin().isForeign() && isHidden.test(it))
            .mapToLong(PrunedVersionBounds::getTimeMs)
            .reduce(watermarkMs, Math::min);
    List<Coverage> candidates =
        listLatestFirst(vector, it -> !it.isWriter() && it.origin().equals(origin));
    long floorMs = computeGeneratedFloorMs(candidates, maxFloorMs);
    long boundMs =
        candidates.stream()
            .filter(it -> it.getLatestTimeMs() < floorMs)
            .mapToLong(Coverage::getBoundMs)
            .max()
            .orElse(0);
    return vector.floors.merge(
        new PrunedVersionBounds(List.of(new PrunedVersionBound(origin, floorMs, 0, boundMs))));
  }

  /** Counts ranges, not actors, because one actor can have any number of gaps. */
  private static long computeGeneratedFloorMs(List<Coverage> latestFirst, long maxFloorMs) {
    long rangeCount = 0;
    for (Coverage coverage : latestFirst) {
      rangeCount += ((RangeCoverage) coverage).countWriteRanges();
      if (rangeCount > RETAINED_RANGE_COUNT && coverage.getLatestTimeMs() < maxFloorMs) {
        return coverage.getLatestTimeMs() + 1;
      }
    }
    return 0;
  }

  /** Foreign actors come last, because their times are on other clocks. */
  private static List<Coverage> listLatestFirst(VersionVector vector, Predicate<Actor> filter) {
    return vector.coverages.stream()
        .filter(coverage -> filter.test(coverage.actor()))
        .sorted(
            Comparator.comparing((Coverage it) -> !it.actor().origin().isForeign())
                .thenComparingLong(Coverage::getLatestTimeMs)
                .reversed())
        .toList();
  }
}
