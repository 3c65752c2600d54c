package dev.weir.core.version;

import java.util.List;
import java.util.function.Predicate;

/** Converts a state from a backup, whose times may be those of another cluster's stamp clock. */
public final class RestoredState {
  private final List<Version> liveVersions;
  private final WriteTime time;
  private final long graceMs;

  private RestoredState(KeyState state, WriteTime time, long graceMs) {
    this.liveVersions =
        state.versions().stream().filter(version -> version.isLive(time.wallMs())).toList();
    this.time = time;
    this.graceMs = graceMs;
  }

  /**
   * Stamps the versions with {@code time}, so that repair spreads them like new writes. They keep
   * their horizons, so whatever replaced them since the backup still does. Dots, expiry times and
   * the times that clients see do not change. Floors are dropped: they could cover unrelated
   * writes.
   */
  public static KeyState restampState(KeyState state, WriteTime time, long graceMs) {
    var restored = new RestoredState(state, time, graceMs);
    List<Coverage> coverages =
        state.vector().coverages.stream().map(restored::restampCoverage).toList();
    return new KeyState(new VersionVector(coverages, Floors.NONE), state.versions())
        .mapVersions(
            version ->
                version.withStamp(time.stampMs(), Math.min(version.horizonMs(), time.horizonMs())));
  }

  private Coverage restampCoverage(Coverage coverage) {
    if (coverage instanceof RangeCoverage ranges) {
      return new RangeCoverage(
          ranges.actor(),
          ranges.limits(),
          Math.min(ranges.latestTimeMs(), time.horizonMs()),
          convertBound(ranges.boundMs(), dot -> dot.actor().equals(ranges.actor())));
    }
    return WriterCoverage.of(
        ((WriterCoverage) coverage).markers.stream().map(this::restampMarker).toList());
  }

  private Marker restampMarker(Marker marker) {
    return new Marker(
        marker.dot(), time.stampMs(), convertBound(marker.boundMs(), marker.dot()::equals));
  }

  /** A finite bound lasts for the remaining TTL of its live versions, and otherwise never grows. */
  private long convertBound(long boundMs, Predicate<Dot> hasBound) {
    if (boundMs == Bounds.PERMANENT) {
      return boundMs;
    }
    return liveVersions.stream()
        .filter(version -> hasBound.test(version.dot()))
        .mapToLong(
            version ->
                Bounds.computeBoundMs(
                    version, time.stampMs() - (time.wallMs() - version.writtenAtMs()), graceMs))
        .max()
        .orElse(Math.min(boundMs, time.stampMs() + graceMs));
  }
}
