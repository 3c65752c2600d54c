package dev.weir.core.request.restore;

import dev.weir.core.migration.LegacyProofs;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.CoverBounds;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.MarkerExpiry;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Translates a key state of {@code source} into one that the cluster {@code clusterId} merges like
 * any other. It needs no state of that cluster, so imports commute and can be repeated.
 *
 * <p>Invariant: dots, horizons, bounds and floors stay on the stamp clock of their {@link
 * ClusterOrigin}. Only the times of repair and collection are set on this cluster's stamp clock.
 */
public record StateImport(BackupSource source, long clusterId, WriteTime time, long graceMs) {
  public KeyState importState(KeyState state) {
    long shiftMs = time.stampMs() - estimateSourceStampMs(state);
    KeyState limited = limitWriters(state, getCopyStampMs());
    if (source.stampOffsetMs() != BackupSource.NO_OFFSET) {
      limited = CoverBounds.addCopyTimes(limited, getCopyStampMs(), source.stampOffsetMs());
    }
    KeyState renamed = OriginMapper.mapOrigins(limited, this::renameOrigin);
    Map<Actor, Long> valueBoundsMs = new HashMap<>();
    for (Version version : renamed.versions()) {
      valueBoundsMs.merge(version.dot().actor(), computeValueBoundMs(version), Math::max);
    }
    long copiedAtMs = getCopyTimeMs(state);
    List<Coverage> coverages =
        renamed.vector().getCoverages().stream()
            .map(it -> localizeCoverage(it, renamed, valueBoundsMs, shiftMs, copiedAtMs))
            .toList();
    List<PrunedVersionBound> floors =
        renamed.vector().getFloors().entries().stream()
            .map(it -> it.origin().isForeign() ? localizeFloor(it, renamed, shiftMs) : it)
            .toList();
    return new KeyState(
            new VersionVector(coverages, new PrunedVersionBounds(floors)), renamed.versions())
        .mapVersions(it -> it.withStamp(time.stampMs(), it.horizonMs()));
  }

  /** As {@link CoverBounds#limitWriters}, for a state of a backup. */
  public static KeyState limitWriters(KeyState state, long copyStampMs) {
    return CoverBounds.limitWriters(state, it -> !LegacyProofs.isLegacyEntry(it), copyStampMs);
  }

  /** Both terms are the source's, so this cluster's wall clock has no effect. */
  private long getCopyStampMs() {
    return source.stampOffsetMs() == BackupSource.NO_OFFSET
        ? Bounds.NONE
        : source.startedAtMs() + source.stampOffsetMs();
  }

  /** The host that took the backup may have had a fast clock. */
  long getStartTimeMs() {
    return Math.min(source.startedAtMs(), time.wallMs());
  }

  /** Returns a wall time at which the source had {@code state}. */
  long getCopyTimeMs(KeyState state) {
    return state.versions().stream()
        .mapToLong(Version::writtenAtMs)
        .reduce(getStartTimeMs(), Math::max);
  }

  private ClusterOrigin renameOrigin(ClusterOrigin origin) {
    long id = origin.resolveClusterId(source.clusterId());
    if (source.hasNewOrigin()) {
      return origin.withClusterId(ClusterOrigin.deriveClusterId(id, source.startedAtMs()));
    }
    return origin.withClusterId(id == clusterId ? ClusterOrigin.THIS_CLUSTER : id);
  }

  /** An estimate that is too low only delays collection. */
  private long estimateSourceStampMs(KeyState state) {
    boolean hasOffset = source.stampOffsetMs() != BackupSource.NO_OFFSET;
    long stampMs = hasOffset ? getStartTimeMs() + source.stampOffsetMs() : 0;
    for (Version version : state.versions()) {
      stampMs = Math.max(stampMs, version.timestampMs());
    }
    return stampMs > 0
        ? stampMs
        : state.vector().getCoverages().stream()
            .mapToLong(Coverage::getLatestTimeMs)
            .filter(timeMs -> timeMs > 0 && timeMs < getStartTimeMs())
            .max()
            .orElse(getStartTimeMs());
  }

