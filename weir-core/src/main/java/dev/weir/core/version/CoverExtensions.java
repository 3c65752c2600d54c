package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adjusts the {@link CoverBounds cover bounds} of restored markers by wall time. A source that
 * returns to snapshots of all its disks repeats its stamps, and only wall time shows that a write
 * followed a copy. A marker's <em>extension</em> is the stamps from its writer's last write to the
 * copy.
 *
 * <p>Invariant: a marker that this cluster has covers no import that was written after the marker's
 * copy. Wall time alone removes no version.
 *
 * @param current the replica's state
 * @param startedAtMs the wall time at which the imported backup started
 */
public record CoverExtensions(KeyState current, long startedAtMs) {
  public KeyState adjustImport(KeyState imported) {
    if (current.isEmpty()) {
      return imported;
    }
    KeyState state =
        imported.mapVersions(it -> spareLaterWrite(adoptLaterAttempt(it, imported), imported));
    List<Coverage> coverages = new ArrayList<>(state.vector().coverages);
    coverages.replaceAll(
        coverage ->
            coverage instanceof WriterCoverage writer
                    && writer.markers.stream().anyMatch(WriterEntry::hasLimitedCoverBound)
                    && current.vector().findCoverage(writer.actor()) instanceof WriterCoverage known
                ? adjustWriter(writer, known, state)
                : coverage);
    coverages.replaceAll(
        coverage ->
            coverage instanceof WriterCoverage writer
                    && current.vector().findCoverage(writer.actor()) instanceof WriterCoverage known
                ? retainLongerMarkers(writer, known, state.vector().floors)
                : coverage);
    var vector = new VersionVector(coverages, state.vector().floors);
    return new KeyState(vector, state.versions()).retainVersions(vector::hasEntry);
  }

  /**
   * Gives {@code version} the times of a held retry that followed its copy and expires later. A
   * retry with a longer TTL wins the merge without that.
   */
  private Version adoptLaterAttempt(Version version, KeyState imported) {
    WriterEntry own = imported.vector().findEntry(version.dot());
    Version held = current.findVersion(version.dot());
    return own != null
            && held != null
            && held.expiresAtMs() > version.expiresAtMs()
            && held.getTtlMs() <= version.getTtlMs()
            && isCopiedBefore(own, held.writtenAtMs())
        ? version.withWallTimesOf(held)
        : version;
  }

  /**
   * Moves {@code version} past the markers that were copied before it was written: the higher ones,
   * and that of an attempt which expires earlier. Its source has lost that attempt.
   */
  private Version spareLaterWrite(Version version, KeyState imported) {
    WriterEntry own = imported.vector().findEntry(version.dot());
    if (own == null
        || !own.hasLimitedCoverBound()
        || !(current.vector().findCoverage(version.dot().actor())
            instanceof WriterCoverage known)) {
      return version;
    }
    long horizonMs = version.horizonMs();
    for (WriterEntry marker : known.markers) {
      int order = marker.dot().comparePosition(version.dot());
      if ((order > 0 || outlastsHeldAttempt(version, marker)) && isCopiedBefore(marker, version)) {
        horizonMs = Math.max(horizonMs, marker.coverBoundMs() + 1);
      } else if (order > 0 && marker.coverBoundMs() >= version.horizonMs()) {
        return version;
      }
    }
    return version.withStamp(version.timestampMs(), horizonMs);
  }

  private boolean outlastsHeldAttempt(Version version, WriterEntry marker) {
    Version held = marker.dot().equals(version.dot()) ? current.findVersion(marker.dot()) : null;
    return held != null && held.expiresAtMs() < version.expiresAtMs();
  }

  /** Without a copy time, a held version dates the extension, and nothing before it. */
  private boolean isCopiedBefore(WriterEntry marker, Version version) {
    if (marker.hasCopyTime()) {
      return isCopiedBefore(marker, Math.min(version.writtenAtMs(), startedAtMs));
    }
    Version held = current.findVersion(marker.dot());
    return held != null
        && marker.hasLimitedCoverBound()
        && version.horizonMs() > marker.timestampMs()
        && version.writtenAtMs() - held.writtenAtMs() - CoverBounds.MAX_RACE_MS
            > marker.coverBoundMs() - marker.timestampMs();
  }

  private static boolean isCopiedBefore(WriterEntry marker, long wallMs) {
    return marker.copiedAtMs() < wallMs - CoverBounds.MAX_RACE_MS;
  }

