package dev.weir.core.version;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the held restarts that follow a backup in wall time but not on its source's stamp clock,
 * which a rollback of all disks has set back. A merge keeps the lower horizon, so a held version
 * cannot move. The backup's writer moves before it instead, as after an ordinary loss.
 *
 * <p>Invariant: it only lowers stamps of the import, so a wrong wall clock removes no version.
 */
public final class LaterRestarts {
  private record Restart(long timestampMs, long horizonMs) {
    Restart merge(Restart other) {
      return new Restart(
          Math.min(timestampMs, other.timestampMs), Math.min(horizonMs, other.horizonMs));
    }
  }

  private final Map<Actor, Restart> restarts = new HashMap<>();

  /**
   * No write that the source had seen at the start of its backup is later than {@code maxWallMs}.
   */
  public LaterRestarts(KeyState imported, KeyState current, long maxWallMs) {
    for (Version held : current.versions()) {
      Marker own = current.vector().findMarker(held.dot());
      ClusterOrigin origin = held.dot().actor().origin();
      if (own == null || (origin.isForeign() && !own.hasCopyTime())) {
        continue;
      }
      long wallMs = Math.min(held.writtenAtMs(), own.copiedAtMs()) - CoverBounds.MAX_RACE_MS;
      // The horizon of a client's write stalls while a member is down.
      long horizonMs = Math.max(held.horizonMs(), own.timestampMs() - CoverBounds.MAX_RACE_MS);
      Actor actor = held.dot().actor().withOrigin(origin.withBranch(0));
      if (wallMs > maxWallMs
          && imported.vector().findCoverage(actor) instanceof WriterCoverage writer
          && writer.markers.stream().allMatch(it -> it.copiedAtMs() < wallMs)
          && writer.markers.stream()
              .anyMatch(
                  it ->
                      it.dot().comparePosition(held.dot()) > 0 && it.coverBoundMs() >= horizonMs)) {
        restarts.merge(actor, new Restart(own.timestampMs(), horizonMs), Restart::merge);
      }
    }
  }

  /** Returns the actors of the import that {@link #backdateWriters} changes. */
  public Set<Actor> getWriters() {
    return restarts.keySet();
  }

  public KeyState backdateWriters(KeyState imported) {
    if (restarts.isEmpty()) {
      return imported;
    }
    List<Version> versions = new ArrayList<>(imported.versions());
    versions.replaceAll(this::backdateVersion);
    List<Coverage> coverages = new ArrayList<>(imported.vector().coverages);
    coverages.replaceAll(this::backdateCoverage);
    var vector = new VersionVector(coverages, imported.vector().floors);
    return new KeyState(vector, versions).retainVersions(vector::hasEntry);
  }

  private Version backdateVersion(Version version) {
    Restart restart = restarts.get(version.dot().actor());
    return restart == null
        ? version
        : version.withStamp(
            version.timestampMs(), Math.min(version.horizonMs(), restart.horizonMs - 1));
  }

  /** The branches of this cluster are ordered by their timestamps: see {@link WriterBranches}. */
  private Coverage backdateCoverage(Coverage coverage) {
    Restart restart = restarts.get(coverage.actor());
    if (restart == null) {
      return coverage;
    }
    long maxTimestampMs =
        coverage.actor().origin().isForeign() ? Long.MAX_VALUE : restart.timestampMs - 1;
    return WriterCoverage.of(
        ((WriterCoverage) coverage)
            .markers.stream()
                .map(it -> it.limitCoverBound(restart.horizonMs - 1).limitTimestamp(maxTimestampMs))
                .toList());
  }
}
