package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Splits a state into states whose merge is that state, and moves values between states. */
public final class StateParts {
  private StateParts() {}

  /**
   * Returns {@code versions}, which {@code state} holds, with only their own entries and ranges.
   */
  public static KeyState isolateVersions(KeyState state, List<Version> versions) {
    return versions.isEmpty()
        ? KeyState.EMPTY
        : mergeStates(versions.stream().map(it -> isolateVersion(state.vector(), it)).toList());
  }

  /** Returns {@code state} with the values that {@code values} has. Copies of a dot share one. */
  public static KeyState attachValues(KeyState state, Function<Dot, @Nullable Version> values) {
    return state.mapVersions(version -> attachValue(version, values));
  }

  /** As {@link #attachValues}, for one version. */
  public static Version attachValue(Version version, Function<Dot, @Nullable Version> values) {
    Version copy = version.kind() == Version.Kind.VALUE ? values.apply(version.dot()) : null;
    return copy == null || copy.value() == null
        ? version
        : version.withPayload(copy.valueLength(), copy.value(), 0);
  }

  /** Returns the loaded values that have bytes, or else all of {@code state} but such values. */
  public static KeyState selectLoaded(KeyState state) {
    List<Version> values =
        state.versions().stream().filter(it -> it.value() != null && it.valueLength() > 0).toList();
    return values.isEmpty() ? omitValues(state) : isolateVersions(state, values);
  }

  /** Merges halves, because merging one state at a time takes quadratic time. */
  static KeyState mergeStates(List<KeyState> states) {
    int middle = states.size() / 2;
    return middle == 0
        ? states.get(0)
        : mergeStates(states.subList(0, middle))
            .merge(mergeStates(states.subList(middle, states.size())));
  }

  /** Returns {@code version} with its own entry of {@code vector}. */
  private static KeyState isolateVersion(VersionVector vector, Version version) {
    return new KeyState(VersionVector.of(vector.isolateEntry(version)), List.of(version));
  }

  /**
   * Returns whether {@code known} needs the bytes of {@code version}, which {@code state} holds.
   */
  @SuppressWarnings("ReferenceEquality") // merge returns its receiver when nothing changes.
  static boolean isMissing(KeyState state, Version version, KeyState known) {
    if (version.valueLength() == 0) {
      return false;
    }
    Dot dot = version.dot();
    Coverage coverage = known.vector().findCoverage(dot.actor());
    Version copy = known.findVersion(dot);
    var relevant =
        new KeyState(
            new VersionVector(
                coverage == null ? List.of() : List.of(coverage), known.vector().floors),
            copy == null ? List.of() : List.of(copy));
    KeyState isolated = isolateVersion(state.vector(), version);
    return relevant.merge(isolated) != relevant;
  }

  /** Returns {@code state} without the versions that have bytes, and without their own entries. */
  public static KeyState omitValues(KeyState state) {
    Set<Dot> dots =
        state.versions().stream()
            .filter(version -> version.valueLength() > 0)
            .map(Version::dot)
            .collect(Collectors.toSet());
    return omitVersions(state, dots)
        .mapVersions(
            version ->
                version.kind() == Version.Kind.VALUE ? version.withValue(new byte[0]) : version);
  }

  /** Returns {@code state} without the held versions with {@code dots} and their own entries. */
  public static KeyState omitVersions(KeyState state, Set<Dot> dots) {
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        List<WriterEntry> entries =
            writer.entries.stream().filter(entry -> !dots.contains(entry.dot())).toList();
        if (!entries.isEmpty()) {
          coverages.add(WriterCoverage.of(entries));
        }
      } else {
        long[] counters =
            dots.stream()
                .filter(dot -> dot.actor().equals(coverage.actor()))
                .mapToLong(Dot::sequence)
                .sorted()
                .toArray();
        Coverage remaining = ((RangeCoverage) coverage).removeCounters(counters);
        if (remaining != null) {
          coverages.add(remaining);
        }
      }
    }
    return new KeyState(new VersionVector(coverages, state.vector().floors), state.versions())
        .retainVersions(version -> !dots.contains(version.dot()));
  }
}
