package dev.weir.core.version;

import dev.weir.core.version.SourceEntries.FloorEntry;
import dev.weir.core.version.SourceEntries.FloorKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one cluster's state of a key proves about the versions of another state, once floors have
 * dropped their markers and ranges. A restore applies this rule in both directions.
 *
 * <p>Invariant: a floor covers a version only by the time that it had in the floor's own cluster,
 * or if an import entry shows that the state has had the version or its replacement.
 */
final class KeyProvenance {
  /** A cluster held a version at {@code wallMs}, with the time that its floors compare. */
  record Observation(long clusterId, long wallMs, long floorTimeMs) {}

  private final KeyState state;
  private final long clusterId;
  private final long aliasId;
  private final long wallMs;
  private final long migratedBeforeMs;
  private final Map<Long, SourceEntries.Import> imports;
  private final List<FloorEntry> floorEntries;
  private final Map<Dot, Version> versionsByStampedPosition = new HashMap<>();

  /**
   * {@code state} is that of {@code clusterId} at {@code wallMs}. Its floors also apply to the
   * times of {@code aliasId}, which names the same cluster on the other side of a data loss. Its
   * delete entries of format 1 are older than {@code migratedBeforeMs}, whatever their times.
   */
  KeyProvenance(KeyState state, long clusterId, long aliasId, long wallMs, long migratedBeforeMs) {
    this.state = state;
    this.clusterId = clusterId;
    this.aliasId = aliasId;
    this.wallMs = wallMs;
    this.migratedBeforeMs = migratedBeforeMs;
    this.imports = SourceEntries.decodeImports(state.vector());
    this.floorEntries = SourceEntries.decodeFloorEntries(state.vector());
    for (Version version : state.versions()) {
      versionsByStampedPosition.put(
          createStampedPosition(version.dot(), getFloorTimeMs(version)), version);
    }
  }

  SourceEntries.Import getImport(long sourceId) {
    return imports.getOrDefault(sourceId, SourceEntries.Import.NONE);
  }

  /** Returns whether the import entry of any cluster lists {@code dot}. */
  boolean hasImported(Dot dot) {
    return imports.values().stream().anyMatch(it -> it.contains(dot));
  }

  /** Returns the version whose marker has the position and timestamp of {@code marker}. */
  @Nullable Version findVersionOfDerivedDot(Marker marker) {
    return versionsByStampedPosition.get(createStampedPosition(marker.dot(), marker.timestampMs()));
  }

  private static Dot createStampedPosition(Dot dot, long timestampMs) {
    return new Dot(dot.actor(), dot.epoch(), dot.sequence(), timestampMs);
  }

  /** Returns the time that this state's floors compare. A restore keeps that of a marker. */
  long getFloorTimeMs(Version heldVersion) {
    return state.vector().findCoverage(heldVersion.dot().actor()) instanceof WriterCoverage writer
        ? writer.markers.get(writer.findIndex(heldVersion.dot())).timestampMs()
        : heldVersion.horizonMs();
  }

  /**
   * Returns whether this state has the marker or range of {@code version} of {@code other} without
   * the version, or a floor or delete entry that stands for it. A marker's time tells a write from
   * its repetition, so no bound is compared across clocks.
   *
   * @param mayBeLost whether this state's cluster may have lost a version since it held it
   */
  boolean hasReplaced(Version version, KeyProvenance other, Predicate<Observation> mayBeLost) {
    if (state.hasVersion(version.dot())) {
      return false;
    }
    if (state.vector().hasEntry(version)
        && getFloorTimeMs(version) == other.getFloorTimeMs(version)) {
      return true;
    }
    return other.listObservations(version).stream()
        .map(this::applyRecordedLoss)
        .anyMatch(
            it ->
                isBelowOwnFloor(version, it, mayBeLost)
                    || isBelowRecordedFloor(version, it, mayBeLost)
                    || wasDeletedInFormat1(version, it, mayBeLost));
  }

