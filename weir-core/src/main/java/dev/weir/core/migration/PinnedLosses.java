package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LossPeriod;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The data losses of one partition that release 0.3.0 acknowledged. It had no loss epochs, so its
 * later floors cover the lost writes. It kept the ranges of the surviving writes exact by giving
 * them {@link ImportEntries#ABOVE_ALL_FLOORS_MS} as their time.
 *
 * <p>A backup has the periods in a <em>loss entry</em> of each key, which no store keeps.
 */
public record PinnedLosses(List<LossPeriod> periods) {
  public static final PinnedLosses NONE = new PinnedLosses(List.of());

  private static final Actor ENTRY_ACTOR = new Actor(true, new byte[Long.BYTES + 4]);

  public PinnedLosses {
    periods = periods.stream().filter(LossPeriod::pinned).toList();
  }

  /** Returns {@code state} as a backup has it. */
  public KeyState addEntry(KeyState state) {
    if (periods.isEmpty() || state.isEmpty()) {
      return state;
    }
    List<WriterCoverage> markers =
        periods.stream()
            .map(
                it ->
                    new WriterEntry(
                        new Dot(ENTRY_ACTOR, 0, it.untilMs()),
                        ImportEntries.ABOVE_ALL_FLOORS_MS + it.fromMs(),
                        Bounds.PERMANENT))
            .map(WriterCoverage::of)
            .toList();
    return new KeyState(
        state.vector().merge(VersionVector.of(markers, PrunedVersionBounds.NONE)),
        state.versions());
  }

  /** Undoes {@link #addEntry}. */
  public static KeyState removeEntry(KeyState backup) {
    VersionVector vector = backup.vector();
    if (vector.findCoverage(ENTRY_ACTOR) == null) {
      return backup;
    }
    List<Coverage> coverages =
        vector.getCoverages().stream().filter(it -> !it.actor().equals(ENTRY_ACTOR)).toList();
    return new KeyState(new VersionVector(coverages, vector.getFloors()), backup.versions());
  }

  /** Replaces the loss entry of {@code backup} by a loss epoch that starts after its periods. */
  public static KeyState decodeEntry(KeyState backup) {
    VersionVector vector = backup.vector();
    if (!(vector.findCoverage(ENTRY_ACTOR) instanceof WriterCoverage entry)
        || entry.getEntries().stream()
            .anyMatch(
                it ->
                    it.timestampMs() < ImportEntries.ABOVE_ALL_FLOORS_MS
                        || it.dot().digest() < 0)) {
      return backup;
    }
    long fromMs =
        entry.getEntries().stream().mapToLong(WriterEntry::timestampMs).min().orElseThrow()
            - ImportEntries.ABOVE_ALL_FLOORS_MS;
    long untilMs =
        entry.getEntries().stream().mapToLong(it -> it.dot().digest()).max().orElseThrow();
    ClusterOrigin later = ClusterOrigin.LOCAL.withLossEpoch(untilMs);
    PrunedVersionBound floor = vector.getFloors().getLocalFloor();
    List<PrunedVersionBound> floors = new ArrayList<>(vector.getFloors().entries());
    floors.remove(floor);
    floors.add(floor.withLimits(Math.min(floor.generatedMs(), fromMs), floor.writerMs()));
    floors.add(floor.withLimits(floor.generatedMs(), 0).withOrigin(later));
    List<Coverage> coverages = new ArrayList<>(vector.getCoverages());
    coverages.remove(entry);
    return OriginMapper.moveActors(
            new KeyState(new VersionVector(coverages, PrunedVersionBounds.NONE), backup.versions()),
            it -> isWrittenSince(it, untilMs) ? later : it.actor().origin())
        .applyFloors(PrunedVersionBounds.of(floors));
  }

  private static boolean isWrittenSince(Coverage coverage, long timeMs) {
    return isLocalGenerated(coverage.actor())
        && coverage.getLatestTimeMs() >= timeMs
        && !ImportEntries.isLegacyEntry(coverage);
  }

  /**
   * Moves the versions of {@code imported} that the cluster {@code clusterId} may have lost to an
   * origin that has no floor. Its other actors leave the epoch that {@link #decodeEntry} gave them.
   *
   * @param heldAtMs a stamp at which that cluster had the versions, or 0
   */
  public KeyState exemptLostVersions(KeyState imported, long clusterId, long heldAtMs) {
    if (periods.isEmpty()) {
      return imported;
    }
    KeyState state =
        OriginMapper.mapOrigins(imported, it -> isDecodedEpoch(it) ? ClusterOrigin.LOCAL : it);
    var later = new PinnedLosses(periods.stream().filter(it -> heldAtMs < it.untilMs()).toList());
    List<Version> suspects =
        state.versions().stream()
            .filter(it -> isLocalGenerated(it.dot().actor()) && later.includesTime(it.horizonMs()))
            .toList();
    Set<Dot> dots = suspects.stream().map(Version::dot).collect(Collectors.toSet());
    ClusterOrigin exempt = ClusterOrigin.ofCluster(ClusterOrigin.deriveClusterId(clusterId, 0));
    return StateParts.omitVersions(state, dots)
        .merge(OriginMapper.moveActors(StateParts.isolateVersions(state, suspects), it -> exempt));
  }

  boolean includesTime(long horizonMs) {
    return periods.stream().anyMatch(it -> horizonMs >= it.fromMs() && horizonMs < it.untilMs());
  }

  private boolean isDecodedEpoch(ClusterOrigin origin) {
    return !origin.isForeign()
        && periods.stream().anyMatch(it -> it.untilMs() == origin.lossEpoch());
  }

  private static boolean isLocalGenerated(Actor actor) {
    return !actor.isWriter() && actor.origin().isLocal();
  }
}
