package dev.weir.core.version;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Sets the {@link WriterEntry#coverBoundMs} of restored markers. A cluster that has lost a marker
 * accepts a restart below it, which the marker's copy in a backup must not remove.
 *
 * <p>Invariant: a restored marker covers no write that was stamped more than {@link #MAX_RACE_MS}
 * after the backup copied it, and covers the lower sequences that were stamped before. Its own
 * stamp is no such limit: a hint replaces the lower sequences that were accepted until its
 * delivery.
 */
public final class CoverBounds {
  /** Two requests whose stamps are this close may have raced, and are no restart. */
  static final long MAX_RACE_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  private CoverBounds() {}

  /** Limits the writers that match {@code filter} and that no earlier restore has limited. */
  public static KeyState limitWriters(KeyState backup, Predicate<Coverage> filter) {
    return limitWriters(backup, filter, Bounds.NONE);
  }

  /**
   * As {@link #limitWriters(KeyState, Predicate)}. A second call keeps the limit of the first, so
   * the reader of a backup can apply a later stamp than that of its start.
   *
   * @param copyStampMs a time of the source's stamp clock at which it had not yet copied {@code
   *     backup}, or {@link Bounds#NONE}
   */
  public static KeyState limitWriters(
      KeyState backup, Predicate<Coverage> filter, long copyStampMs) {
    Map<Actor, Long> limitsMs = new HashMap<>();
    for (Coverage coverage : backup.vector().coverages) {
      if (coverage instanceof WriterCoverage writer && isOwnWriter(writer) && filter.test(writer)) {
        long limitMs =
            writer.markers.stream()
                .filter(WriterEntry::hasLimitedCoverBound)
                .mapToLong(WriterEntry::coverBoundMs)
                .reduce(Math.max(copyStampMs, writer.getLatestTimeMs()), Math::max);
        limitsMs.put(writer.actor(), limitMs);
      }
    }
    List<Version> versions = new ArrayList<>(backup.versions());
    versions.replaceAll(
        it -> limitsMs.containsKey(it.dot().actor()) ? raiseHorizon(it, backup) : it);
    for (Version version : versions) {
      limitsMs.computeIfPresent(
          version.dot().actor(), (actor, limitMs) -> Math.max(limitMs, version.horizonMs()));
    }
    List<Coverage> coverages = new ArrayList<>(backup.vector().coverages);
    coverages.replaceAll(
        coverage -> {
          Long limitMs = limitsMs.get(coverage.actor());
          return limitMs == null ? coverage : limitMarkers((WriterCoverage) coverage, limitMs);
        });
    var vector = new VersionVector(coverages, backup.vector().floors);
    return new KeyState(vector, versions).retainVersions(vector::hasEntry);
  }

  private static boolean isOwnWriter(WriterCoverage writer) {
    return !writer.actor().origin().isForeign() && writer.actor().origin().branch() >= 0;
  }

  /**
   * Gives a {@link WriterEntry#copiedAtMs} to the markers that {@link #limitWriters} has limited.
   *
   * @param stampOffsetMs the source's stamp clock minus wall time at {@code startStampMs}
   */
  public static KeyState addCopyTimes(KeyState limited, long startStampMs, long stampOffsetMs) {
    return mapMarkers(
        limited,
        writer ->
            isOwnWriter(writer)
                && writer.markers.stream().anyMatch(WriterEntry::hasLimitedCoverBound),
        it ->
            it.hasLimitedCoverBound() && it.coverBoundMs() > stampOffsetMs
                ? it.withCopyTime(computeCopyTimeMs(it, limited, startStampMs, stampOffsetMs))
                : it);
  }

  /**
   * A copy time that precedes the marker's write would make the replaced sequences pass for
   * restarts. An outage or a forward step after {@code startStampMs} lowers the real offset, so
   * only a version that is no older dates a later marker. Returns {@link WriterEntry#NO_COPY_TIME}
   * without one.
   */
  private static long computeCopyTimeMs(
      WriterEntry marker, KeyState state, long startStampMs, long stampOffsetMs) {
    long estimateMs = marker.coverBoundMs() - stampOffsetMs;
    if (marker.timestampMs() <= startStampMs) {
      return estimateMs;
    }
    return state.versions().stream()
        .filter(it -> !it.dot().actor().origin().isForeign())
        .filter(
            it ->
                it.dot().equals(marker.dot())
                    || it.timestampMs() >= marker.timestampMs() - MAX_RACE_MS)
        .mapToLong(it -> Math.max(estimateMs, it.writtenAtMs()))
        .max()
        .orElse(WriterEntry.NO_COPY_TIME);
  }

  /** Returns {@code state} as release 0.4.0 can decode it, for its members and for a backup. */
  public static KeyState removeCopyTimes(KeyState state) {
    return mapMarkers(
        state,
        writer -> writer.markers.stream().anyMatch(WriterEntry::hasCopyTime),
        it -> it.withCopyTime(WriterEntry.NO_COPY_TIME));
  }

  private static KeyState mapMarkers(
      KeyState state, Predicate<WriterCoverage> filter, UnaryOperator<WriterEntry> mapper) {
    List<Coverage> coverages = new ArrayList<>(state.vector().coverages);
    coverages.replaceAll(
        coverage ->
            coverage instanceof WriterCoverage writer && filter.test(writer)
                ? WriterCoverage.ofUnpruned(writer.markers.stream().map(mapper).toList())
                : coverage);
    return new KeyState(new VersionVector(coverages, state.vector().floors), state.versions());
  }

  static WriterCoverage limitMarkers(WriterCoverage writer, long limitMs) {
    return WriterCoverage.of(
        writer.markers.stream().map(it -> it.limitCoverBound(limitMs)).toList());
  }

  /** The horizon stalls while a member is down, which is usual around a data loss. */
  private static Version raiseHorizon(Version version, KeyState backup) {
    WriterEntry marker = Objects.requireNonNull(backup.vector().findEntry(version.dot()));
    long stampMs = Math.min(version.timestampMs(), marker.timestampMs());
    long horizonMs = Math.min(stampMs - MAX_RACE_MS, marker.coverBoundMs());
    return version.withStamp(version.timestampMs(), Math.max(version.horizonMs(), horizonMs));
  }

  /**
   * One backup can hold a retry that is above the cover bound of its first attempt. Returns {@code
   * imported}, changed so that a delete of that attempt, in either state, also removes the retry.
   */
  public static KeyState removeDeletedRetries(KeyState imported, KeyState current) {
    return imported
        .merge(createRetryDeletes(imported, current))
        .merge(createRetryDeletes(current, imported));
  }

  private static KeyState createRetryDeletes(KeyState holder, KeyState other) {
    List<Version> retries =
        holder.versions().stream().filter(it -> isDeletedRetry(it, other)).toList();
    return StateParts.isolateVersions(holder, retries).retainVersions(it -> false);
  }

  private static boolean isDeletedRetry(Version version, KeyState state) {
    WriterEntry marker = state.vector().findEntry(version.dot());
    return marker != null
        && !state.hasVersion(version.dot())
        && marker.coverBoundMs() < version.horizonMs()
        && version.horizonMs() <= marker.boundMs();
  }
}
