package dev.weir.core.request.restore;

import dev.weir.core.version.Actor;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Separates two histories that have one origin. A cluster that returns to snapshots of all its
 * disks keeps its id and repeats its stamps, so entries from before would cover writes that they
 * never saw.
 *
 * <p>Invariant: it only moves entries to another origin, so a wrong wall clock removes no value.
 */
record RollbackRule(StateImport stateImport, KeyState current) {
  /** Returns {@code imported} with a derived origin for what contradicts {@code current}. */
  KeyState separateHistories(KeyState imported) {
    KeyState state = imported;
    long futureMs = findTimeInOwnFutureMs(imported);
    if (futureMs > 0 || coversLaterVersion(imported)) {
      // Every copy of this state gets one origin, so two opposite links add no origin per page.
      long salt = futureMs > 0 ? futureMs : findLatestFloorMs(imported);
      state = OriginMapper.mapOrigins(state, it -> it.isForeign() ? it : deriveOrigin(it, salt));
    }
    for (PrunedVersionBound floor : current.vector().getFloors().entries()) {
      if (floor.origin().isForeign() && followsAbandonedFloor(state, floor)) {
        state =
            OriginMapper.mapOrigins(state, it -> it.equals(floor.origin()) ? deriveFork(it) : it);
      }
    }
    return moveRestartedWriters(LostSequenceRule.assignBranches(state, current));
  }

  /** Returns the latest floor or horizon that this cluster has not reached, or else 0. */
  private long findTimeInOwnFutureMs(KeyState imported) {
    WriteTime time = stateImport.time();
    long floorMs = findLatestFloorMs(imported);
    return imported.versions().stream()
        .filter(it -> !getOrigin(it).isForeign())
        .mapToLong(it -> getOriginalHorizonMs(it, imported))
        .filter(it -> it > time.stampMs() + Version.MAX_CLOCK_SKEW_MS)
        .reduce(floorMs > time.horizonMs() ? floorMs : 0, Math::max);
  }

  private static long findLatestFloorMs(KeyState imported) {
    return imported.vector().getFloors().entries().stream()
        .filter(it -> !it.origin().isForeign())
        .mapToLong(it -> Math.max(it.generatedMs(), it.writerMs()))
        .reduce(0, Math::max);
  }

  /** A standby raises the horizon of a restart past the stamps that a rollback has repeated. */
  private static long getOriginalHorizonMs(Version version, KeyState state) {
    WriterEntry marker = state.vector().findEntry(version.dot());
    return marker == null
        ? version.horizonMs()
        : Math.min(version.horizonMs(), marker.timestampMs());
  }

  private boolean coversLaterVersion(KeyState imported) {
    return listLaterVersions(imported).stream().anyMatch(imported.vector().getFloors()::covers);
  }

  /** Lists what this cluster has written since the backup copied the key. */
  private List<Version> listLaterVersions(KeyState imported) {
    long copiedAtMs = stateImport.getCopyTimeMs(imported);
    return current.versions().stream()
        .filter(it -> !getOrigin(it).isForeign() && it.writtenAtMs() > copiedAtMs)
        .toList();
  }

  /**
   * Later backups stay in a fork that exists, so that their floors cover its versions. All wall
   * times are the source's, since this cluster's clocks may be slow.
   */
  private boolean followsAbandonedFloor(KeyState imported, PrunedVersionBound floor) {
    ClusterOrigin fork = deriveFork(floor.origin());
    return stateImport.source().startedAtMs() > floor.wallMs()
        && (current.vector().getCoverages().stream()
                .anyMatch(it -> !it.actor().isWriter() && it.actor().origin().equals(fork))
            || imported.versions().stream()
                .filter(
                    it -> getOrigin(it).equals(floor.origin()) && it.writtenAtMs() > floor.wallMs())
                .anyMatch(current.vector().getFloors()::covers));
  }

  private KeyState moveRestartedWriters(KeyState imported) {
    Set<Actor> writers = new HashSet<>();
    for (Version version : imported.versions()) {
      // This cluster's clock says nothing about another cluster's write and expiry times.
      long startedAtMs =
          getOrigin(version).isForeign()
              ? stateImport.source().startedAtMs()
              : stateImport.getStartTimeMs();
      long wallMs = Math.min(version.writtenAtMs(), startedAtMs);
      if (isCoveredOnlyByExpiredMarkers(version, wallMs, current)) {
        writers.add(version.dot().actor());
      }
    }
    for (Version version : listLaterVersions(imported)) {
      if (isCoveredOnlyByExpiredMarkers(version, version.writtenAtMs(), imported)) {
        writers.add(version.dot().actor());
      }
    }
    for (Coverage coverage : imported.vector().getCoverages()) {
      if (coverage instanceof WriterCoverage writer && hasVersionInFork(writer)) {
        writers.add(writer.actor());
      }
    }
    return writers.isEmpty()
        ? imported
        : OriginMapper.moveActors(
                imported,
                it ->
                    writers.contains(it.actor())
                        ? deriveFork(it.actor().origin())
                        : it.actor().origin())
            .applyFloors(imported.vector().getFloors());
  }

  private boolean hasVersionInFork(WriterCoverage writer) {
    ClusterOrigin fork = deriveFork(writer.actor().origin());
    return writer.getEntries().stream()
        .anyMatch(it -> current.hasVersion(it.dot().withOrigin(fork)));
  }

  private static boolean isCoveredOnlyByExpiredMarkers(
      Version version, long wallMs, KeyState state) {
    return state.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer
        && writer.covers(version)
        && !state.vector().hasEntry(version)
        && writer.getEntries().stream()
            .filter(it -> it.dot().comparePosition(version.dot()) > 0)
            .allMatch(
                it -> it.expiresAtMs() != WriterEntry.NO_EXPIRY_TIME && it.expiresAtMs() < wallMs);
  }

  private ClusterOrigin deriveFork(ClusterOrigin origin) {
    return deriveOrigin(origin, /* salt= */ 1);
  }

  private ClusterOrigin deriveOrigin(ClusterOrigin origin, long salt) {
    return origin.withClusterId(
        ClusterOrigin.deriveClusterId(origin.resolveClusterId(stateImport.clusterId()), salt));
  }

  private static ClusterOrigin getOrigin(Version version) {
    return version.dot().actor().origin();
  }
}
