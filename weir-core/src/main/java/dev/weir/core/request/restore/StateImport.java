package dev.weir.core.request.restore;

import dev.weir.core.migration.LegacyImports;
import dev.weir.core.migration.LegacyProofs;
import dev.weir.core.request.restore.BackupSource.Flag;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a key state of {@code source} for the join in the cluster {@code clusterId}, whose stamp
 * clock has adopted the source's.
 *
 * <p>Invariant: no time that decides a join changes. A writer is the same actor in every cluster. A
 * generated actor gets the origin of its cluster, because a floor covers it by time alone. What is
 * new to the replica gets its present arrival stamp and a local bound, for repair and collection.
 *
 * @param uncountedMs the outages under earlier releases by which this cluster's stamp clock is
 *     behind wall time. They are the exception: see {@link LegacyImports#lowerWriteStamp}.
 */
public record StateImport(
    BackupSource source, long clusterId, WriteTime time, long graceMs, long uncountedMs) {

  public StateImport(BackupSource source, long clusterId, WriteTime time, long graceMs) {
    this(source, clusterId, time, graceMs, /* uncountedMs= */ 0);
  }

  /** Returns {@code backup} with the origins by which this cluster names its actors. */
  KeyState assignOrigins(KeyState backup, KeyState current) {
    boolean writersNeedOrigins =
        source.hasFlag(Flag.FORMAT_1_BACKUP)
            || LegacyProofs.hasLegacyRecord(backup)
            || LegacyProofs.hasLegacyRecord(current);
    if (!writersNeedOrigins) {
      KeyState renamed =
          OriginMapper.mapOrigins(backup, this::renameOrigin, this::renameWriterOrigin);
      if (LegacyImports.showsSameWrites(backup, renamed)) {
        return LegacyImports.omitRestoredVersions(renamed, current, toLocalId(source.clusterId()));
      }
    }
    return OriginMapper.mapOrigins(backup, this::renameOrigin);
  }

  private ClusterOrigin renameOrigin(ClusterOrigin origin) {
    long id = origin.resolveClusterId(source.clusterId());
    return origin.withClusterId(
        source.hasFlag(Flag.NEW_ORIGIN)
            ? ClusterOrigin.deriveClusterId(id, source.startedAtMs())
            : toLocalId(id));
  }

  /** Only a writer that an earlier release has restored names a cluster. */
  private ClusterOrigin renameWriterOrigin(ClusterOrigin origin) {
    return origin.isFormat1()
        ? renameOrigin(origin)
        : origin.withClusterId(toLocalId(origin.clusterId()));
  }

  private long toLocalId(long id) {
    return id == clusterId ? ClusterOrigin.THIS_CLUSTER : id;
  }

  /**
   * Sets the arrival stamps and local bounds of {@code imported}. What {@code current} has already
   * keeps its own, so a repeated restore, or a link in the opposite direction, changes nothing.
   */
  KeyState setLocalTimes(KeyState imported, KeyState current) {
    long sourceStampMs = source.getMinStampMs(imported, time.wallMs());
    long elapsedMs =
        Math.max(
            0, time.stampMs() - (sourceStampMs > 0 ? sourceStampMs : estimateStampMs(imported)));
    KeyState arrived = imported.mapVersions(it -> setArrival(it, current.findVersion(it.dot())));
    List<Coverage> coverages = new ArrayList<>(imported.vector().getCoverages());
    coverages.replaceAll(
        coverage ->
            coverage instanceof WriterCoverage writer
                ? WriterCoverage.of(
                    writer.getEntries().stream()
                        .map(it -> setLocalBound(it, arrived, current, elapsedMs))
                        .toList())
                : setLocalBound((RangeCoverage) coverage, arrived, current, elapsedMs));
    List<PrunedVersionBound> floors =
        imported.vector().getFloors().entries().stream()
            .map(it -> it.origin().isForeign() ? setLocalBound(it, imported, elapsedMs) : it)
            .toList();
    return new KeyState(
        new VersionVector(coverages, new PrunedVersionBounds(floors)), arrived.versions());
  }

  /** For a key without a version or a stamp offset. Too low a result only delays collection. */
  private long estimateStampMs(KeyState state) {
    return state.vector().getCoverages().stream()
        .mapToLong(Coverage::getLatestTimeMs)
        .filter(timeMs -> timeMs > 0 && timeMs < getStartTimeMs())
        .max()
        .orElse(getStartTimeMs());
  }

  private Version setArrival(Version version, @Nullable Version held) {
    Version copy =
        LegacyImports.lowerWriteStamp(
            version.hasReachedTtl() ? version.toExpired() : version, held, uncountedMs);
    return held != null
            && held.withArrival(0).getLifetime().compareTo(copy.withArrival(0).getLifetime()) >= 0
        ? copy.withLifetime(held.getLifetime())
        : copy.withArrival(time.stampMs()).withTimelineTag(0);
  }

  private WriterEntry setLocalBound(
      WriterEntry entry, KeyState imported, KeyState current, long elapsedMs) {
    Version version = imported.findVersion(entry.dot());
    WriterEntry known = current.vector().findEntry(entry.dot());
    long valueBoundMs = version == null ? Bounds.NONE : computeValueBoundMs(version, current);
    long boundMs =
        known != null && known.boundMs() >= entry.boundMs()
            ? known.localBoundMs()
            : postponeBound(entry.localBoundMs(), elapsedMs);
    return entry.withLocalBound(Math.max(boundMs, valueBoundMs));
  }

  private RangeCoverage setLocalBound(
      RangeCoverage ranges, KeyState imported, KeyState current, long elapsedMs) {
    long valueBoundMs =
        imported.versions().stream()
            .filter(it -> it.dot().actor().equals(ranges.actor()))
            .mapToLong(it -> computeValueBoundMs(it, current))
            .reduce(Bounds.NONE, Math::max);
    if (current.vector().findCoverage(ranges.actor()) instanceof RangeCoverage known) {
      RangeCoverage repeated = ranges.withImportTimes(known.localBoundMs(), known.copiedAtMs());
      if (valueBoundMs == Bounds.NONE && known.merge(repeated).equals(known)) {
        return repeated;
      }
    }
    boolean needsCopyTime = ranges.actor().origin().isForeign() && ranges.copiedAtMs() == 0;
    return ranges.withImportTimes(
        Math.max(postponeBound(ranges.localBoundMs(), elapsedMs), valueBoundMs),
        needsCopyTime ? getCopyTimeMs(imported) : ranges.copiedAtMs());
  }

  private PrunedVersionBound setLocalBound(
      PrunedVersionBound floor, KeyState state, long elapsedMs) {
    return new PrunedVersionBound(
        floor.origin(),
        floor.generatedMs(),
        floor.writerMs(),
        floor.boundMs(),
        postponeBound(floor.localBoundMs(), elapsedMs),
        floor.wallMs() == 0
            ? Math.max(source.startedAtMs(), getCopyTimeMs(state))
            : floor.wallMs());
  }

  /** A new value is kept for a whole period, because only a measured age may free it. */
  private long computeValueBoundMs(Version version, KeyState current) {
    Version held = current.findVersion(version.dot());
    boolean isNew =
        held == null
            ? !current.vector().covers(version)
            : !held.getLifetime().equals(version.getLifetime());
    return isNew && version.kind() == Version.Kind.VALUE
        ? Bounds.computeBoundMs(version, time.stampMs(), graceMs)
        : Bounds.NONE;
  }

  /**
   * An entry lasts here for as long as it had left in the source. A whole period would let two
   * opposite links renew it in each other's cluster for ever.
   */
  private static long postponeBound(long boundMs, long elapsedMs) {
    return boundMs >= Bounds.PERMANENT - elapsedMs ? Bounds.PERMANENT : boundMs + elapsedMs;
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
}
