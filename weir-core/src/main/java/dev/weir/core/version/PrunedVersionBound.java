package dev.weir.core.version;

/**
 * Stands for the actors of one origin that a context has dropped: it covers every version of that
 * origin whose {@link PrunedVersionBounds#getTimeMs} is below the floor for its kind of actor.
 *
 * <p>Invariant: a floor is at most the watermark of the read that produced the context. That read
 * reflected every acknowledged write of the current loss epoch below the watermark, so a floor
 * covers none unseen.
 *
 * <p>Only release 0.2.0 raises {@code writerMs}, because a retry of a dropped entry's write counts
 * as a new write. Invariant: an entry below that floor has no effect, whichever side of a merge
 * holds it. A state with the floor accepts a lower sequence of that writer, which the entry must
 * not replace later.
 *
 * @param boundMs the highest bound of the dropped actors
 * @param localBoundMs as {@link WriterEntry#localBoundMs}
 * @param wallMs for a foreign origin, a wall time at which it had {@code generatedMs}; otherwise 0
 */
public record PrunedVersionBound(
    ClusterOrigin origin,
    long generatedMs,
    long writerMs,
    long boundMs,
    long localBoundMs,
    long wallMs) {

  /** For an origin that is not foreign. */
  public PrunedVersionBound(ClusterOrigin origin, long generatedMs, long writerMs, long boundMs) {
    this(origin, generatedMs, writerMs, boundMs, boundMs, 0);
  }

  public PrunedVersionBound withLimits(long newGeneratedMs, long newWriterMs) {
    return new PrunedVersionBound(
        origin, newGeneratedMs, newWriterMs, boundMs, localBoundMs, wallMs);
  }

  public PrunedVersionBound withOrigin(ClusterOrigin newOrigin) {
    return newOrigin.isForeign()
        ? new PrunedVersionBound(newOrigin, generatedMs, writerMs, boundMs, localBoundMs, wallMs)
        : new PrunedVersionBound(newOrigin, generatedMs, writerMs, boundMs);
  }

  public long getLimitMs(Actor actor) {
    return actor.isWriter() ? writerMs : generatedMs;
  }

  boolean isEmpty() {
    return generatedMs == 0 && writerMs == 0;
  }

  /** {@code other} has the same origin. */
  PrunedVersionBound merge(PrunedVersionBound other) {
    return new PrunedVersionBound(
        origin,
        Math.max(generatedMs, other.generatedMs),
        Math.max(writerMs, other.writerMs),
        Math.max(boundMs, other.boundMs),
        Bounds.selectTimeMs(boundMs, localBoundMs, other.boundMs, other.localBoundMs),
        Bounds.selectTimeMs(generatedMs, wallMs, other.generatedMs, other.wallMs));
  }

  long getHash() {
    return Key.HASHER.hashLongLongLongToLong(
        generatedMs + origin.getHash(),
        writerMs + wallMs,
        boundMs + Bounds.hashLocalBound(boundMs, localBoundMs));
  }
}
