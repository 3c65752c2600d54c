package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives the delta that merges one state of a backup into a replica's current state.
 *
 * <p>Invariant: a restored write replaces, and is replaced by, the same writes as in its source.
 * Dots, the times of markers and the order of horizons and bounds therefore stay. Timestamps become
 * the present, so that repair spreads the versions like new writes.
 *
 * <p>Invariant: a floor covers no write of another cluster that its read has not seen. Such a write
 * gets the time of its first restore as the time that floors compare.
 */
public final class RestoredState {
  /** A multiple of this is the same in most repetitions, and absorbs the skew of two clusters. */
  private static final long SHIFT_STEP_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  private final KeyState wholeBackup;
  private final KeyState sourceFlooredBackup;

  /** Without what a known floor covers. */
  private final KeyState backup;

  private final KeyState current;
  private final BackupSource source;
  private final SourceEntries sourceEntries;

  /** What the source has recorded of this cluster's backups. */
  private final SourceEntries ownEntries;

  private final SourceEntries.Import sourceImport;
  private final SourceEntries.Import ownImport;
  private final SourceEntries.Import allImports;
  private final boolean isSameCluster;
  private final WriteTime time;

  /** An unknown source may be this cluster, whose floors have seen its writes. */
  private final boolean restampsHorizons;

  /** The highest floors of this backup and of those restored before it. */
  private final Floors sourceFloors;

  /** The source's stamp clock minus wall time. */
  private final long sourceOffsetMs;

  /** The latest time that the backup shows of the source's stamp clock. */
  private final long sourceStampMs;

  /** Converts the source's bounds and writers' horizons to this cluster's stamp clock. */
  private final long shiftMs;

  private RestoredState(
      KeyState backup, KeyState current, BackupSource source, long clusterId, WriteTime time) {
    this.wholeBackup = backup;
    this.current = current;
    this.source = source;
    this.sourceEntries = new SourceEntries(source.clusterId());
    this.ownEntries = new SourceEntries(clusterId);
    this.sourceImport = sourceEntries.decodeImport(current.vector());
    this.ownImport = ownEntries.decodeImport(backup.vector());
    this.allImports = SourceEntries.decodeAllImports(current.vector());
    this.isSameCluster = source.clusterId() == clusterId;
    this.time = time;
    this.sourceFloors =
        backup.vector().floors.merge(sourceEntries.decodeFloors(current.vector(), backup));
    this.restampsHorizons = !isSameCluster && !source.equals(BackupSource.UNKNOWN);
    this.sourceFlooredBackup = backup.applyFloors(sourceFloors);
    Floors ownFloors = current.vector().floors;
    KeyState floored =
        restampUnseenWriters(omitEndedMarkers(sourceFlooredBackup))
            .applyFloors(
                sourceFloors.merge(
                    restampsHorizons ? new Floors(0, ownFloors.writerMs(), 0) : ownFloors));
    this.backup =
        new KeyState(
            new VersionVector(floored.vector().coverages, backup.vector().floors),
            floored.versions());
    this.sourceOffsetMs = computeSourceOffsetMs();
    this.sourceStampMs =
        backup.versions().stream()
            .mapToLong(Version::timestampMs)
            .reduce(source.startedAtMs() + sourceOffsetMs, Math::max);
    this.shiftMs = isSameCluster ? 0 : computeShiftMs();
  }

  /** Returns what a replica of the cluster {@code clusterId} merges into {@code current}. */
  public static KeyState createDelta(
      KeyState backup, KeyState current, BackupSource source, long clusterId, WriteTime time) {
    var entries = new SourceEntries(source.clusterId());
    KeyState remembered =
        source.isFormat1()
            ? new Format1Deletes(source.clusterId())
                .omitDeletedValues(
                    backup,
                    current,
                    it ->
                        source.clusterId() == clusterId
                            || entries.hasOriginDot(current.vector(), it.dot()))
            : backup;
    KeyState floor =
        new RestoredState(remembered, current, source, clusterId, time).createRestartFloor();
    return new RestoredState(remembered, current.merge(floor), source, clusterId, time)
        .createDelta()
        .merge(floor);
  }

