package dev.weir.core.version;

import dev.weir.core.version.SourceEntries.FloorEntry;
import dev.weir.core.version.SourceEntries.FloorKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the delta that merges one state of a backup into a replica's current state.
 *
 * <p>Invariant: a restored write replaces, and is replaced by, the same writes as in its source.
 * Dots, the times of markers and the order of horizons and bounds therefore stay. Timestamps become
 * the present, so that repair spreads the versions like new writes.
 *
 * <p>Invariant: a floor covers no write that its read has not seen. A write of another cluster, or
 * one that this cluster may have lost, gets the time of its first restore as the time that floors
 * compare. {@link KeyProvenance} tells whether a floor has replaced it since.
 *
 * <p>Invariant: every decision depends on the key's whole metadata, and none on which values are
 * loaded. A key that is restored in parts therefore gets the same result.
 */
public final class RestoredState {
  /** A multiple of this is the same in most repetitions, and absorbs the skew of two clusters. */
  private static final long SHIFT_STEP_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  private final KeyState wholeBackup;

  /** For the markers of the backup that its source may have got from a restore. */
  private final Map<Marker, Long> originalBoundsMs;

  /** Without the markers that the source has dropped under a writer floor. */
  private final KeyState sourceFlooredBackup;

  /** The versions of the backup that the current state is known to have replaced. */
  private final Set<Dot> replacedDots;

  /** Without those versions, and without the markers that must not enter. */
  private final KeyState backup;

  private final KeyState current;
  private final BackupSource source;
  private final SourceEntries sourceEntries;

  /** Origin dots name the cluster, on either side of a data loss. */
  private final SourceEntries originEntries;

  private final KeyProvenance backupProvenance;
  private final KeyProvenance currentProvenance;
  private final SourceEntries.Import sourceImport;

  /** What the source has recorded of this cluster's backups, unless a data loss followed. */
  private final SourceEntries.Import ownImport;

  private final boolean isSameCluster;

  /** Whether this cluster's floors may not have seen the backup's writes. */
  private final boolean isImport;

  private final WriteTime time;
  private final List<LossPeriod> lossPeriods;

  /** The highest writer floor of this backup and of those restored before it. */
  private final long sourceWriterFloorMs;

  /** The source's stamp clock minus wall time. */
  private final long sourceOffsetMs;

  /** The latest time that the backup shows of the source's stamp clock. */
  private final long sourceStampMs;

  /** Converts the source's bounds and writers' horizons to this cluster's stamp clock. */
  private final long shiftMs;

  private RestoredState(
      KeyState backup, KeyState current, BackupSource source, RestoreTarget target) {
    this.wholeBackup = backup;
    this.originalBoundsMs = SourceEntries.decodeOriginalBounds(backup.vector());
    this.current = current;
    this.source = source;
    this.time = target.time();
    this.lossPeriods = target.lossPeriods();
    this.isSameCluster = source.clusterId() == target.clusterId();
    this.sourceOffsetMs = computeSourceOffsetMs();
    this.sourceStampMs =
        backup.versions().stream()
            .mapToLong(Version::timestampMs)
            .reduce(source.startedAtMs() + sourceOffsetMs, Math::max);
    this.shiftMs = isSameCluster ? 0 : computeShiftMs();
    long clusterId = target.clusterId();
    long sourceId = isSameCluster ? target.deriveSourceId(sourceStampMs) : deriveForeignSourceId();
    this.isImport = sourceId != clusterId;
    this.originEntries = new SourceEntries(source.clusterId());
    this.sourceEntries = new SourceEntries(sourceId);
    this.backupProvenance =
        new KeyProvenance(
            backup,
            sourceId,
            isSameCluster ? clusterId : sourceId,
            isSourceUnknown() ? Long.MAX_VALUE : getLatestWallTimeMs(),
            source.startedAtMs());
    this.currentProvenance =
        new KeyProvenance(
            current,
            clusterId,
            isSameCluster ? sourceId : clusterId,
            Long.MAX_VALUE,
            Long.MAX_VALUE);
    this.sourceImport = currentProvenance.getImport(sourceId);
    SourceEntries.Import recorded = backupProvenance.getImport(clusterId);
    long recordedAtMs = recorded.timeMs() + time.stampMs() - time.wallMs();
    this.ownImport =
        lossPeriods.stream().anyMatch(it -> recordedAtMs < it.untilMs())
            ? SourceEntries.Import.NONE
            : recorded;
    this.sourceWriterFloorMs =
        Math.max(
            backup.vector().floors.getLocalFloor().writerMs(),
            sourceEntries.decodeWriterFloorMs(current.vector(), backup));
    this.sourceFlooredBackup = applyWriterFloor(backup, sourceWriterFloorMs);
    this.replacedDots =
        backup.versions().stream()
            .filter(
                it ->
                    !sourceFlooredBackup.hasVersion(it.dot())
                        || currentProvenance.hasReplaced(
                            it,
                            backupProvenance,
                            observation -> mayBeLostInTarget(it, observation)))
            .map(Version::dot)
            .collect(Collectors.toSet());
    this.backup =
        applyWriterFloor(
            raiseMarkers(
                omitEndedMarkers(sourceFlooredBackup)
                    .retainVersions(it -> !replacedDots.contains(it.dot()))),
            current.vector().floors.getLocalFloor().writerMs());
  }

