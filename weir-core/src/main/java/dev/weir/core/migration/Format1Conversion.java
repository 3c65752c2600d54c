package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Format1;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PrunedVersionBounds;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Gives the writers of a decoded {@link Format1} state their bounds and horizons. The decoder
 * cannot: it does not know these times, and the trees that release 0.2.0 stored hash its results.
 *
 * <p>Invariant: a marker that any replica had forgotten covers no write that this replica accepted
 * afterwards. Format 1 ensured that by collecting both states before each merge.
 *
 * @param watermarkMs the watermark of format 1, or 0
 * @param graceMs at most the grace period of format 1, because another replica may have had a
 *     higher watermark
 * @param maxHorizonMs at most the bound of every later write, even if timestamps are in the future
 * @param isMigration whether the states are a directory's, rather than a backup's
 */
public record Format1Conversion(
    long watermarkMs, long graceMs, long maxHorizonMs, boolean isMigration) {
  /** For a directory. No stamp clock starts below {@code watermarkMs}. */
  public Format1Conversion(long watermarkMs, long graceMs) {
    this(watermarkMs, graceMs, watermarkMs + graceMs, /* isMigration= */ true);
  }

  /** For a backup, whose deletes the restore records. */
  public Format1Conversion(long watermarkMs, long graceMs, long maxHorizonMs) {
    this(watermarkMs, graceMs, maxHorizonMs, /* isMigration= */ false);
  }

  /** Converting a state again changes nothing. */
  public KeyState convertState(KeyState state) {
    return convertMerge(state, List.of(state));
  }

  /**
   * Converts {@code merged} as if format 1 had merged {@code inputs}: it kept a writer's highest
   * sequence only, with its latest update time.
   */
  public KeyState convertMerge(KeyState merged, List<KeyState> inputs) {
    Map<Actor, List<Version>> versionsByActor = Format1.groupByActor(merged.versions());
    List<Coverage> coverages =
        merged.vector().getCoverages().stream()
            .filter(it -> !Format1Deletes.isDeleteEntry(it))
            .map(
                it ->
                    it instanceof WriterCoverage writer
                        ? convertWriter(writer, merged, inputs)
                        : convertRanges(
                            (RangeCoverage) it,
                            versionsByActor.getOrDefault(it.actor(), List.of())))
            .toList();
    var vector = new VersionVector(coverages, PrunedVersionBounds.NONE);
    KeyState converted =
        new KeyState(vector, merged.versions())
            .retainVersions(
                version ->
                    !(vector.findCoverage(version.dot().actor()) instanceof WriterCoverage writer)
                        || writer.findIndex(version.dot()) >= 0)
            .mapVersions(this::convertVersion);
    return isMigration ? retainDeletes(converted) : converted;
  }

  /**
   * Format 1 does not say whether a replaced value had a TTL, so a backup or an old directory may
   * hold it for ever. Makes permanent the replacements that format 1 still remembered.
   */
  private KeyState retainDeletes(KeyState state) {
    // The ranges of a key that only expires also cover expired writes, and must leave nothing.
    boolean onlyExpires = state.versions().stream().allMatch(Format1Conversion::hasTtl);
    Map<Actor, List<Version>> versionsByActor = Format1.groupByActor(state.versions());
    List<VersionVector> entries = new ArrayList<>(List.of(state.vector()));
    // Another replica may have collected a delete that the watermark has passed.
    boolean outlastsTtls =
        state.versions().stream().anyMatch(it -> !hasTtl(it) && isRemembered(it));
    for (Coverage coverage : state.vector().getCoverages()) {
      List<Version> versions = versionsByActor.getOrDefault(coverage.actor(), List.of());
      if (outlastsTtls && versions.stream().anyMatch(it -> hasTtl(it) && isRemembered(it))) {
        entries.add(Format1Deletes.MIGRATED.encodePredecessors(state, coverage));
      }
      if (coverage.getLatestTimeMs() + Format1.COLLECTION_DELAY_MS < watermarkMs) {
        continue;
      }
      if (coverage instanceof WriterCoverage writer) {
        Coverage entry = Format1Deletes.MIGRATED.encodeDelete(state, writer);
        if (entry != null) {
          entries.add(VersionVector.of(entry));
        }
      } else if (coverage instanceof RangeCoverage ranges
          && !onlyExpires
          && Format1.countDots(ranges) > versions.size()
          // A permanent range would keep its expired versions, which hold back the floor.
          && versions.stream().noneMatch(Format1Conversion::hasTtl)) {
        entries.add(
            VersionVector.of(
                new RangeCoverage(
                    ranges.actor(), ranges.limits(), ranges.latestTimeMs(), Bounds.PERMANENT)));
      }
    }
    return new KeyState(VersionVector.mergeAll(entries), state.versions());
  }

  private boolean isRemembered(Version version) {
    return getEndTimeMs(version) >= watermarkMs - Format1.COLLECTION_DELAY_MS;
  }

  static long getEndTimeMs(Version version) {
    return version.kind() == Version.Kind.TOMBSTONE
        ? version.timestampMs()
        : Math.max(version.timestampMs(), version.expiresAtMs());
  }

  static boolean hasTtl(Version version) {
    return version.expiresAtMs() != Version.NEVER_EXPIRES;
  }

  /** The decoder assumes the default grace period, which outlasts what other replicas collected. */
  private Coverage convertRanges(RangeCoverage ranges, List<Version> versions) {
    if (!isMigration
        || ranges.boundMs() == Bounds.PERMANENT
        || versions.stream().noneMatch(Format1Conversion::hasTtl)) {
      return ranges;
    }
    long endTimeMs =
        versions.stream()
            .mapToLong(Format1Conversion::getEndTimeMs)
            .reduce(ranges.latestTimeMs(), Math::max);
    return new RangeCoverage(
        ranges.actor(),
        ranges.limits(),
        ranges.latestTimeMs(),
        Math.min(ranges.boundMs(), computeBoundMs(endTimeMs)));
  }

  private Coverage convertWriter(WriterCoverage writer, KeyState merged, List<KeyState> inputs) {
    Dot latestDot = writer.getEntries().get(writer.getEntries().size() - 1).dot();
    return WriterCoverage.of(
        writer.getEntries().stream()
            .map(WriterEntry::dot)
            .filter(dot -> dot.comparePosition(latestDot) == 0)
            .map(dot -> createMarker(dot, merged, inputs))
            .toList());
  }

  private WriterEntry createMarker(Dot dot, KeyState merged, List<KeyState> inputs) {
    Version version = merged.findVersion(dot);
    if (version != null) {
      return new WriterEntry(dot, version.timestampMs(), computeBoundMs(getEndTimeMs(version)));
    }
    long updatedAtMs = 0;
    for (KeyState input : inputs) {
      if (input.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer
          && writer.findIndex(dot) >= 0) {
        updatedAtMs = Math.max(updatedAtMs, writer.getLatestTimeMs());
      }
    }
    return new WriterEntry(dot, updatedAtMs, computeBoundMs(updatedAtMs));
  }

  /** A forgotten write gets a bound below the watermark, so the store collects it. */
  private long computeBoundMs(long endTimeMs) {
    if (endTimeMs == Version.NEVER_EXPIRES) {
      return Bounds.PERMANENT;
    }
    long collectionTimeMs = endTimeMs + Format1.COLLECTION_DELAY_MS;
    if (collectionTimeMs < watermarkMs) {
      return collectionTimeMs;
    }
    return collectionTimeMs + graceMs;
  }

  private Version convertVersion(Version version) {
    return version.dot().actor().isWriter()
        ? version.withStamp(version.timestampMs(), Math.min(version.timestampMs(), maxHorizonMs))
        : version;
  }
}
