package dev.weir.core.version;

import java.util.Comparator;
import java.util.List;

/**
 * The {@link PrunedVersionBound}s of a vector.
 *
 * @param entries sorted by origin, with no origin twice and no empty floor
 */
public record PrunedVersionBounds(List<PrunedVersionBound> entries) {
  public static final PrunedVersionBounds NONE = new PrunedVersionBounds(List.of());

  private static final PrunedVersionBound NO_FLOOR =
      new PrunedVersionBound(ClusterOrigin.LOCAL, 0, 0, 0);
  private static final long EMPTY_HASH = NO_FLOOR.getHash();

  public PrunedVersionBounds {
    entries = entries.stream().filter(floor -> !floor.isEmpty()).toList();
  }

  /** Has only the floor of {@link ClusterOrigin#LOCAL}. */
  public PrunedVersionBounds(long generatedMs, long writerMs, long boundMs) {
    this(List.of(new PrunedVersionBound(ClusterOrigin.LOCAL, generatedMs, writerMs, boundMs)));
  }

  /** Returns the join of {@code floors}, which may be in any order. */
  public static PrunedVersionBounds of(List<PrunedVersionBound> floors) {
    return floors.stream()
        .map(it -> new PrunedVersionBounds(List.of(it)))
        .reduce(NONE, PrunedVersionBounds::merge);
  }

  /**
   * A restore keeps the horizon, so it revives nothing that is under a floor. Writers' versions of
   * format 1 have no horizon.
   */
  static long getTimeMs(Version version) {
    return version.dot().actor().isWriter() ? version.timestampMs() : version.horizonMs();
  }

  /** Returns a floor with the limits 0 if {@code origin} has none. */
  public PrunedVersionBound getFloor(ClusterOrigin origin) {
    if (entries.isEmpty()) {
      return NO_FLOOR;
    }
    int index = SortedLists.findIndex(entries, origin, (it, key) -> it.origin().compareTo(key));
    return index < 0 ? NO_FLOOR : entries.get(index);
  }

  public PrunedVersionBound getLocalFloor() {
    return getFloor(ClusterOrigin.LOCAL);
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The timestamp of a foreign writer's version is this cluster's, so only its entry counts. */
  public boolean covers(Version version) {
    Actor actor = version.dot().actor();
    return getTimeMs(version) < getLimitMs(actor)
        && !(actor.isWriter() && actor.origin().isForeign());
  }

  boolean covers(Coverage coverage) {
    return coverage.getLatestTimeMs() < getLimitMs(coverage.actor());
  }

  long getLimitMs(Actor actor) {
    return getFloor(actor.origin().withBranch(0)).getLimitMs(actor);
  }

  public PrunedVersionBounds merge(PrunedVersionBounds other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new PrunedVersionBounds(
        SortedLists.mergeLists(
            entries,
            other.entries,
            Comparator.comparing(PrunedVersionBound::origin),
            PrunedVersionBound::merge));
  }

  long getHash() {
    return isEmpty() ? EMPTY_HASH : entries.stream().mapToLong(PrunedVersionBound::getHash).sum();
  }
}