  /** The migration's delete entries name no cluster, and pass through restores. */
  private boolean wasDeletedInFormat1(
      Version version, Observation observation, Predicate<Observation> mayBeLost) {
    return ((isOwnTime(observation) && !mayBeLost.test(observation))
            || hasLaterImport(version, observation))
        && version.writtenAtMs() < migratedBeforeMs
        && Format1Deletes.MIGRATED.hasDeleted(
            state, version, Math.max(observation.floorTimeMs(), version.writtenAtMs()));
  }

  /** Returns whether a cluster that held {@code version} has supplied a later backup. */
  boolean hasLaterImport(Version version, KeyProvenance other) {
    return other.listObservations(version).stream().anyMatch(it -> hasLaterImport(version, it));
  }

  /**
   * Returns whether a cluster supplied the marker of {@code dot}, and held {@code version} later.
   */
  boolean wasSuppliedBefore(Dot dot, Version version, KeyProvenance other, long otherClusterId) {
    return Stream.concat(
            Stream.of(otherClusterId),
            other.listObservations(version).stream().map(Observation::clusterId))
        .anyMatch(it -> new SourceEntries(it).hasSuppliedPosition(state.vector(), dot));
  }

  private List<Observation> listObservations(Version heldVersion) {
    Dot dot = heldVersion.dot();
    long floorTimeMs = getFloorTimeMs(heldVersion);
    List<Observation> observations = new ArrayList<>();
    imports.forEach(
        (sourceId, entry) -> {
          if (entry.contains(dot)) {
            observations.add(
                new Observation(sourceId, entry.timeMs(), entry.getFloorTimeMs(dot, floorTimeMs)));
          }
        });
    return observations.isEmpty()
        ? List.of(new Observation(clusterId, wallMs, floorTimeMs))
        : observations;
  }

  private Observation applyRecordedLoss(Observation observation) {
    FloorEntry loss =
        new SourceEntries(observation.clusterId()).decodeFloor(state.vector(), FloorKind.LOSS);
    return isOwnTime(observation) || observation.wallMs() >= loss.wallMs()
        ? observation
        : new Observation(
            SourceEntries.deriveIdBeforeLoss(loss.clusterId(), loss.floorMs()),
            observation.wallMs(),
            observation.floorTimeMs());
  }

  private boolean isOwnTime(Observation observation) {
    return observation.clusterId() == clusterId || observation.clusterId() == aliasId;
  }

  private boolean isBelowOwnFloor(
      Version version, Observation observation, Predicate<Observation> mayBeLost) {
    Floors floors = state.vector().floors;
    FloorKind kind = FloorKind.of(version);
    long floorMs =
        kind == FloorKind.WRITER
            ? floors.getLocalFloor().writerMs()
            : floors.getLocalFloor().generatedMs();
    return isBelowFloor(
        version,
        observation,
        new FloorEntry(clusterId, kind, floorMs, wallMs),
        isOwnTime(observation) && !mayBeLost.test(observation));
  }

  private boolean isBelowRecordedFloor(
      Version version, Observation observation, Predicate<Observation> mayBeLost) {
    boolean isSuspect = isOwnTime(observation) && mayBeLost.test(observation);
    return floorEntries.stream()
        .filter(it -> it.kind() == FloorKind.of(version))
        .anyMatch(
            it ->
                isBelowFloor(
                    version,
                    observation,
                    it,
                    it.clusterId() == observation.clusterId() && !isSuspect));
  }

  private boolean isBelowFloor(
      Version version, Observation observation, FloorEntry floor, boolean areTimesComparable) {
    // In another cluster, a marker has at least its original time, and a range has any.
    boolean mayHaveDroppedEntry =
        floor.floorMs() > (floor.kind() == FloorKind.WRITER ? observation.floorTimeMs() : 0);
    if (hasImported(version.dot())) {
      return mayHaveDroppedEntry;
    }
    if (areTimesComparable) {
      // A later write is below the floor if that cluster has returned to older disks.
      return observation.floorTimeMs() < floor.floorMs() && version.writtenAtMs() <= floor.wallMs();
    }
    // The import entry of a later backup, which lacks the version, has replaced the one with it.
    return mayHaveDroppedEntry && hasLaterImport(version, observation);
  }

  private boolean hasLaterImport(Version version, Observation observation) {
    return getImport(observation.clusterId()).timeMs()
        > Math.max(observation.wallMs(), version.writtenAtMs());
  }
}