  /**
   * Returns a floor that drops the permanent markers of earlier backups below which the source has
   * restarted a sequence, as releases 0.1.0 and 0.2.0 could. Returns the empty state if there are
   * none, or if that floor would cover another write.
   */
  private KeyState createRestartFloor() {
    List<Marker> forgotten = new ArrayList<>();
    for (Version version : backup.versions()) {
      if (current.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer) {
        writer.markers.stream()
            .filter(it -> wasForgottenBefore(it, version))
            .forEach(forgotten::add);
      }
    }
    long floorMs = forgotten.stream().mapToLong(it -> it.timestampMs() + 1).max().orElse(0);
    if (floorMs == 0 || floorMs > time.stampMs() - SHIFT_STEP_MS) {
      return KeyState.EMPTY;
    }
    var floor =
        new KeyState(
            new VersionVector(List.of(), new Floors(0, floorMs, Bounds.PERMANENT)), List.of());
    KeyState floored = current.merge(floor);
    return current.versions().stream()
            .filter(version -> !floored.hasVersion(version.dot()) && !isReplacedInSource(version))
            .allMatch(
                version ->
                    isFromSource(version)
                        && forgotten.stream().anyMatch(it -> it.dot().equals(version.dot())))
        ? floor
        : KeyState.EMPTY;
  }

  private boolean wasForgottenBefore(Marker currentMarker, Version version) {
    return currentMarker.dot().comparePosition(version.dot()) > 0
        && currentMarker.boundMs() == Bounds.PERMANENT
        && currentMarker.timestampMs() < version.horizonMs()
        && !isSameCluster
        && sourceImport.timeMs() > 0
        && isFirstImport(version)
        && (currentMarker.timestampMs() < sourceFloors.writerMs()
            || sourceEntries.hasOriginDot(current.vector(), currentMarker.dot()));
  }

  /**
   * Returns whether no restore has brought {@code version} of the backup, or its replacement. A
   * later backup that lacks a version has replaced it.
   */
  private boolean isFirstImport(Version version) {
    long importTimeMs = sourceImport.timeMs();
    return (source.startedAtMs() >= importTimeMs || version.writtenAtMs() > importTimeMs)
        && !allImports.contains(version.dot())
        && !ownImport.contains(version.dot());
  }

