package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Derives the delta that merges one state of a backup into a replica's current state.
 *
 * <p>Invariant: a restored write replaces, and is replaced by, the same writes as in its source.
 * Dots, the times that floors compare and the order of horizons and bounds therefore stay. Only
 * timestamps become the present, so that repair spreads the versions like new writes.
 */
public final class RestoredState {
  /** A multiple of this is the same in most repetitions, and absorbs the skew of two clusters. */
  private static final long SHIFT_STEP_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  private final KeyState wholeBackup;

  /** Without what a known floor covers. */
  private final KeyState backup;

  private final KeyState current;
  private final BackupSource source;
  private final SourceEntries sourceEntries;

  /** What the source has recorded of this cluster's backups. */
  private final SourceEntries ownEntries;

  private final boolean isSameCluster;
  private final WriteTime time;

  /** The highest floors of this backup and of those restored before it. */
  private final Floors sourceFloors;

  /** The source's stamp clock minus wall time. */
  private final long sourceOffsetMs;

  /** Converts the source's bounds and writers' horizons to this cluster's stamp clock. */
  private final long shiftMs;

  private RestoredState(
      KeyState backup, KeyState current, BackupSource source, long clusterId, WriteTime time) {
    this.wholeBackup = backup;
    this.current = current;
    this.source = source;
    this.sourceEntries = new SourceEntries(source.clusterId());
    this.ownEntries = new SourceEntries(clusterId);
    this.isSameCluster = source.clusterId() == clusterId;
    this.time = time;
    this.sourceFloors = backup.vector().floors.merge(sourceEntries.decodeFloors(current.vector()));
    KeyState floored =
        restampUnseenWriters(backup.applyFloors(sourceFloors))
            .applyFloors(sourceFloors.merge(current.vector().floors));
    this.backup =
        new KeyState(
            new VersionVector(floored.vector().coverages, backup.vector().floors),
            floored.versions());
    this.sourceOffsetMs = computeSourceOffsetMs();
    this.shiftMs = isSameCluster ? 0 : computeShiftMs();
  }

  /** Returns what a replica of the cluster {@code clusterId} merges into {@code current}. */
  public static KeyState createDelta(
      KeyState backup, KeyState current, BackupSource source, long clusterId, WriteTime time) {
    KeyState remembered =
        source.isFormat1() && source.clusterId() == clusterId
            ? omitRestartedWriters(backup, current)
            : backup;
    return new RestoredState(remembered, current, source, clusterId, time).createDelta();
  }

  /**
   * Format 1 forgot a deleted value before its bound. A later, lower sequence shows that it did.
   */
  private static KeyState omitRestartedWriters(KeyState backup, KeyState current) {
    List<Coverage> coverages = new ArrayList<>(backup.vector().coverages);
    for (Version version : current.versions()) {
      if (backup.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer
          && writer.markers.get(0).dot().comparePosition(version.dot()) > 0
          && writer.getLatestTimeMs() < version.writtenAtMs()) {
        coverages.remove(writer);
      }
    }
    var vector = new VersionVector(coverages, Floors.NONE);
    return new KeyState(vector, backup.versions()).retainVersions(vector::hasEntry);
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
          && version.writtenAtMs() > sourceEntries.getImportTimeMs(current.vector())
          && !ownEntries.hasOriginDot(state.vector(), dot)) {
        coverages.set(
            index,
            WriterCoverage.of(
                writer.markers.stream()
                    .map(it -> new Marker(it.dot(), time.stampMs(), it.boundMs()))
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
    if (!isSameCluster && !vector.isEmpty()) {
      vector =
          vector.merge(
              sourceEntries.encodeImport(vector, restored.versions(), source.startedAtMs()));
    }
    for (Version version : restored.versions()) {
      Dot dot = version.dot();
      vector = vector.merge(VersionVector.of(copyEntry(restored, dot, dot, version.horizonMs())));
      if (!isSameCluster) {
        Dot originDot = sourceEntries.deriveOriginDot(dot);
        vector = vector.merge(VersionVector.of(copyEntry(restored, dot, originDot, 0)));
      }
    }
    for (Version version : current.versions()) {
      if (isReplacedInSource(version)) {
        vector =
            vector.merge(VersionVector.of(copyEntry(current, version.dot(), version.dot(), 0)));
      }
    }
    // A replica that missed the later backup stores these versions, and must learn of their end.
    for (Version version : wholeBackup.versions()) {
      Dot dot = version.dot();
      if (sourceFloors.covers(copyEntry(wholeBackup, dot, dot, 0)) && !hasRestartBelow(dot)) {
        vector = vector.merge(VersionVector.of(shiftCoverage(copyEntry(wholeBackup, dot, dot, 0))));
      }
    }
    return addRepairTombstone(
        new KeyState(vector, restored.versions()).retainVersions(vector::hasEntry));
  }

  /**
   * A version that an earlier restore has stamped overstates the offset, so it is limited to where
   * every bound still outlasts its value.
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
    return offsetMs;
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
    for (Version version : current.versions()) {
      if (backup.findVersion(version.dot()) == null
          && backup.vector().findCoveringDot(version.dot(), 0) != null) {
        passedMs = Math.max(passedMs, computeSourceTimeMs(version));
      }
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

  /** Returns when {@code currentVersion} was written, on the source's clock. */
  private long computeSourceTimeMs(Version currentVersion) {
    return Math.max(
        currentVersion.horizonMs() - shiftMs, currentVersion.writtenAtMs() + sourceOffsetMs);
  }

  /** Applies the floors and the passed markers, which do not enter, to what they had replaced. */
  private boolean isReplacedInSource(Version currentVersion) {
    Dot dot = currentVersion.dot();
    if (backup.findVersion(dot) != null) {
      return false;
    }
    boolean isFromSource = isFromSource(currentVersion);
    VersionVector vector =
        (isFromSource && !isSameCluster && wholeBackup.findVersion(dot) == null
                ? wholeBackup.applyFloors(sourceFloors)
                : backup)
            .vector();
    return vector.findCoveringDot(dot, computeSourceTimeMs(currentVersion)) != null
        || (isFromSource && sourceFloors.covers(copyEntry(current, dot, dot, 0)))
        || (ownEntries.hasImported(wholeBackup.vector(), dot)
            && sourceFloors.covers(currentVersion));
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
    return areValid || floors.isEmpty()
        ? vector
        : new VersionVector(vector.coverages, Floors.NONE)
            .merge(sourceEntries.encodeFloors(floors));
  }

  private Version restampVersion(Version version) {
    Dot dot = version.dot();
    if (!dot.actor().isWriter()) {
      return version.withStamp(time.stampMs(), version.horizonMs());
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
            && (marker.timestampMs() > time.stampMs()
                || sourceEntries.hasOriginDot(current.vector(), marker.dot()))) {
          horizonMs = Math.max(horizonMs, marker.boundMs() + 1);
        }
      }
    }
    return version.withStamp(time.stampMs(), horizonMs);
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
                            marker.dot(), marker.timestampMs(), shiftBound(marker.boundMs())))
                .toList());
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
