package dev.weir.core.request.restore;

import dev.weir.core.migration.Format1Backups;
import dev.weir.core.migration.LegacyProofs;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.CoverBounds;
import dev.weir.core.version.CoverExtensions;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.MarkerExpiry;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives the delta that a replica stores for one key of a backup: its {@link StateImport}, with
 * the records of earlier releases decoded.
 *
 * <p>Invariant: no decision depends on which values are loaded, so a key that is restored in parts
 * gets the same result.
 *
 * @param losses those of the key's partition in this cluster
 */
public record RestoreRule(StateImport stateImport, PinnedLosses losses) {
  /** Differs from the salt of a fork, which is 1, and from the start time of any backup. */
  private static final long SAVED_ORIGIN_SALT = 2;

  /**
   * Returns what the replica merges into {@code current}, which need not be up to date.
   *
   * @param backup a key's whole state. A large key is restored with some of its values loaded at a
   *     time, and last with none that has bytes.
   */
  public KeyState createDelta(KeyState backup, KeyState current) {
    KeyState imported = reuseLocalBounds(importBackup(backup, current), current);
    KeyState delta = selectPart(imported, backup).merge(dateOwnMarkers(imported, current));
    return addDerivedTombstones(delta, current);
  }

  /**
   * Returns this cluster's markers of release 0.3.0 for the imported writers, with an expiry time.
   * Their bounds are no wall times if its stamp clock leads, and would hide an imported restart.
   */
  private KeyState dateOwnMarkers(KeyState imported, KeyState current) {
    long leadMs = stateImport.time().stampMs() - stateImport.time().wallMs();
    KeyState dated = KeyState.EMPTY;
    if (leadMs <= Version.MAX_CLOCK_SKEW_MS) {
      return dated;
    }
    var expiry = new MarkerExpiry(current);
    for (Version version : imported.versions()) {
      Actor actor = version.dot().actor();
      if (actor.origin().isForeign()
          && current.vector().findCoverage(actor.withOrigin(ClusterOrigin.LOCAL))
              instanceof WriterCoverage writer
          && !LegacyProofs.isLegacyEntry(writer)) {
        for (WriterEntry marker : writer.getEntries()) {
          WriterEntry datedMarker = expiry.dateMarker(marker, leadMs);
          if (!datedMarker.equals(marker) && !current.hasVersion(marker.dot())) {
            dated =
                dated.merge(
                    new KeyState(VersionVector.of(WriterCoverage.of(datedMarker)), List.of()));
          }
        }
      }
    }
    return dated;
  }

  /**
   * Counts the live values of either state that a floor of the other covers. They were replaced,
   * unless their cluster lost them without detecting it (journal/bugs/BK-13.md). The parts of a key
   * count each value once.
   */
  public int countPresumedReplacedValues(KeyState backup, KeyState current) {
    PrunedVersionBounds floors = current.vector().getFloors();
    if (floors.isEmpty() && backup.vector().getFloors().isEmpty()) {
      return 0;
    }
    long nowMs = stateImport.time().wallMs();
    KeyState imported = importBackup(backup, current);
    KeyState skipped = imported.retainVersions(it -> it.value() != null && floors.covers(it));
    KeyState removed =
        current.retainVersions(selectPart(imported, backup).vector().getFloors()::covers);
    return skipped.countLiveVersions(nowMs) + removed.countLiveVersions(nowMs);
  }

  /** Returns false if {@link #listPresumedReplacedValues} is empty for every current state. */
  public static boolean canPresumeReplacement(KeyState backup) {
    return !backup.vector().getFloors().isEmpty()
        || backup.vector().getCoverages().stream().anyMatch(LegacyProofs::isLegacyEntry);
  }

  /**
   * Lists the values of {@code current} that a restore removes although no marker or range of
   * {@code backup} covers them. The backup's cluster may have lost them, so this copy can be the
   * last.
   */
  public List<Version> listPresumedReplacedValues(KeyState backup, KeyState current) {
    VersionVector exact =
        new VersionVector(
            importRecordedState(backup, current).vector().getCoverages(), PrunedVersionBounds.NONE);
    KeyState merged = current.merge(importBackup(backup, current));
    return current.versions().stream()
        .filter(it -> it.kind() == Version.Kind.VALUE)
        .filter(it -> !merged.hasVersion(it.dot()) && !exact.covers(it))
        .toList();
  }