  /**
   * Outages and restores prolong a finite marker. Omits those of ended values that would replace a
   * sequence which has restarted, in either cluster.
   */
  private KeyState omitEndedMarkers(KeyState state) {
    Map<Actor, Version> lowestVersions =
        Stream.concat(
                state.versions().stream(),
                current.versions().stream().filter(this::isUnknownToBackup))
            .collect(
                Collectors.toMap(
                    it -> it.dot().actor(),
                    it -> it,
                    BinaryOperator.minBy(Comparator.comparing(Version::dot))));
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        List<Marker> markers = new ArrayList<>(writer.markers);
        Version lowest = lowestVersions.get(writer.actor());
        markers.removeIf(it -> lowest != null && hadEndedBefore(it, lowest));
        if (!markers.isEmpty()) {
          coverages.add(WriterCoverage.of(markers));
        }
      } else {
        coverages.add(coverage);
      }
    }
    var vector = new VersionVector(coverages, state.vector().floors);
    return new KeyState(vector, state.versions()).retainVersions(vector::hasEntry);
  }

  private boolean isUnknownToBackup(Version currentVersion) {
    boolean isFromEarlierState =
        isFromSource(currentVersion)
            && (isSameCluster || source.startedAtMs() >= sourceImport.timeMs());
    return !wholeBackup.vector().hasEntry(currentVersion)
        && (currentVersion.writtenAtMs() > source.startedAtMs()
            || (!isFromEarlierState && !ownImport.contains(currentVersion.dot())));
  }

  private boolean hadEndedBefore(Marker marker, Version lower) {
    Version version = wholeBackup.findVersion(marker.dot());
    return marker.dot().comparePosition(lower.dot()) > 0
        && marker.boundMs() != Bounds.PERMANENT
        && (version == null || !version.isLive(lower.writtenAtMs()))
        && mayHaveRestartedBelow(marker, lower);
  }

  /**
   * A restart needs a horizon above the marker's bound, which exceeds its timestamp in every
   * cluster. A horizon can be 0, or lowered by a restore, so wall times must also put the marker's
   * write last.
   */
  private boolean mayHaveRestartedBelow(Marker marker, Version lower) {
    Version version = wholeBackup.findVersion(marker.dot());
    List<Version> sameOrLaterVersions = version == null ? wholeBackup.versions() : List.of(version);
    return marker.timestampMs() < lower.horizonMs()
        || wholeBackup.hasVersion(lower.dot())
        || allImports.contains(lower.dot())
        || marker.timestampMs() - computeSourceOffsetMs() <= lower.writtenAtMs()
        || sameOrLaterVersions.stream().allMatch(it -> it.writtenAtMs() <= lower.writtenAtMs());
  }

  /** This cluster's floor cannot have seen a write of another cluster before its first restore. */
  private KeyState restampUnseenWriters(KeyState state) {
    List<Coverage> coverages = new ArrayList<>(state.vector().coverages);
    for (Version version : state.versions()) {
      Dot dot = version.dot();
      int index = state.vector().findIndex(dot.actor());
      if (!isSameCluster
          && coverages.get(index) instanceof WriterCoverage writer
          && current.vector().floors.covers(copyEntry(state, dot, dot, 0))
          && isFirstImport(version)
          && !ownEntries.hasOriginDot(state.vector(), dot)) {
        coverages.set(
            index,
            WriterCoverage.of(
                writer.markers.stream()
                    .map(
                        it ->
                            it.dot().equals(dot) || !state.hasVersion(it.dot())
                                ? new Marker(it.dot(), time.stampMs(), it.boundMs())
                                : it)
                    .toList()));
      }
    }
    // Their markers alone decide which versions a floor drops.
    return new KeyState(new VersionVector(coverages, state.vector().floors), state.versions())
        .mapVersions(
            it ->
                it.withStamp(
                    Math.max(it.timestampMs(), current.vector().floors.writerMs()),
                    it.horizonMs()));
  }

  private KeyState createDelta() {
    long passedMs = computePassedMs();
    KeyState remembered =
        shiftBounds(StateCollector.dropPassedVersions(backup, passedMs).collect(passedMs));
    KeyState restored = remembered.mapVersions(this::restampVersion);
    VersionVector vector = convertFloors(restored.vector());
    if (source.isFormat1()) {
      vector = vector.merge(new Format1Deletes(source.clusterId()).encodeDeletes(wholeBackup));
    }
    if (!isSameCluster && !vector.isEmpty()) {
      vector = vector.merge(createImportEntry(vector, passedMs));
    }
    List<VersionVector> entries = new ArrayList<>(List.of(vector));
    for (Version version : restored.versions()) {
      Dot dot = version.dot();
      entries.add(VersionVector.of(copyEntry(restored, dot, dot, version.horizonMs())));
      if (!isSameCluster && dot.actor().isWriter()) {
        Dot originDot = sourceEntries.deriveOriginDot(dot);
        entries.add(VersionVector.of(copyEntry(restored, dot, originDot, 0)));
      }
    }
    for (Version version : current.versions()) {
      if (isReplacedInSource(version)) {
        entries.add(VersionVector.of(copyEntry(current, version.dot(), version.dot(), 0)));
      }
    }
    // A replica that missed the later backup stores these versions, and must learn of their end.
    for (Version version : wholeBackup.versions()) {
      Dot dot = version.dot();
      if (sourceFloors.covers(copyEntry(wholeBackup, dot, dot, 0)) && !hasRestartBelow(dot)) {
        entries.add(VersionVector.of(shiftCoverage(copyEntry(wholeBackup, dot, dot, 0))));
      }
    }
    vector = VersionVector.mergeAll(entries);
    if (!isSameCluster) {
      vector = restampRanges(vector, restored);
    }
    return addRepairTombstone(
        new KeyState(vector, restored.versions()).retainVersions(vector::hasEntry));
  }

  /** Lists the versions that this cluster has replaced too, so that they stay replaced. */
  private VersionVector createImportEntry(VersionVector vector, long passedMs) {
    List<Version> versions =
        StateCollector.dropPassedVersions(sourceFlooredBackup, passedMs).versions();
    long timeMs =
        source.equals(BackupSource.UNKNOWN)
            ? versions.stream().mapToLong(Version::writtenAtMs).max().orElse(0)
            : getStartTimeMs();
    if (versions.stream().anyMatch(this::isFirstImport)) {
      timeMs = Math.max(timeMs, sourceImport.timeMs());
    }
    return sourceEntries.encodeImport(vector, versions, this::computeGeneratedHorizonMs, timeMs);
  }

  /** The host that took the backup may have had a wrong clock. */
  private long getStartTimeMs() {
    return Math.max(0, Math.min(source.startedAtMs(), time.wallMs()));
  }

  /** Raises the ranges above this cluster's floors. */
  private VersionVector restampRanges(VersionVector vector, KeyState restored) {
    List<VersionVector> entries = new ArrayList<>(List.of(vector));
    for (Coverage coverage : vector.coverages) {
      if (coverage instanceof RangeCoverage ranges) {
        entries.add(VersionVector.of(restampRange(ranges, 0)));
      }
    }
    for (Version version : restored.versions()) {
      if (vector.findCoverage(version.dot().actor()) instanceof RangeCoverage ranges) {
        entries.add(VersionVector.of(restampRange(ranges, version.horizonMs())));
      }
    }
    return VersionVector.mergeAll(entries);
  }

  /** Returns the first range only: a merge gives its time to the others. */
  private Coverage restampRange(RangeCoverage ranges, long minTimeMs) {
    Coverage held = current.vector().findCoverage(ranges.actor());
    long timeMs = Math.max(minTimeMs, held == null ? time.horizonMs() : held.getLatestTimeMs());
    return new RangeCoverage(
        ranges.actor(), Arrays.copyOf(ranges.limits(), 2), timeMs, ranges.boundMs());
  }

  /**
   * A version overstates the offset after an outage or an earlier restore, so it is limited to the
   * backup's own record, and to where every bound still outlasts its value.
   */
  private long computeSourceOffsetMs() {
    long offsetMs =
        wholeBackup.versions().isEmpty() ? time.stampMs() - time.wallMs() : Long.MAX_VALUE;
    for (Version version : wholeBackup.versions()) {
      offsetMs = Math.min(offsetMs, version.timestampMs() - version.writtenAtMs());
      if (version.expiresAtMs() != Version.NEVER_EXPIRES) {
        long boundMs = StateCollector.getBoundMs(wholeBackup.vector(), version);
        offsetMs = Math.min(offsetMs, boundMs - version.expiresAtMs());
      }
    }
    return Math.min(offsetMs, source.stampOffsetMs());
  }

  /** Is never negative, so that fast wall clocks end no value. */
  private long computeShiftMs() {
    long leadMs = time.stampMs() - time.wallMs() - sourceOffsetMs;
    return leadMs < SHIFT_STEP_MS ? 0 : (leadMs / SHIFT_STEP_MS + 1) * SHIFT_STEP_MS;
  }

  /**
   * Returns a time that the source's clock has passed. A marker with a lower bound must not enter,
   * since it would cover a later write whose horizon is still 0.
   */
  private long computePassedMs() {
    long passedMs = isSameCluster ? time.horizonMs() : time.stampMs() - shiftMs;
    for (Version version : backup.versions()) {
      passedMs = Math.max(passedMs, Math.min(version.horizonMs(), version.timestampMs()));
    }
    return passedMs;
  }

  private boolean hasRestartBelow(Dot dot) {
    return dot.actor().isWriter()
        && current.versions().stream()
            .filter(version -> !isReplacedInSource(version))
            .map(Version::dot)
            .anyMatch(held -> held.actor().equals(dot.actor()) && held.comparePosition(dot) < 0);
  }

  /** Applies the floors and the passed markers, which do not enter, to what they had replaced. */
  private boolean isReplacedInSource(Version currentVersion) {
    Dot dot = currentVersion.dot();
    if (backup.findVersion(dot) != null) {
      return false;
    }
    if (!dot.actor().isWriter()) {
      return !wholeBackup.hasVersion(dot)
          && (wholeBackup.vector().hasEntry(currentVersion) || isBelowSourceFloor(currentVersion));
    }
    boolean isFromSource = isFromSource(currentVersion);
    VersionVector vector =
        (isFromSource
                    && !isSameCluster
                    && !wholeBackup.hasVersion(dot)
                    && !isUnknownToBackup(currentVersion)
                ? sourceFlooredBackup
                : backup)
            .vector();
    return vector.findCoveringDot(dot, currentVersion.horizonMs() - shiftMs) != null
        || (isFromSource && wasReplacedSinceImport(dot))
        || (isFromSource && sourceFloors.covers(copyEntry(current, dot, dot, 0)))
        || (ownImport.contains(dot) && sourceFloors.covers(currentVersion));
  }

  /** Needs no estimate of the source's clock, which a backup of release 0.2.0 does not record. */
  private boolean wasReplacedSinceImport(Dot dot) {
    return sourceImport.contains(dot)
        && source.startedAtMs() > sourceImport.timeMs()
        && !wholeBackup.hasVersion(dot)
        && wholeBackup.vector().hasEntry(Version.ofTombstone(dot, 0));
  }

  /** {@code currentVersion} has a generated dot, and may have had another horizon in the source. */
  private boolean isBelowSourceFloor(Version currentVersion) {
    Dot dot = currentVersion.dot();
    if (isSameCluster) {
      return isFromSource(currentVersion) && sourceFloors.covers(copyEntry(current, dot, dot, 0));
    }
    return ownImport.getHorizonMs(dot) < wholeBackup.vector().floors.generatedMs()
        || sourceImport.getSourceHorizonMs(dot) < sourceFloors.generatedMs();
  }

  /**
   * A cluster whose disks were all rolled back has the source's id, but later writes of its own.
   */
  private boolean isFromSource(Version currentVersion) {
    return isSameCluster
        ? currentVersion.writtenAtMs() <= source.startedAtMs()
        : sourceEntries.hasOriginDot(current.vector(), currentVersion.dot());
  }

  /** Keeps the floors if they cover only the source's writes, and otherwise just records them. */
  private VersionVector convertFloors(VersionVector vector) {
    Floors floors = vector.floors;
    boolean areValid =
        isSameCluster
            && Math.max(floors.generatedMs(), floors.writerMs()) <= time.horizonMs()
            && current.versions().stream().filter(floors::covers).allMatch(this::isFromSource);
    long timeMs =
        wholeBackup.versions().stream()
            .mapToLong(Version::writtenAtMs)
            .reduce(getStartTimeMs(), Math::max);
    return areValid || floors.isEmpty()
        ? vector
        : new VersionVector(vector.coverages, Floors.NONE)
            .merge(sourceEntries.encodeFloors(floors, timeMs));
  }

  private Version restampVersion(Version version) {
    Dot dot = version.dot();
    if (!dot.actor().isWriter()) {
      return version.withStamp(time.stampMs(), computeGeneratedHorizonMs(version));
    }
    // The writer's next sequence could not replace a horizon in this cluster's future.
    long horizonMs =
        version.horizonMs() > time.stampMs()
            ? time.horizonMs()
            : Math.min(version.horizonMs() + shiftMs, time.stampMs());
    if (current.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer) {
      for (Marker marker : writer.markers) {
        // The source had forgotten this write of an earlier backup when the sequence restarted.
        if (marker.dot().comparePosition(dot) > 0
            && marker.boundMs() != Bounds.PERMANENT
            && marker.timestampMs() < version.horizonMs()
            && (sourceEntries.hasOriginDot(current.vector(), marker.dot())
                || (sourceImport.timeMs() > 0
                    && isFirstImport(version)
                    && !current.hasVersion(marker.dot())))) {
          horizonMs = Math.max(horizonMs, marker.boundMs() + 1);
        }
      }
    }
    // A merge keeps the lower horizon of two copies.
    Version held = current.findVersion(dot);
    return version.withStamp(
        time.stampMs(),
        (held != null && held.writtenAtMs() == version.writtenAtMs())
            ? held.horizonMs()
            : horizonMs);
  }

  private long computeGeneratedHorizonMs(Version version) {
    Version held = current.findVersion(version.dot());
    if (held != null) {
      return held.horizonMs();
    }
    if (!restampsHorizons) {
      return version.horizonMs();
    }
    if (!isFirstImport(version) && !ownImport.contains(version.dot())) {
      return 0; // It has been replaced, so every floor must cover it.
    }
    return Math.min(time.horizonMs(), ownImport.getSourceHorizonMs(version.dot()));
  }

  /** Repair finds a change only through a version above the watermark. */
  private KeyState addRepairTombstone(KeyState delta) {
    KeyState merged = current.merge(delta);
    if (merged.equals(current)
        || merged.versions().stream().anyMatch(it -> it.timestampMs() >= time.stampMs())) {
      return delta;
    }
    // A horizon is below no floor. Every replica derives the same dot from the page's times.
    Version seed =
        Version.ofTombstone(
            new Dot(new Actor(false, new byte[0]), time.stampMs(), 0), time.wallMs());
    Version tombstone =
        Version.ofTombstone(DotGenerator.deriveDot(seed), time.wallMs())
            .withStamp(time.stampMs(), time.horizonMs());
    return delta.merge(KeyState.ofWrite(tombstone, time.stampMs(), VersionVector.EMPTY));
  }

  private KeyState shiftBounds(KeyState state) {
    Floors floors = state.vector().floors;
    List<Coverage> coverages = state.vector().coverages.stream().map(this::shiftCoverage).toList();
    return new KeyState(
        new VersionVector(
            coverages,
            new Floors(floors.generatedMs(), floors.writerMs(), shiftBound(floors.boundMs()))),
        state.versions());
  }

  private Coverage shiftCoverage(Coverage coverage) {
    if (coverage instanceof RangeCoverage ranges) {
      return new RangeCoverage(
          ranges.actor(), ranges.limits(), ranges.latestTimeMs(), shiftBound(ranges.boundMs()));
    }
    return WriterCoverage.of(
        ((WriterCoverage) coverage)
            .markers.stream()
                .map(
                    marker ->
                        new Marker(
                            marker.dot(),
                            marker.timestampMs(),
                            hasEndedOnAnotherClock(marker)
                                ? marker.boundMs()
                                : shiftBound(marker.boundMs())))
                .toList());
  }

  /** The source has restored a marker in its own future, and has not moved its bound back. */
  private boolean hasEndedOnAnotherClock(Marker marker) {
    Version version = wholeBackup.findVersion(marker.dot());
    return marker.timestampMs() > sourceStampMs
        && (version == null || version.expiresAtMs() <= source.startedAtMs());
  }

  private long shiftBound(long boundMs) {
    return Math.min(boundMs, Bounds.PERMANENT - shiftMs) + shiftMs;
  }

  /** Returns an entry for {@code newDot} alone, with the times that {@code heldDot} has. */
  private static Coverage copyEntry(KeyState state, Dot heldDot, Dot newDot, long minBoundMs) {
    Coverage coverage = Objects.requireNonNull(state.vector().findCoverage(heldDot.actor()));
    if (coverage instanceof WriterCoverage writer) {
      Marker marker = writer.markers.get(writer.findIndex(heldDot));
      return WriterCoverage.of(
          new Marker(newDot, marker.timestampMs(), Math.max(marker.boundMs(), minBoundMs)));
    }
    long[] limits = {newDot.sequence(), newDot.sequence()};
    return new RangeCoverage(
        newDot.actor(), limits, coverage.getLatestTimeMs(), coverage.getBoundMs());
  }
}