  private Coverage localizeCoverage(
      Coverage coverage,
      KeyState state,
      Map<Actor, Long> valueBoundsMs,
      long shiftMs,
      long copiedAtMs) {
    if (!coverage.actor().origin().isForeign()) {
      return coverage;
    }
    if (coverage instanceof RangeCoverage ranges) {
      return ranges.withImportTimes(
          Math.max(
              shiftBound(ranges.localBoundMs(), shiftMs),
              valueBoundsMs.getOrDefault(ranges.actor(), Bounds.NONE)),
          ranges.copiedAtMs() == 0 ? copiedAtMs : ranges.copiedAtMs());
    }
    List<WriterEntry> markers = dateMarkers((WriterCoverage) coverage, state);
    return WriterCoverage.of(
        markers.stream().map(it -> localizeMarker(it, state, shiftMs)).toList());
  }

  /** The bound of a marker of release 0.3.0 is no wall time if the source's stamp clock leads. */
  private List<WriterEntry> dateMarkers(WriterCoverage writer, KeyState state) {
    long leadMs = source.stampOffsetMs();
    ClusterOrigin origin = writer.actor().origin();
    if (leadMs == BackupSource.NO_OFFSET
        || leadMs <= Version.MAX_CLOCK_SKEW_MS
        || origin.clusterId() != renameOrigin(ClusterOrigin.LOCAL).clusterId()
        || origin.isFormat1()
        || LegacyProofs.isLegacyEntry(writer)) {
      return writer.getEntries();
    }
    var expiry = new MarkerExpiry(state);
    return writer.getEntries().stream().map(it -> expiry.dateMarker(it, leadMs)).toList();
  }

  private WriterEntry localizeMarker(WriterEntry marker, KeyState state, long shiftMs) {
    long boundMs = shiftBound(marker.localBoundMs(), shiftMs);
    Version version = state.findVersion(marker.dot());
    if (version == null || version.expiresAtMs() == Version.NEVER_EXPIRES) {
      return marker.withLocalBound(boundMs);
    }
    return marker
        .withLocalBound(Math.max(boundMs, computeValueBoundMs(version)))
        .withExpiryTime(Math.max(marker.expiresAtMs(), version.expiresAtMs()));
  }

  private PrunedVersionBound localizeFloor(PrunedVersionBound floor, KeyState state, long shiftMs) {
    return new PrunedVersionBound(
        floor.origin(),
        floor.generatedMs(),
        floor.writerMs(),
        floor.boundMs(),
        shiftBound(floor.localBoundMs(), shiftMs),
        floor.wallMs() == 0 ? computeFloorTimeMs(floor, state) : floor.wallMs());
  }

  /**
   * Returns a time at which the source had {@code floor}. It is compared with the source's write
   * times, so this cluster's clock may limit it only down to a source's write above the floor.
   */
  private long computeFloorTimeMs(PrunedVersionBound floor, KeyState state) {
    return state.versions().stream()
        .filter(it -> it.dot().actor().origin().clusterId() == floor.origin().clusterId())
        .filter(it -> it.horizonMs() >= Math.max(floor.generatedMs(), floor.writerMs()))
        .mapToLong(it -> Math.max(it.writtenAtMs(), getStartTimeMs()))
        .max()
        .orElseGet(() -> Math.max(source.startedAtMs(), getCopyTimeMs(state)));
  }

  /** A value is kept for a whole TTL, because only wall clocks say how much of it has passed. */
  private long computeValueBoundMs(Version version) {
    return version.kind() == Version.Kind.VALUE
        ? Bounds.computeBoundMs(version, time.stampMs(), graceMs)
        : Bounds.NONE;
  }

  /** An entry lasts here for as long as it had left in the source when the backup started. */
  private long shiftBound(long sourceBoundMs, long shiftMs) {
    return sourceBoundMs >= Bounds.PERMANENT - Math.max(0, shiftMs)
        ? Bounds.PERMANENT
        : Math.max(time.stampMs(), sourceBoundMs + shiftMs);
  }
}
