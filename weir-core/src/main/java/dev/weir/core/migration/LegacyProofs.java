package dev.weir.core.migration;

import dev.weir.core.migration.ImportEntries.Import;
import dev.weir.core.migration.ImportEntries.SourceFloor;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Applies the replacements that only {@link ImportEntries}, {@link Format1Deletes} or a writer
 * floor of release 0.2.0 record, when the cluster {@code clusterId} restores a backup.
 *
 * <p>Invariant: each proof rests on an entry that is present. A replica that lacks it removes less,
 * and learns of the removal through repair.
 *
 * @param copiedAtMs a wall time at which the cluster {@code sourceId} had the backup's state
 */
public record LegacyProofs(long clusterId, PinnedLosses losses, long sourceId, long copiedAtMs) {
  /**
   * A cluster held a version at {@code wallMs}, with the time that its floors compare.
   *
   * @param isImport whether an import entry says so
   */
  private record Observation(long clusterId, long wallMs, long floorTimeMs, boolean isImport) {}

  /** Returns {@code imported}, changed so that it also removes such versions of {@code current}. */
  public KeyState removeReplacedVersions(KeyState imported, KeyState current) {
    if (!hasLegacyRecord(imported) && !hasLegacyRecord(current)) {
      return imported;
    }
    KeyState merged = current.merge(imported);
    ImportEntries entries = ImportEntries.decodeEntries(merged.vector());
    List<Version> replaced =
        merged.versions().stream()
            .filter(it -> isReplaced(it, merged, entries, imported.hasVersion(it.dot())))
            .toList();
    Set<Dot> dots = replaced.stream().map(Version::dot).collect(Collectors.toSet());
    return imported
        .retainVersions(it -> !dots.contains(it.dot()))
        .merge(StateParts.isolateVersions(merged, replaced).retainVersions(it -> false));
  }

  /** The proofs for such a key need the cluster of each writer. */
  public static boolean hasLegacyRecord(KeyState state) {
    return state.vector().getCoverages().stream().anyMatch(ImportEntries::isLegacyEntry)
        || state.vector().getFloors().entries().stream().anyMatch(it -> it.writerMs() > 0);
  }

  private boolean isReplaced(
      Version version, KeyState state, ImportEntries entries, boolean isInBackup) {
    ClusterOrigin origin = version.dot().actor().origin();
    WriterEntry marker = state.vector().findEntry(version.dot());
    long originId = origin.resolveClusterId(clusterId);
    List<Observation> observations = new ArrayList<>();
    observations.add(
        new Observation(
            originId,
            Math.min(
                isInBackup && originId == sourceId ? copiedAtMs : Long.MAX_VALUE,
                getRecordedCopyTimeMs(version, state)),
            marker == null ? version.horizonMs() : marker.timestampMs(),
            /* isImport= */ false));
    for (Import entry : entries.imports()) {
      Long floorTimeMs = entry.floorTimesByDigest().get(Import.computeDigest(version.dot()));
      if (floorTimeMs != null && mayHaveFlooredCopy(entry, version, state, entries)) {
        return true;
      }
      if (floorTimeMs != null && entry.holder().clusterId() == origin.clusterId()) {
        observations.add(
            new Observation(
                entry.sourceId(), entry.startedAtMs(), floorTimeMs, /* isImport= */ true));
      }
    }
    return observations.stream()
        .anyMatch(
            it ->
                isBelowFloor(version, it, state)
                    || isBelowSourceFloor(version, it, entries)
                    || isAbsentFromLaterImport(version, it, state, entries)
                    || wasDeletedInFormat1(version, it, state));
  }

  private static long getRecordedCopyTimeMs(Version version, KeyState state) {
    return state.vector().findCoverage(version.dot().actor()) instanceof RangeCoverage ranges
            && ranges.copiedAtMs() > 0
        ? ranges.copiedAtMs()
        : Long.MAX_VALUE;
  }

