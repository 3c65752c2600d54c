package dev.weir.core.request.restore;

import dev.weir.core.migration.Format1Backups;
import dev.weir.core.migration.LegacyImports;
import dev.weir.core.migration.LegacyProofs;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.request.restore.BackupSource.Flag;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.OriginMapper;
import dev.weir.core.version.PrunedVersionBound;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.core.version.WriterCoverage;
import java.util.List;
import java.util.Objects;

/**
 * Derives the delta that a replica joins for one key of a backup, and finds the values that this
 * join removes although their replacement may not have seen them.
 *
 * <p>Invariant: no decision depends on which values are loaded, so a key that is restored in parts
 * gets the same result.
 *
 * @param losses those of the key's partition in this cluster
 */
public record RestoreRule(StateImport stateImport, PinnedLosses losses) {
  /** Differs from the start time of any backup, and from the salts of earlier releases' forks. */
  private static final long SAVED_ORIGIN_SALT = 2;

  /** Two writes whose times are this close may have raced. */
  private static final long MAX_RACE_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  /**
   * Returns what the replica merges into {@code current}, which need not be up to date.
   *
   * @param backup a key's whole state. A large key is restored with some of its values loaded at a
   *     time, and last with none that has bytes.
   */
  public KeyState createDelta(KeyState backup, KeyState current) {
    return addRepairTombstone(selectPart(importBackup(backup, current), backup), current);
  }

  /**
   * Counts the live values of either state that the other covers only presumably. The parts of a
   * key count each value once.
   */
  public int countPresumedReplacedValues(KeyState backup, KeyState current) {
    if (current.isEmpty()) {
      return 0;
    }
    KeyState imported = importBackup(backup, current);
    KeyState part = selectPart(imported, backup);
    long ownOffsetMs = stateImport.time().stampMs() - stateImport.time().wallMs();
    KeyState skipped =
        imported.retainVersions(
            it -> it.value() != null && isPresumedReplaced(it, imported, current, ownOffsetMs));
    KeyState removed =
        current.retainVersions(it -> isPresumedReplaced(it, current, part, getSourceOffsetMs()));
    long nowMs = stateImport.time().wallMs();
    return skipped.countLiveVersions(nowMs) + removed.countLiveVersions(nowMs);
  }

  private static boolean isPresumedReplaced(
      Version version, KeyState holder, KeyState other, long otherOffsetMs) {
    return other.vector().getFloors().covers(version)
        || followsReplacement(version, holder, other, otherOffsetMs);
  }

  /**
   * Returns whether {@code other} replaces a writer's {@code version} only by writes that precede
   * it on either clock. The contract says so, but the writer may have restarted in a cluster that
   * had lost those writes or had never received them.
   *
   * @param otherOffsetMs the stamp clock of {@code other} minus wall time
   */
  private static boolean followsReplacement(
      Version version, KeyState holder, KeyState other, long otherOffsetMs) {
    Dot dot = version.dot();
    if (!(other.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer)
        || other.hasVersion(dot)
        || !writer.covers(version)) {
      return false;
    }
    long stampMs = Objects.requireNonNull(holder.vector().findEntry(dot)).timestampMs();
    long writeTimeMs = Math.max(stampMs, version.writtenAtMs() + otherOffsetMs);
    return writer.getEntries().stream()
        .filter(it -> it.dot().equals(dot) || it.dot().comparePosition(dot) > 0)
        .allMatch(
            it -> it.timestampMs() + MAX_RACE_MS < (it.dot().equals(dot) ? stampMs : writeTimeMs));
  }

  private long getSourceOffsetMs() {
    long offsetMs = stateImport.source().stampOffsetMs();
    return offsetMs == BackupSource.NO_OFFSET ? 0 : offsetMs;
  }

  /** Returns false if {@link #listPresumedReplacedValues} is empty for every current state. */
  public static boolean canPresumeReplacement(KeyState backup) {
    return !backup.vector().getFloors().isEmpty()
        || LegacyProofs.hasLegacyRecord(backup)
        || backup.vector().getCoverages().stream().anyMatch(it -> it.actor().isWriter());
  }

  /**
   * Lists the values of {@code current} that a restore removes although no entry or range of {@code
   * backup} covers them, or only an entry of an earlier write. This copy can be their last.
   */
  public List<Version> listPresumedReplacedValues(KeyState backup, KeyState current) {
    if (current.isEmpty()) {
      return List.of();
    }
    KeyState recorded = importRecordedState(backup, current);
    var exact = new VersionVector(recorded.vector().getCoverages(), PrunedVersionBounds.NONE);
    KeyState merged = current.merge(applyLegacyProofs(recorded, backup, current));
    var readTime = new ReadTime(stateImport.time().wallMs(), stateImport.time().stampMs());
    return current.versions().stream()
        .filter(it -> it.kind() == Version.Kind.VALUE && !merged.hasVersion(it.dot()))
        .filter(
            it ->
                !exact.covers(it)
                    || (readTime.isLive(it)
                        && followsReplacement(it, current, recorded, getSourceOffsetMs())))
        .toList();
  }

  /**
   * Returns {@code values} of the cluster {@code holderId} as writes that nothing has replaced:
   * without a writer, and in an origin that has no floor.
   */
  public static KeyState detachValues(KeyState values, long holderId) {
    KeyState detached = KeyState.EMPTY;
    for (Version version : values.versions()) {
      detached =
          detached.merge(
              version.dot().actor().isWriter()
                  ? removeWriter(version.withArrival(0))
                  : StateParts.isolateVersions(values, List.of(version)));
    }
    return OriginMapper.mapOrigins(
        detached,
        it ->
            it.withClusterId(
                ClusterOrigin.deriveClusterId(it.resolveClusterId(holderId), SAVED_ORIGIN_SALT)));
  }

  private static KeyState removeWriter(Version version) {
    Version generated = version.withDot(DotGenerator.deriveSavedValueDot(version));
    return KeyState.ofWrite(generated, VersionVector.EMPTY);
  }

  private KeyState importBackup(KeyState backup, KeyState current) {
    return applyLegacyProofs(importRecordedState(backup, current), backup, current);
  }

  private KeyState applyLegacyProofs(KeyState imported, KeyState backup, KeyState current) {
    BackupSource source = stateImport.source();
    return source.hasFlag(Flag.NEW_ORIGIN)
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
        source.hasFlag(Flag.FORMAT_1_STATES)
            ? Format1Backups.assignOrigins(backup, source.startedAtMs())
            : LegacyImports.recoverWriteStamps(PinnedLosses.decodeEntry(backup));
    KeyState imported = stateImport.assignOrigins(decoded, current);
    if (!source.hasFlag(Flag.NEW_ORIGIN)) {
      boolean hasOwnStamp =
          source.clusterId() == stateImport.clusterId()
              && source.stampOffsetMs() != BackupSource.NO_OFFSET;
      long heldAtMs = hasOwnStamp ? stateImport.getStartTimeMs() + source.stampOffsetMs() : 0;
      imported = losses.exemptLostVersions(imported, stateImport.clusterId(), heldAtMs);
    }
    return stateImport.setLocalTimes(LegacyImports.extendRemovals(imported, current), current);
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

  /** Repair finds a change only through a version above the watermark. */
  private KeyState addRepairTombstone(KeyState delta, KeyState current) {
    KeyState merged = WriteRule.mergeUnchecked(current, delta);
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