  /**
   * Returns what a replica of {@code target} merges into {@code current}.
   *
   * @param backup a key's whole state. A large key is restored with some of its values loaded at a
   *     time, and last with none that has bytes.
   */
  public static KeyState createDelta(
      KeyState backup, KeyState current, BackupSource source, RestoreTarget target) {
    var entries = new SourceEntries(source.clusterId());
    KeyState remembered =
        source.isFormat1()
            ? new Format1Deletes(source.clusterId())
                .omitDeletedValues(
                    backup,
                    current,
                    it ->
                        source.clusterId() == target.clusterId()
                            || entries.hasOriginDot(current.vector(), it.dot()))
            : backup;
    if (source.isFormat1() && source.clusterId() == target.clusterId()) {
      remembered = Format1Deletes.MIGRATED.omitDeletedValues(remembered, current, it -> true);
    }
    var restore = new RestoredState(remembered, current, source, target);
    RestartFloor floor = restore.findRestartFloor();
    if (floor == null) {
      return restore.addRepairTombstone(restore.selectPart(restore.createDelta(), backup));
    }
    KeyState delta =
        new RestoredState(remembered, floor.applyFloor(), source, target).createDelta();
    return restore.addRepairTombstone(restore.selectPart(delta, backup).merge(floor.createDelta()));
  }

  /** An unknown source may be this cluster, whose floors have seen its writes. */
  private boolean isSourceUnknown() {
    return source.equals(BackupSource.UNKNOWN);
  }

  private long deriveForeignSourceId() {
    long lossMs =
        new SourceEntries(source.clusterId())
            .decodeFloor(current.vector(), FloorKind.LOSS)
            .floorMs();
    return lossMs > 0 && sourceStampMs < lossMs
        ? SourceEntries.deriveIdBeforeLoss(source.clusterId(), lossMs)
        : source.clusterId();
  }

  /** Only this cluster's own backup has the timestamp that the version had here. */
  private boolean mayBeLostInTarget(Version version, KeyProvenance.Observation observation) {
    long stampMs =
        isSameCluster ? sourceStampMs : observation.wallMs() + time.stampMs() - time.wallMs();
    return lossPeriods.stream()
        .filter(it -> !isSameCluster || !it.presumesSurvival(version, current))
        .anyMatch(it -> it.includesWrite(observation.floorTimeMs(), stampMs));
  }

  private boolean mayBeLostInSource(KeyProvenance.Observation observation) {
    long stampMs = Math.min(observation.wallMs(), time.wallMs()) + sourceOffsetMs;
    return LossEntry.decodePeriods(wholeBackup).stream()
        .anyMatch(it -> it.includesWrite(observation.floorTimeMs(), stampMs));
  }

