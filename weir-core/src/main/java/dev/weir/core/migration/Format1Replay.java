package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Format1;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Replays the log records with which format 1 removed versions. */
public final class Format1Replay {
  private Format1Replay() {}

  /** Collects as format 1 did, which also forgot deleted values that had no TTL. */
  public static KeyState collectState(KeyState state, long watermarkMs) {
    long cutoffMs = watermarkMs - Format1.COLLECTION_DELAY_MS;
    List<Version> versions =
        state.versions().stream()
            .filter(version -> Format1Conversion.getEndTimeMs(version) >= cutoffMs)
            .toList();
    Map<Actor, List<Version>> oldVersions = Format1.groupByActor(state.versions());
    Map<Actor, List<Version>> newVersions = Format1.groupByActor(versions);
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().getCoverages()) {
      Actor actor = coverage.actor();
      boolean endsWithVersions =
          actor.isWriter()
              && Format1.countDots(coverage) == oldVersions.getOrDefault(actor, List.of()).size();
      if (newVersions.containsKey(actor)
          || (coverage.getLatestTimeMs() >= cutoffMs && !endsWithVersions)) {
        coverages.add(coverage);
      }
    }
    // A replica that had collected the writer before its migration has no delete entry either.
    Set<Actor> deleteActors =
        coverages.stream()
            .filter(it -> mayNeedDeleteEntry(it, newVersions.getOrDefault(it.actor(), List.of())))
            .map(it -> Format1Deletes.MIGRATED.deriveActor(it.actor()))
            .collect(Collectors.toSet());
    boolean onlyExpires = versions.stream().allMatch(Format1Conversion::hasTtl);
    coverages.removeIf(
        it ->
            Format1Deletes.isDeleteEntry(it)
                && (!deleteActors.contains(it.actor())
                    || (onlyExpires && Format1Deletes.isPredecessorEntry(it))));
    return new KeyState(new VersionVector(coverages, PrunedVersionBounds.NONE), versions);
  }

  /** A permanent range whose {@code versions} have no TTL records its own replaced writes. */
  private static boolean mayNeedDeleteEntry(Coverage coverage, List<Version> versions) {
    return coverage.actor().isWriter()
        || coverage.getBoundMs() != Bounds.PERMANENT
        || versions.stream().anyMatch(Format1Conversion::hasTtl);
  }

  /** Keeps the versions stamped from {@code timeMs} on, without their contexts. */
  public static KeyState discardWritesBefore(KeyState state, long timeMs) {
    return state.versions().stream()
        .filter(version -> version.timestampMs() >= timeMs)
        .map(version -> KeyState.ofWrite(version, VersionVector.EMPTY))
        .reduce(KeyState.EMPTY, KeyState::merge);
  }
}
