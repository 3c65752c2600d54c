package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;

/**
 * Adjusts the <em>extension</em> of a restored marker's {@link CoverBounds cover bound}: the stamps
 * from its writer's last write to the copy.
 *
 * <p>Invariant: it only spares versions. A source that returns to snapshots of all its disks
 * repeats those stamps, and only wall time shows that a write followed the copy.
 *
 * @param current the replica's state
 * @param copiedAtMs the wall time at which the imported backup started
 */
public record CoverExtensions(KeyState current, long copiedAtMs) {
  public KeyState adjustImport(KeyState imported) {
    if (current.isEmpty()) {
      return imported;
    }
    KeyState state = imported.mapVersions(it -> spareLaterWrite(it, imported));
    List<Coverage> coverages = new ArrayList<>(state.vector().coverages);
    coverages.replaceAll(
        coverage ->
            coverage instanceof WriterCoverage writer
                    && writer.markers.stream().anyMatch(Marker::hasLimitedCoverBound)
                    && current.vector().findCoverage(writer.actor()) instanceof WriterCoverage known
                ? adjustWriter(writer, known, state)
                : coverage);
    return new KeyState(new VersionVector(coverages, state.vector().floors), state.versions());
  }

  /** Moves {@code version} past each extension that ended before it was written. */
  private Version spareLaterWrite(Version version, KeyState imported) {
    long horizonMs = version.horizonMs();
    Marker own = imported.vector().findMarker(version.dot());
    if (own != null
        && own.hasLimitedCoverBound()
        && current.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage known) {
      for (Marker marker : known.markers) {
        Version held = current.findVersion(marker.dot());
        if (held != null
            && marker.hasLimitedCoverBound()
            && marker.coverBoundMs() < own.boundMs()
            && marker.dot().comparePosition(version.dot()) > 0
            && version.horizonMs() > marker.timestampMs()
            && version.writtenAtMs() - held.writtenAtMs() - CoverBounds.MAX_RACE_MS
                > marker.coverBoundMs() - marker.timestampMs()) {
          horizonMs = Math.max(horizonMs, marker.coverBoundMs() + 1);
        }
      }
    }
    return version.withStamp(version.timestampMs(), horizonMs);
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
    for (Version version : replaced) {
      if (version.writtenAtMs() - CoverBounds.MAX_RACE_MS > copiedAtMs) {
        limitMs = Math.min(limitMs, version.horizonMs() - 1);
      }
    }
    return coverHeldVersions(
        CoverBounds.limitMarkers(writer, Math.max(minLimitMs, limitMs)), state);
  }

  /**
   * The source accepts no lower sequence once a quorum has a marker, so the first copy's extension
   * suffices. A later copy then changes no state, and two opposite links become idle.
   */
  private static long findReusableLimitMs(WriterCoverage writer, WriterCoverage known) {
    long limitMs = known.markers.stream().mapToLong(Marker::coverBoundMs).max().orElseThrow();
    boolean isKnown = writer.markers.stream().allMatch(it -> known.findIndex(it.dot()) >= 0);
    return isKnown && limitMs > known.getLatestTimeMs() ? limitMs : Bounds.PERMANENT;
  }

  /** The marker of a version that {@link #spareLaterWrite} has moved must still cover it. */
  private static WriterCoverage coverHeldVersions(WriterCoverage writer, KeyState state) {
    List<Marker> markers = new ArrayList<>(writer.markers);
    markers.replaceAll(
        marker -> {
          Version held = state.findVersion(marker.dot());
          return held == null || held.horizonMs() <= marker.coverBoundMs()
              ? marker
              : new Marker(
                  marker.dot(),
                  marker.timestampMs(),
                  marker.boundMs(),
                  marker.localBoundMs(),
                  marker.expiresAtMs(),
                  held.horizonMs());
        });
    return WriterCoverage.of(markers);
  }

  private static List<Version> listVersions(KeyState state, WriterCoverage writer) {
    return state.versions().stream().filter(it -> it.dot().actor().equals(writer.actor())).toList();
  }
}