  /**
   * Records another cluster's data loss. What the key knows of that cluster from before it is
   * copied to the id that its earlier backups have from now on.
   */
  private VersionVector encodeSourceLoss(VersionVector vector) {
    List<LossPeriod> periods = LossEntry.decodePeriods(wholeBackup);
    if (isSameCluster || periods.isEmpty() || vector.isEmpty()) {
      return VersionVector.EMPTY;
    }
    long lossMs = periods.stream().mapToLong(LossPeriod::untilMs).max().orElseThrow();
    long wallMs = Math.max(0, lossMs - sourceOffsetMs);
    long boundMs =
        Math.max(
            SourceEntries.getMaxBoundMs(vector), SourceEntries.getMaxBoundMs(current.vector()));
    var later = new SourceEntries(source.clusterId());
    var earlier = new SourceEntries(SourceEntries.deriveIdBeforeLoss(source.clusterId(), lossMs));
    FloorEntry recorded = later.decodeFloor(current.vector(), FloorKind.GENERATED);
    long floorMs =
        Math.max(
            periods.stream()
                .mapToLong(LossPeriod::fromMs)
                .reduce(wholeBackup.vector().floors.getLocalFloor().generatedMs(), Math::min),
            recorded.wallMs() < wallMs ? recorded.floorMs() : 0);
    VersionVector entries =
        later
            .encodeFloor(FloorKind.LOSS, lossMs, wallMs, boundMs)
            .merge(earlier.encodeFloors(new Floors(floorMs, sourceWriterFloorMs, boundMs), wallMs));
    return sourceImport.timeMs() < wallMs
        ? entries.merge(
            earlier.encodeImportMarkers(
                sourceImport.floorTimesByDigest(), sourceImport.timeMs(), boundMs))
        : entries;
  }

  /** Keeps the floors of {@code state}. */
  private static KeyState applyWriterFloor(KeyState state, long floorMs) {
    KeyState floored = state.applyFloors(new Floors(0, floorMs, 0));
    return new KeyState(
        new VersionVector(floored.vector().coverages, state.vector().floors), floored.versions());
  }

  /**
   * Returns null if the source has forgotten no permanent marker of an earlier backup, or if the
   * floor would drop a value that the backup cannot supply again, and that its source has not
   * removed.
   */
  private @Nullable RestartFloor findRestartFloor() {
    List<Marker> forgotten = new ArrayList<>();
    for (Version version : backup.versions()) {
      if (current.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer) {
        writer.markers.stream()
            .filter(it -> wasForgottenBefore(it, version))
            .forEach(forgotten::add);
      }
    }
    if (forgotten.isEmpty()) {
      return null;
    }
    var floor = new RestartFloor(current, backup, forgotten);
    KeyState floored = current.merge(floor.createDelta());
    return floor.getFloorMs() <= time.stampMs() - SHIFT_STEP_MS
            && current.versions().stream()
                .filter(version -> !floored.hasVersion(version.dot()))
                .filter(version -> !isLoaded(backup.findVersion(version.dot())))
                .filter(version -> !isReplacedInSource(version))
                .allMatch(
                    version ->
                        isFromSource(version)
                            && (forgotten.stream().anyMatch(it -> it.dot().equals(version.dot()))
                                || (!wholeBackup.hasVersion(version.dot())
                                    && !isUnknownToBackup(version))))
        ? floor
        : null;
  }

  private static boolean isLoaded(@Nullable Version version) {
    return version != null && (version.kind() != Version.Kind.VALUE || version.value() != null);
  }

  private boolean wasForgottenBefore(Marker currentMarker, Version version) {
    return currentMarker.dot().comparePosition(version.dot()) > 0
        && currentMarker.boundMs() == Bounds.PERMANENT
        && currentMarker.timestampMs() < version.horizonMs()
        && isImport
        && sourceImport.timeMs() > 0
        && isFirstImport(version)
        && (currentMarker.timestampMs() < sourceWriterFloorMs
            || originEntries.hasOriginDot(current.vector(), currentMarker.dot()));
  }

  /**
   * Returns whether no restore has brought {@code version} of the backup, or its replacement. A
   * later backup that lacks a version has replaced it.
   */
  private boolean isFirstImport(Version version) {
    long importTimeMs = sourceImport.timeMs();
    return (source.startedAtMs() >= importTimeMs || version.writtenAtMs() > importTimeMs)
        && !currentProvenance.hasImported(version.dot())
        && !ownImport.contains(version.dot());
  }