  /** Moves {@code values} of the cluster {@code holderId} to origins that have no floor. */
  public static KeyState exemptFromFloors(KeyState values, long holderId) {
    return OriginMapper.mapOrigins(
        values,
        it ->
            it.withClusterId(
                ClusterOrigin.deriveClusterId(it.resolveClusterId(holderId), SAVED_ORIGIN_SALT)));
  }

  private KeyState importBackup(KeyState backup, KeyState current) {
    BackupSource source = stateImport.source();
    KeyState imported = importRecordedState(backup, current);
    return source.hasNewOrigin()
        ? imported
        : new LegacyProofs(
                stateImport.clusterId(),
                losses,
                source.clusterId(),
                stateImport.getCopyTimeMs(backup))
            .removeReplacedVersions(imported, current);
  }

  /** Leaves out the replacements that {@link LegacyProofs} infers. */
  private KeyState importRecordedState(KeyState backup, KeyState current) {
    BackupSource source = stateImport.source();
    KeyState decoded =
        source.isFormat1()
            ? Format1Backups.assignOrigins(backup, source.startedAtMs())
            : PinnedLosses.decodeEntry(backup);
    KeyState imported = stateImport.importState(decoded);
    if (source.hasNewOrigin()) {
      return imported;
    }
    boolean hasOwnStamp =
        source.clusterId() == stateImport.clusterId()
            && source.stampOffsetMs() != BackupSource.NO_OFFSET;
    long heldAtMs = hasOwnStamp ? stateImport.getStartTimeMs() + source.stampOffsetMs() : 0;
    imported = losses.exemptLostVersions(imported, stateImport.clusterId(), heldAtMs);
    imported = new RollbackRule(stateImport, current).separateHistories(imported);
    imported = new CoverExtensions(current, source.startedAtMs()).adjustImport(imported);
    return CoverBounds.removeDeletedRetries(imported, current);
  }

  /** A repeated restore prolongs no range, and so writes nothing. */
  private static KeyState reuseLocalBounds(KeyState imported, KeyState current) {
    List<Coverage> coverages = new ArrayList<>(imported.vector().getCoverages());
    coverages.replaceAll(
        coverage -> {
          if (coverage instanceof RangeCoverage ranges
              && ranges.actor().origin().isForeign()
              && current.vector().findCoverage(ranges.actor()) instanceof RangeCoverage known) {
            RangeCoverage repeated =
                ranges.withImportTimes(known.localBoundMs(), known.copiedAtMs());
            return known.merge(repeated).equals(known) ? repeated : ranges;
          }
          return coverage;
        });
    return new KeyState(
        new VersionVector(coverages, imported.vector().getFloors()), imported.versions());
  }

  /** A restore that is interrupted removes no value without its successor. */
  private static KeyState selectPart(KeyState delta, KeyState backup) {
    if (backup.isLoaded()) {
      return delta;
    }
    if (backup.getValueBytes(it -> it.value() != null) == 0) {
      return StateParts.omitValues(delta);
    }
    // A writer floor drops the markers above a restarted sequence.
    List<PrunedVersionBound> writerFloors =
        delta.vector().getFloors().entries().stream()
            .map(it -> it.withLimits(0, it.writerMs()))
            .toList();
    return StateParts.isolateVersions(
            delta, delta.versions().stream().filter(it -> it.value() != null).toList())
        .applyFloors(new PrunedVersionBounds(writerFloors));
  }

  private KeyState addDerivedTombstones(KeyState delta, KeyState current) {
    KeyState merged = WriteRule.mergeUnchecked(current, delta);
    return addRepairTombstone(delta, current, merged);
  }

  /** Repair finds a change only through a version above the watermark. */
  private KeyState addRepairTombstone(KeyState delta, KeyState current, KeyState merged) {
    WriteTime time = stateImport.time();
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
}
