package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link KeyState#merge} for two states with equal floors and nothing below them.
 *
 * <p>For each dot, the result has the highest bound, {@link Lifetime}, minimum write timestamp and
 * {@link WriterEntry#removedUntilMs} of both states. The last is at least the bound of each higher
 * position of the same writer. Then the write is
 *
 * <ul>
 *   <li><em>current</em> if its minimum write timestamp is above {@code removedUntilMs};
 *   <li>otherwise <em>superseded</em>, an entry without a version, if its bound is above those of
 *       the higher positions;
 *   <li>otherwise dropped, because a higher position covers all that it would cover.
 * </ul>
 */
record StateJoin(KeyState left, KeyState right) {
  /** Returns {@code left} if {@code right} adds nothing. */
  KeyState joinStates() {
    VersionVector vector = left.vector().merge(right.vector());
    List<Version> versions = new ArrayList<>(left.versions().size() + right.versions().size());
    boolean changesCopy = false;
    for (Version version : left.versions()) {
      Version joined = joinVersion(version, left, right);
      if (joined != null) {
        versions.add(joined);
        changesCopy |=
            joined.kind() != version.kind() || joined.hasReachedTtl() != version.hasReachedTtl();
      }
    }
    for (Version version : right.versions()) {
      Version joined = left.hasVersion(version.dot()) ? null : joinVersion(version, right, left);
      if (joined != null) {
        versions.add(joined);
      }
    }
    if (versions.size() > 1) {
      versions.sort(Comparator.comparing(Version::dot));
    }
    vector = correctRemovals(vector);
    return !changesCopy && versions.equals(left.versions()) && vector.equals(left.vector())
        ? left
        : new KeyState(vector, versions);
  }

  /**
   * Returns null if {@code other} has superseded {@code version}. A write that is current in both
   * states stays current, because its later copy is above the removal times of both.
   */
  private static @Nullable Version joinVersion(Version version, KeyState holder, KeyState other) {
    Version copy = other.findVersion(version.dot());
    if (copy != null) {
      // This order of attempts differs from that of their lifetimes only for a limited cover bound.
      if (!holder.vector().covers(copy)) {
        return copy;
      }
      return other.vector().covers(version) ? version.merge(copy) : version;
    }
    if (other.vector().covers(version)) {
      return null;
    }
    WriterEntry superseded = other.vector().findEntry(version.dot());
    Lifetime lifetime =
        superseded == null || superseded.coverBoundMs() < version.horizonMs()
            ? null
            : superseded.lifetime();
    return lifetime != null && lifetime.compareTo(version.getLifetime()) > 0
        ? version.withLifetime(lifetime)
        : version;
  }

  /** The join of the vectors alone takes each current write for one that a context has removed. */
  private VersionVector correctRemovals(VersionVector joined) {
    List<Coverage> coverages = null;
    for (int i = 0; i < joined.coverages.size(); i++) {
      if (joined.coverages.get(i) instanceof WriterCoverage writer) {
        for (int index = 0; index < writer.entries.size(); index++) {
          WriterEntry entry = correctRemoval(writer, index);
          if (!entry.equals(writer.entries.get(index))) {
            writer = writer.withEntry(index, entry);
            coverages = coverages == null ? new ArrayList<>(joined.coverages) : coverages;
            coverages.set(i, writer);
          }
        }
      }
    }
    return coverages == null ? joined : new VersionVector(coverages, joined.floors);
  }

  private WriterEntry correctRemoval(WriterCoverage writer, int index) {
    WriterEntry entry = writer.entries.get(index);
    Version leftCopy = left.findVersion(entry.dot());
    Version version = leftCopy != null ? leftCopy : right.findVersion(entry.dot());
    if (version == null) {
      return entry;
    }
    KeyState other = leftCopy != null ? right : left;
    if (other.hasVersion(entry.dot()) || !other.vector().covers(version)) {
      return entry.withRemoval(entry.coverBoundMs(), /* newLifetime= */ null);
    }
    WriterEntry removed = entry.withRemoval(writer.getHigherBoundMs(index), version.getLifetime());
    WriterEntry superseded = other.vector().findEntry(entry.dot());
    return superseded == null ? removed : removed.merge(superseded);
  }
}
