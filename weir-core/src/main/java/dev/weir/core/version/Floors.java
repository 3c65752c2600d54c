package dev.weir.core.version;

/**
 * Stands for the actors that a context has dropped: it covers every version whose {@link
 * #getTimeMs} is below the floor for its kind of actor.
 *
 * <p>Invariant: a floor is at most the watermark of the read that produced the context. That read
 * reflected every acknowledged write below the watermark, so a floor covers none unseen.
 *
 * <p>Only release 0.2.0 raises {@code writerMs}, because a retry of a dropped marker's write counts
 * as a new write. Invariant: a marker below that floor has no effect, whichever side of a merge
 * holds it. A state with the floor accepts a lower sequence of that writer, which the marker must
 * not replace later.
 *
 * @param boundMs the highest bound of the dropped actors
 */
record Floors(long generatedMs, long writerMs, long boundMs) {
  static final Floors NONE = new Floors(0, 0, 0);

  /**
   * A restore keeps the horizon, so it revives nothing that is under a floor. Writers' versions of
   * format 1 have no horizon.
   */
  static long getTimeMs(Version version) {
    return version.dot().actor().isWriter() ? version.timestampMs() : version.horizonMs();
  }

  boolean isEmpty() {
    return generatedMs == 0 && writerMs == 0;
  }

  boolean covers(Version version) {
    return getTimeMs(version) < getFloorMs(version.dot().actor());
  }

  boolean covers(Coverage coverage) {
    return coverage.getLatestTimeMs() < getFloorMs(coverage.actor());
  }

  Floors merge(Floors other) {
    return new Floors(
        Math.max(generatedMs, other.generatedMs),
        Math.max(writerMs, other.writerMs),
        Math.max(boundMs, other.boundMs));
  }

  private long getFloorMs(Actor actor) {
    return actor.isWriter() ? writerMs : generatedMs;
  }
}