  /** Without a floor, the holder's own marker or range says whether it has replaced its copy. */
  private static boolean mayHaveFlooredCopy(
      Import entry, Version version, KeyState state, ImportEntries entries) {
    long holderId = entry.holder().clusterId();
    Actor actor = version.dot().actor();
    boolean hasFloor =
        state.vector().getFloors().entries().stream()
                .anyMatch(it -> it.origin().clusterId() == holderId && it.getLimitMs(actor) > 0)
            || entries.floors().stream()
                .anyMatch(
                    it -> it.holder().equals(entry.holder()) && it.kind() == getKind(version));
    return hasFloor && !holdsCopy(state, holderId, version);
  }

  private static boolean holdsCopy(KeyState state, long holderId, Version version) {
    Dot dot = version.dot();
    return dot.actor().origin().clusterId() == holderId
        || state.vector().listOtherOrigins(dot.actor()).stream()
            .map(it -> it.actor().origin())
            .anyMatch(it -> it.clusterId() == holderId && state.hasVersion(dot.withOrigin(it)));
  }

  /** The merge has applied the floor of the version's own origin. */
  private boolean isBelowFloor(Version version, Observation observation, KeyState state) {
    Actor actor = version.dot().actor();
    long timeMs = observation.floorTimeMs();
    return (observation.isImport() || actor.origin().isFormat1())
        && !mayBeLost(observation)
        && state.vector().getFloors().entries().stream()
            .filter(it -> it.origin().resolveClusterId(clusterId) == observation.clusterId())
            .filter(it -> !it.origin().isForeign() || version.writtenAtMs() <= it.wallMs())
            .anyMatch(it -> timeMs >= it.origin().lossEpoch() && timeMs < it.getLimitMs(actor));
  }

  private boolean isBelowSourceFloor(
      Version version, Observation observation, ImportEntries entries) {
    long lossMs = getLossTimeMs(observation.clusterId(), entries);
    long floorSourceId =
        observation.floorTimeMs() < lossMs
            ? Key.HASHER.hashLongLongToLong(observation.clusterId(), lossMs)
            : observation.clusterId();
    return !mayBeLost(observation)
        && entries.floors().stream()
            .filter(it -> it.sourceId() == floorSourceId && it.kind() == getKind(version))
            .filter(it -> it.holder().clusterId() != version.dot().actor().origin().clusterId())
            .anyMatch(
                it ->
                    observation.floorTimeMs() < it.floorMs()
                        && version.writtenAtMs() <= it.wallMs());
  }

  /**
   * The import entry of a later backup, which lacks the version, replaces the one that lists it.
   */
  private boolean isAbsentFromLaterImport(
      Version version, Observation observation, KeyState state, ImportEntries entries) {
    return observation.floorTimeMs() >= getLossTimeMs(observation.clusterId(), entries)
        && !mayBeLost(observation)
        && entries.imports().stream()
            .filter(it -> it.sourceId() == observation.clusterId())
            .filter(it -> it.startedAtMs() > Math.max(observation.wallMs(), version.writtenAtMs()))
            .anyMatch(it -> mayHaveFlooredCopy(it, version, state, entries));
  }

  private boolean wasDeletedInFormat1(Version version, Observation observation, KeyState state) {
    Actor actor = version.dot().actor();
    if (actor.isWriter() && !actor.origin().isFormat1() && !observation.isImport()) {
      return false;
    }
    long id = observation.clusterId();
    long timeMs = Math.max(observation.floorTimeMs(), version.writtenAtMs());
    return new Format1Deletes(id).hasDeleted(state, version, timeMs, holder -> true)
        || Format1Deletes.MIGRATED.hasDeleted(
            state, version, timeMs, holder -> holder.resolveClusterId(clusterId) == id);
  }

  private boolean mayBeLost(Observation observation) {
    return observation.clusterId() == clusterId && losses.includesTime(observation.floorTimeMs());
  }

  private static long getLossTimeMs(long sourceId, ImportEntries entries) {
    return entries.floors().stream()
        .filter(it -> it.sourceId() == sourceId && it.kind() == ImportEntries.LOSS_TIME)
        .mapToLong(SourceFloor::floorMs)
        .reduce(0, Math::max);
  }

  private static int getKind(Version version) {
    return version.dot().actor().isWriter()
        ? ImportEntries.WRITER_FLOOR
        : ImportEntries.GENERATED_FLOOR;
  }
}