  private WriterCoverage adjustWriter(WriterCoverage writer, WriterCoverage known, KeyState state) {
    long heldHorizonMs =
        listVersions(state, writer).stream()
            .mapToLong(Version::horizonMs)
            .max()
            .orElse(Bounds.NONE);
    long minLimitMs = Math.max(writer.getLatestTimeMs(), heldHorizonMs);
    List<Version> replaced =
        listVersions(current, writer).stream()
            .filter(it -> writer.covers(it) && !state.hasVersion(it.dot()))
            .toList();
    long limitMs = replaced.isEmpty() ? findReusableLimitMs(writer, known) : Bounds.PERMANENT;
    long copiedAtMs =
        writer.markers.stream()
            .filter(WriterEntry::hasCopyTime)
            .mapToLong(WriterEntry::copiedAtMs)
            .reduce(startedAtMs, Math::max);
    for (Version version : replaced) {
      if (version.writtenAtMs() - CoverBounds.MAX_RACE_MS > copiedAtMs) {
        limitMs = Math.min(limitMs, version.horizonMs() - 1);
      }
    }
    return WriterCoverage.of(
        CoverBounds.limitMarkers(writer, Math.max(minLimitMs, limitMs)).markers.stream()
            .map(it -> coverMovedVersions(it, writer, known, state))
            .toList());
  }

  /**
   * A source that has lost a marker exports its successor without it. The merge would then prune
   * that marker by its lower cover bound, although its bound is higher. This gives it the
   * successor's cover bound, as one export of both does, so it covers no further version.
   */
  private static WriterCoverage retainLongerMarkers(
      WriterCoverage writer, WriterCoverage known, PrunedVersionBounds floors) {
    List<WriterEntry> merged = ((WriterCoverage) writer.merge(known)).markers;
    WriterCoverage result = writer;
    for (WriterEntry marker :
        Stream.concat(known.markers.stream(), writer.markers.stream()).toList()) {
      WriterEntry successor =
          merged.stream()
              .filter(it -> it.dot().comparePosition(marker.dot()) > 0)
              .max(Comparator.comparingLong(WriterEntry::coverBoundMs))
              .orElse(null);
      // The cover bound of a client's marker is in the future, and an export would keep it.
      if (successor != null
          && (successor.hasLimitedCoverBound() || writer.actor().origin().isForeign())
          && marker.coverBoundMs() < successor.coverBoundMs()
          && marker.boundMs() > successor.boundMs()
          && marker.timestampMs() >= floors.getLimitMs(writer.actor())) {
        WriterEntry raised =
            marker.raiseCoverBound(successor.coverBoundMs()).withCopyTime(successor.copiedAtMs());
        result = (WriterCoverage) result.merge(WriterCoverage.of(raised));
      }
    }
    return result;
  }

  /**
   * The source accepts no lower sequence once a quorum has a marker, so the first copy's extension
   * suffices. A later copy then changes no state, and two opposite links become idle.
   */
  private static long findReusableLimitMs(WriterCoverage writer, WriterCoverage known) {
    long limitMs = known.markers.stream().mapToLong(WriterEntry::coverBoundMs).max().orElseThrow();
    boolean isKnown = writer.markers.stream().allMatch(it -> known.findIndex(it.dot()) >= 0);
    return isKnown && limitMs > known.getLatestTimeMs() ? limitMs : Bounds.PERMANENT;
  }

  /**
   * A marker from after a rollback covers its versions where {@link #spareLaterWrite} puts them.
   */
  private WriterEntry coverMovedVersions(
      WriterEntry marker, WriterCoverage writer, WriterCoverage known, KeyState state) {
    Version held = state.findVersion(marker.dot());
    long minBoundMs = held == null ? Bounds.NONE : held.horizonMs();
    if (!marker.hasCopyTime()) {
      return marker.raiseCoverBound(minBoundMs);
    }
    Dot highest = writer.markers.get(writer.markers.size() - 1).dot();
    for (WriterEntry other : known.markers) {
      Version moved = current.findVersion(other.dot());
      if (other.dot().comparePosition(highest) > 0) {
        if (isCopiedBefore(other, startedAtMs)) {
          minBoundMs = Math.max(minBoundMs, other.coverBoundMs() + 1);
        }
      } else if (other.dot().comparePosition(marker.dot()) < 0
          && moved != null
          && moved.horizonMs() > other.timestampMs()
          && other.timestampMs() <= marker.coverBoundMs()
          && moved.writtenAtMs() <= marker.copiedAtMs()) {
        minBoundMs = Math.max(minBoundMs, moved.horizonMs());
      }
    }
    return marker.raiseCoverBound(minBoundMs);
  }

  private static List<Version> listVersions(KeyState state, WriterCoverage writer) {
    return state.versions().stream().filter(it -> it.dot().actor().equals(writer.actor())).toList();
  }
}
