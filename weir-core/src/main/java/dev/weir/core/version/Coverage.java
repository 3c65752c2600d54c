package dev.weir.core.version;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The set of one actor's writes that a {@link VersionVector} has seen. Immutable. */
public sealed interface Coverage permits WriterCoverage, RangeCoverage {
  Actor actor();

  /** {@code version} belongs to this actor. */
  boolean covers(Version version);

  /** Returns the union with {@code other}, which belongs to the same actor. */
  Coverage merge(Coverage other);

  /**
   * Returns what {@code floors} leave of this coverage: this object if that is all, null if
   * nothing.
   *
   * @param isHeld whether the state has the version with a dot
   */
  @Nullable Coverage applyFloors(PrunedVersionBounds floors, Predicate<Dot> isHeld);

  /** Returns the latest {@link PrunedVersionBounds#getTimeMs} among the writes. */
  long getLatestTimeMs();

  /** Returns the highest of the writes' {@link Bounds}. */
  long getBoundMs();

  /** Returns the highest {@link WriterEntry#localBoundMs} of the writes. */
  long getLocalBoundMs();

  /** Returns the number of entries or ranges. */
  int getEntryCount();

  /** Returns a hash of all but the actor. */
  long getHash();

  static Coverage of(Version version, long boundMs) {
    Dot dot = version.dot();
    return dot.actor().isWriter()
        ? WriterCoverage.of(new WriterEntry(dot, PrunedVersionBounds.getTimeMs(version), boundMs))
        : new RangeCoverage(
            dot.actor(),
            new long[] {dot.sequence(), dot.sequence()},
            PrunedVersionBounds.getTimeMs(version),
            boundMs);
  }
}