  /**
   * Outages and restores prolong a finite marker. Omits those of ended values that would replace a
   * sequence which has restarted, in either cluster.
   */
  private KeyState omitEndedMarkers(KeyState state) {
    Map<Actor, List<Version>> versionsByActor =
        Stream.concat(
                state.versions().stream(),
                current.versions().stream().filter(this::isUnknownToBackup))
            .collect(Collectors.groupingBy(it -> it.dot().actor()));
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        List<Marker> markers = new ArrayList<>(writer.markers);
        List<Version> versions = versionsByActor.getOrDefault(writer.actor(), List.of());
        markers.removeIf(
            marker ->
                versions.stream().anyMatch(it -> hadEndedBefore(marker, it))
                    || precedesLowerMarker(marker, state)
                    || precedesLowerMarker(marker, current));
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

  /** The prolonged {@code marker} would prune the only record that a restart was replaced. */
  private boolean precedesLowerMarker(Marker marker, KeyState state) {
    Version version = findBackupVersion(marker);
    return marker.boundMs() != Bounds.PERMANENT
        && marker.timestampMs() < SourceEntries.ABOVE_ALL_FLOORS_MS
        && (version == null || !version.isLive(time.wallMs()))
        && state.vector().findCoverage(marker.dot().actor()) instanceof WriterCoverage writer
        && writer.markers.stream()
            .takeWhile(it -> it.dot().comparePosition(marker.dot()) < 0)
            .filter(it -> it.timestampMs() > marker.timestampMs() && !state.hasVersion(it.dot()))
            .anyMatch(it -> it.timestampMs() > getMinOriginalBoundMs(marker));
  }

  private boolean isUnknownToBackup(Version currentVersion) {
    boolean isFromEarlierState =
        isFromSource(currentVersion)
            && (isSameCluster || source.startedAtMs() >= sourceImport.timeMs());
    return !wholeBackup.vector().hasEntry(currentVersion)
        && (currentVersion.writtenAtMs() > source.startedAtMs()
            || LossEntry.decodePeriods(wholeBackup).stream()
                .anyMatch(it -> currentVersion.writtenAtMs() + sourceOffsetMs < it.untilMs())
            || !(isFromEarlierState
                || backupProvenance.hasImported(currentVersion.dot())
                || backupProvenance.hasLaterImport(currentVersion, currentProvenance)));
  }

  private boolean hadEndedBefore(Marker marker, Version lower) {
    Version version = findBackupVersion(marker);
    return marker.dot().comparePosition(lower.dot()) > 0
        && marker.boundMs() != Bounds.PERMANENT
        && (version == null || !version.isLive(lower.writtenAtMs()))
        && mayHaveRestartedBelow(marker, lower);
  }

  /** An origin dot or bound dot belongs to the write whose position and timestamp it has. */
  private @Nullable Version findBackupVersion(Marker marker) {
    Version version = wholeBackup.findVersion(marker.dot());
    return version != null ? version : backupProvenance.findVersionOfDerivedDot(marker);
  }

  private long getMinOriginalBoundMs(Marker marker) {
    return originalBoundsMs.getOrDefault(marker, marker.boundMs());
  }

  /**
   * A restart needs a horizon above the marker's bound, which no restore lowers. A horizon can be
   * 0, so wall times must also put the marker's write last.
   */
  private boolean mayHaveRestartedBelow(Marker marker, Version lower) {
    Version version = findBackupVersion(marker);
    // The timestamp of a marker with a bound dot is not on the source's clock.
    long sourceTimeMs =
        originalBoundsMs.getOrDefault(marker, 0L) > marker.timestampMs()
            ? marker.boundMs()
            : marker.timestampMs();
    return wholeBackup.hasVersion(lower.dot())
        || getMinOriginalBoundMs(marker) < currentProvenance.getFloorTimeMs(lower)
        || sourceTimeMs - sourceOffsetMs <= lower.writtenAtMs()
        || (version == null
            ? mayHavePassedBefore(marker, lower.writtenAtMs())
            : version.writtenAtMs() <= lower.writtenAtMs());
  }

  /**
   * The backup's versions do not date {@code marker} if the write that replaced it is collected. No
   * stamp clock leads wall time, so no cluster can forget it before its original bound.
   */
  private boolean mayHavePassedBefore(Marker marker, long wallMs) {
    return getMinOriginalBoundMs(marker) < wallMs
        && wholeBackup.versions().stream().allMatch(it -> it.writtenAtMs() <= wallMs);
  }

  /** Raises the markers of the versions that this cluster's writer floor does not stand for. */
  private KeyState raiseMarkers(KeyState state) {
    List<Coverage> coverages = new ArrayList<>(state.vector().coverages);
    for (Version version : state.versions()) {
      Dot dot = version.dot();
      int index = state.vector().findIndex(dot.actor());
      if (isImport
          && coverages.get(index) instanceof WriterCoverage writer
          && current.vector().floors.covers(copyEntry(state, dot, dot, 0))) {
        long timeMs =
            current.hasVersion(dot) ? currentProvenance.getFloorTimeMs(version) : time.stampMs();
        coverages.set(
            index,
            WriterCoverage.of(
                writer.markers.stream()
                    .map(
                        it ->
                            it.dot().equals(dot) || !state.hasVersion(it.dot())
                                ? new Marker(it.dot(), timeMs, it.boundMs())
                                : it)
                    .toList()));
      }
    }
    // Their markers alone decide which versions a floor drops.
    return new KeyState(new VersionVector(coverages, state.vector().floors), state.versions())
        .mapVersions(
            it ->
                it.withStamp(
                    Math.max(it.timestampMs(), current.vector().floors.getLocalFloor().writerMs()),
                    it.horizonMs()));
  }

  private KeyState createDelta() {
    long passedMs = computePassedMs();
    KeyState remembered =
        shiftBounds(StateCollector.dropPassedVersions(backup, passedMs).collect(passedMs));
    KeyState restored = remembered.mapVersions(this::restampVersion);
    VersionVector vector = convertFloors(LossEntry.removeEntry(restored.vector()));
    if (source.isFormat1()) {
      vector = vector.merge(new Format1Deletes(source.clusterId()).encodeDeletes(wholeBackup));
    }
    vector = vector.merge(encodePassedBound(passedMs)).merge(encodeSourceLoss(vector));
    if (isImport && !vector.isEmpty()) {
      vector = vector.merge(createImportEntry(vector, passedMs));
    }
    List<VersionVector> entries = new ArrayList<>(List.of(vector));
    for (Version version : restored.versions()) {
      Dot dot = version.dot();
      entries.add(VersionVector.of(copyEntry(restored, dot, dot, version.horizonMs())));
      if (isImport && dot.actor().isWriter()) {
        Dot originDot = originEntries.deriveOriginDot(dot);
        entries.add(VersionVector.of(copyEntry(restored, dot, originDot, version.horizonMs())));
      }
    }
    for (Coverage coverage : restored.vector().coverages) {
      if (isImport && coverage instanceof WriterCoverage writer) {
        entries.addAll(originEntries.encodeMarkerOrigins(writer, restored));
        entries.addAll(encodeOriginalBounds(writer, restored));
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
      if (replacedDots.contains(dot)
          && !current.vector().hasEntry(version)
          && !hasRestartBelow(version)) {
        entries.add(VersionVector.of(shiftCoverage(copyEntry(wholeBackup, dot, dot, 0))));
        // A later backup can restart the sequence only below a marker with an origin dot.
        if (isImport
            && dot.actor().isWriter()
            && wholeBackup.getBoundMs(version) == Bounds.PERMANENT) {
          entries.add(
              VersionVector.of(copyEntry(wholeBackup, dot, originEntries.deriveOriginDot(dot), 0)));
        }
      }
    }
    vector = VersionVector.mergeAll(entries);
    if (isImport) {
      vector = SourceEntries.extendOriginDots(restampRanges(vector, restored), restored, current);
    }
    return new KeyState(vector, restored.versions()).retainVersions(vector::hasEntry);
  }

  /**
   * Returns the loaded values of {@code delta} with the entries that name their source, or else the
   * rest of it. A restore that is interrupted then removes no value without its successor.
   */
  private KeyState selectPart(KeyState delta, KeyState request) {
    if (request.isLoaded()) {
      return delta;
    }
    if (request.getValueBytes(RestoredState::isLoaded) == 0) {
      return StateParts.omitValues(delta);
    }
    List<Version> values = delta.versions().stream().filter(it -> it.value() != null).toList();
    KeyState part = StateParts.isolateVersions(delta, values);
    // A writer floor drops the markers above a restarted sequence.
    Floors floors = delta.vector().floors;
    List<VersionVector> entries = new ArrayList<>(List.of(part.vector()));
    entries.add(
        new VersionVector(
            List.of(),
            new Floors(0, floors.getLocalFloor().writerMs(), floors.getLocalFloor().boundMs())));
    List<Version> firstImports = new ArrayList<>();
    for (Version version : isImport ? values : List.<Version>of()) {
      Dot dot = version.dot();
      if (dot.actor().isWriter()) {
        Dot originDot = originEntries.deriveOriginDot(dot);
        if (originEntries.hasOriginDot(delta.vector(), dot)) {
          entries.add(VersionVector.of(copyEntry(delta, originDot, originDot, 0)));
        }
      }
      if (isFirstImport(version)) {
        firstImports.add(Objects.requireNonNull(wholeBackup.findVersion(dot)));
      }
    }
    entries.add(
        sourceEntries.encodePartImport(
            part.vector(),
            firstImports,
            backupProvenance::getFloorTimeMs,
            getStartTimeMs(),
            sourceImport));
    return new KeyState(VersionVector.mergeAll(entries), part.versions());
  }

  /**
   * A backup without its stamp offset may overstate the source's clock, and so drop the entry of a
   * deleted value that an earlier backup has. Records that bound for as long as it may really last.
   */
  private VersionVector encodePassedBound(long passedMs) {
    if (isSameCluster || source.isFormat1() || source.stampOffsetMs() != BackupSource.NO_OFFSET) {
      return VersionVector.EMPTY;
    }
    List<Coverage> coverages = new ArrayList<>();
    for (Coverage coverage : wholeBackup.vector().coverages) {
      if (coverage instanceof WriterCoverage writer) {
        writer.markers.forEach(marker -> coverages.add(WriterCoverage.of(marker)));
      } else {
        coverages.add(coverage);
      }
    }
    coverages.removeIf(it -> it.getLatestTimeMs() >= SourceEntries.ABOVE_ALL_FLOORS_MS);
    long boundMs =
        coverages.stream()
            .mapToLong(Coverage::getBoundMs)
            .filter(it -> it < passedMs)
            .reduce(0, Math::max);
    long minSourceStampMs =
        coverages.stream().mapToLong(Coverage::getLatestTimeMs).reduce(0, Math::max)
            + (time.wallMs() - getStartTimeMs());
    return boundMs < minSourceStampMs
        ? VersionVector.EMPTY
        : sourceEntries.encodeFloor(
            FloorKind.PASSED_BOUND,
            boundMs + 1,
            getStartTimeMs(),
            time.stampMs() + boundMs - minSourceStampMs);
  }

  private List<VersionVector> encodeOriginalBounds(WriterCoverage restored, KeyState state) {
    List<VersionVector> entries = new ArrayList<>();
    if (wholeBackup.vector().findCoverage(restored.actor()) instanceof WriterCoverage writer) {
      for (Marker marker : writer.markers) {
        int index = restored.findIndex(marker.dot());
        if (index >= 0
            && marker.boundMs() != Bounds.PERMANENT
            && marker.timestampMs() < marker.boundMs()
            && !originalBoundsMs.containsKey(marker)
            && !mayHaveLostBoundDot(marker)) {
          Version version = state.findVersion(marker.dot());
          long boundMs =
              Math.max(
                  restored.markers.get(index).boundMs(), version == null ? 0 : version.horizonMs());
          entries.add(SourceEntries.encodeOriginalBound(marker, boundMs));
        }
      }
    }
    return entries;
  }

  /** Collection can keep a restored, ended version and its shifted marker without the bound dot. */
  private boolean mayHaveLostBoundDot(Marker marker) {
    Version version = findBackupVersion(marker);
    return version != null
        && version.timestampMs() != marker.timestampMs()
        && !version.isLive(source.startedAtMs());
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
    return sourceEntries.encodeImport(
        vector, versions, backupProvenance::getFloorTimeMs, timeMs, sourceImport);
  }

  /** The host that took the backup may have had a wrong clock. */
  private long getStartTimeMs() {
    return Math.max(0, Math.min(source.startedAtMs(), time.wallMs()));
  }

  /** Returns a wall time at which the source had the backup's floors. */
  private long getLatestWallTimeMs() {
    return wholeBackup.versions().stream()
        .mapToLong(Version::writtenAtMs)
        .reduce(getStartTimeMs(), Math::max);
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
    for (Version version : wholeBackup.versions()) {
      passedMs = Math.max(passedMs, Math.min(version.horizonMs(), version.timestampMs()));
    }
    FloorEntry recorded = sourceEntries.decodeFloor(current.vector(), FloorKind.PASSED_BOUND);
    return source.startedAtMs() < recorded.wallMs()
        ? Math.max(passedMs, recorded.floorMs())
        : passedMs;
  }

  private boolean hasRestartBelow(Version replaced) {
    Dot dot = replaced.dot();
    return dot.actor().isWriter()
        && current.versions().stream()
            .filter(version -> version.dot().actor().equals(dot.actor()))
            .filter(version -> version.writtenAtMs() > replaced.writtenAtMs())
            .filter(version -> !isReplacedInSource(version))
            .map(Version::dot)
            .anyMatch(held -> held.comparePosition(dot) < 0);
  }

  /** Applies the floors and the passed markers, which do not enter, to what they had replaced. */
  private boolean isReplacedInSource(Version currentVersion) {
    Dot dot = currentVersion.dot();
    if (backup.findVersion(dot) != null) {
      return false;
    }
    if (backupProvenance.hasReplaced(currentVersion, currentProvenance, this::mayBeLostInSource)) {
      return true;
    }
    if (!dot.actor().isWriter()) {
      return false;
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
    boolean hasRaisedHorizon = currentVersion.horizonMs() > currentVersion.timestampMs();
    return vector.findCoveringDot(dot, currentVersion.horizonMs() - shiftMs) != null
        || (hasRaisedHorizon && hasSuccessor(vector, currentVersion, currentProvenance))
        || (isFromSource && wasReplacedSinceImport(dot));
  }

  /** Needs no estimate of the source's clock, which a backup of release 0.2.0 does not record. */
  private boolean wasReplacedSinceImport(Dot dot) {
    return sourceImport.contains(dot)
        && source.startedAtMs() > sourceImport.timeMs()
        && !wholeBackup.hasVersion(dot)
        && wholeBackup.vector().hasEntry(Version.ofTombstone(dot, 0));
  }

  /**
   * A cluster whose disks were all rolled back has the source's id, but later writes of its own.
   */
  private boolean isFromSource(Version currentVersion) {
    return isSameCluster
        ? currentVersion.writtenAtMs() <= source.startedAtMs()
        : originEntries.hasOriginDot(current.vector(), currentVersion.dot());
  }

  /** Keeps the floors if they cover only what they had replaced, and records those of an import. */
  private VersionVector convertFloors(VersionVector vector) {
    Floors floors = vector.floors;
    boolean areValid =
        isSameCluster
            && Math.max(floors.getLocalFloor().generatedMs(), floors.getLocalFloor().writerMs())
                <= time.horizonMs()
            && current.versions().stream()
                .filter(floors::covers)
                .allMatch(this::isReplacedInSource);
    VersionVector converted = areValid ? vector : new VersionVector(vector.coverages, Floors.NONE);
    return areValid && !isImport
        ? converted
        : converted.merge(sourceEntries.encodeFloors(floors, getLatestWallTimeMs()));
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
    if (current.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer
        && !hasSuccessor(current.vector(), version, backupProvenance)) {
      for (Marker marker : writer.markers) {
        if (isRestartBelow(marker, version)) {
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

  /**
   * Returns whether an earlier restore brought {@code currentMarker} from a cluster that had
   * forgotten it when it accepted {@code version}. A restore may have changed that horizon.
   */
  private boolean isRestartBelow(Marker currentMarker, Version version) {
    Dot dot = currentMarker.dot();
    Version held = current.findVersion(dot);
    return dot.comparePosition(version.dot()) > 0
        && currentMarker.boundMs() != Bounds.PERMANENT
        && currentMarker.timestampMs()
            < (backupProvenance.hasImported(version.dot())
                ? backupProvenance.getFloorTimeMs(version)
                : version.horizonMs())
        && isFirstImport(version)
        // Collection can keep a passed marker for its version, without the origin dot.
        && (currentMarker.boundMs() < time.horizonMs()
            || (!currentProvenance.hasLaterImport(version, backupProvenance)
                && (currentProvenance.wasSuppliedBefore(
                        dot, version, backupProvenance, source.clusterId())
                    || (held != null
                        && computeBoundWallTimeMs(currentMarker, held) < version.writtenAtMs()))))
        && (held == null || !held.isLive(version.writtenAtMs()));
  }

  /** Returns at most the wall time at which the cluster that accepted {@code held} forgot it. */
  private long computeBoundWallTimeMs(Marker currentMarker, Version held) {
    Coverage writer = Objects.requireNonNull(current.vector().findCoverage(held.dot().actor()));
    long boundMs =
        SourceEntries.decodeOriginalBounds(VersionVector.of(writer))
            .getOrDefault(currentMarker, currentMarker.boundMs());
    return held.writtenAtMs() + (boundMs - currentMarker.timestampMs());
  }

  /** Compares the timestamps of markers, since a restore may have raised the version's horizon. */
  private static boolean hasSuccessor(VersionVector vector, Version version, KeyProvenance holder) {
    long timestampMs = holder.getFloorTimeMs(version);
    return vector.findCoverage(version.dot().actor()) instanceof WriterCoverage writer
        && writer.markers.stream()
            .filter(it -> it.dot().comparePosition(version.dot()) > 0)
            .anyMatch(it -> it.timestampMs() >= timestampMs);
  }

  private long computeGeneratedHorizonMs(Version version) {
    Version held = current.findVersion(version.dot());
    if (held != null) {
      return held.horizonMs();
    }
    return isImport && !isSourceUnknown() ? time.horizonMs() : version.horizonMs();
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
    var vector =
        new VersionVector(
            coverages,
            new Floors(
                floors.getLocalFloor().generatedMs(),
                floors.getLocalFloor().writerMs(),
                shiftBound(floors.getLocalFloor().boundMs())));
    // An expired version's marker is shifted less, so a higher sequence can outlast it.
    return new KeyState(vector, state.versions()).retainVersions(vector::hasEntry);
  }

  private Coverage shiftCoverage(Coverage coverage) {
    if (coverage instanceof RangeCoverage ranges) {
      return new RangeCoverage(
          ranges.actor(), ranges.limits(), ranges.latestTimeMs(), shiftBound(ranges.boundMs()));
    }
    return WriterCoverage.of(
        ((WriterCoverage) coverage)
            .markers.stream()
                .map(marker -> new Marker(marker.dot(), marker.timestampMs(), shiftBound(marker)))
                .toList());
  }

  /** A source that has restored a marker in its own future has not moved its bound back. */
  private long shiftBound(Marker marker) {
    Version version = findBackupVersion(marker);
    boolean hasEnded =
        marker.boundMs() != Bounds.PERMANENT
            && marker.timestampMs() < SourceEntries.ABOVE_ALL_FLOORS_MS
            && (version == null || version.expiresAtMs() <= source.startedAtMs());
    long leadMs = hasEnded ? Math.max(0, marker.timestampMs() - sourceStampMs) : 0;
    return shiftBound(marker.boundMs()) - Math.min(leadMs, shiftMs);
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
