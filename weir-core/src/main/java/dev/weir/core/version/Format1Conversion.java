package dev.weir.core.version;

import java.util.List;

/**
 * Gives the writers of a decoded {@link Format1} state their bounds and horizons. The decoder
 * cannot: it does not know these times, and the trees that release 0.2.0 stored hash its results.
 *
 * <p>Invariant: a marker that any replica had forgotten covers no write that this replica accepted
 * afterwards. Format 1 ensured that by collecting both states before each merge.
 *
 * @param watermarkMs the watermark of format 1, or 0
 * @param maxHorizonMs at most the bound of every later write, even if timestamps are in the future
 */
public record Format1Conversion(long watermarkMs, long graceMs, long maxHorizonMs) {
  /**
   * Exceeds a step of the watermark with the default grace period. The watermark lagged by the
   * grace period, so with any period, a write in this step had at most this long left to be
   * remembered.
   */
  private static final long MAX_DEFAULT_STEP_MS = Bounds.DEFAULT_GRACE_MS / 3;

  /** No stamp clock starts below {@code watermarkMs}. */
  public Format1Conversion(long watermarkMs, long graceMs) {
    this(watermarkMs, graceMs, watermarkMs + graceMs);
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
    List<Coverage> coverages =
        merged.vector().coverages.stream()
            .map(
                it ->
                    it instanceof WriterCoverage writer
                        ? convertWriter(writer, merged, inputs)
                        : it)
            .toList();
    var vector = new VersionVector(coverages, Floors.NONE);
    return new KeyState(vector, merged.versions())
        .retainVersions(
            version ->
                !(vector.findCoverage(version.dot().actor()) instanceof WriterCoverage writer)
                    || writer.findIndex(version.dot()) >= 0)
        .mapVersions(this::convertVersion);
  }

  private Coverage convertWriter(WriterCoverage writer, KeyState merged, List<KeyState> inputs) {
    Dot latestDot = writer.markers.get(writer.markers.size() - 1).dot();
    return WriterCoverage.of(
        writer.markers.stream()
            .map(Marker::dot)
            .filter(dot -> dot.comparePosition(latestDot) == 0)
            .map(dot -> createMarker(dot, merged, inputs))
            .toList());
  }

  private Marker createMarker(Dot dot, KeyState merged, List<KeyState> inputs) {
    Version version = merged.findVersion(dot);
    if (version != null) {
      return new Marker(dot, version.timestampMs(), computeBoundMs(Format1.getEndTimeMs(version)));
    }
    long updatedAtMs = 0;
    for (KeyState input : inputs) {
      if (input.vector().findCoverage(dot.actor()) instanceof WriterCoverage writer
          && writer.findIndex(dot) >= 0) {
        updatedAtMs = Math.max(updatedAtMs, writer.getLatestTimeMs());
      }
    }
    return new Marker(dot, updatedAtMs, computeBoundMs(updatedAtMs));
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
    // The other replicas may be one step ahead, and the upgrade may have raised graceMs.
    boolean mayBeForgotten = collectionTimeMs < watermarkMs + MAX_DEFAULT_STEP_MS;
    return collectionTimeMs
        + (mayBeForgotten ? Math.min(graceMs, Bounds.DEFAULT_GRACE_MS) : graceMs);
  }

  private Version convertVersion(Version version) {
    return version.dot().actor().isWriter()
        ? version.withStamp(version.timestampMs(), Math.min(version.timestampMs(), maxHorizonMs))
        : version;
  }
}
