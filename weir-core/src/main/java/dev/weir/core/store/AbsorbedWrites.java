package dev.weir.core.store;

import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterEntry;
import org.jspecify.annotations.Nullable;

/**
 * Lets repair find each change, which it does only through a version above the watermark.
 *
 * <p>Invariant: a write that changes a key leaves a version at its timestamp or later. A join can
 * <em>absorb</em> a write: a superseded one keeps its context or its entry but not its version, and
 * a retry with a shorter TTL does not keep its timestamp. Each leaves a tombstone, which covers
 * nothing and lasts until the watermark passes it. Every node and every replay derives the same.
 */
final class AbsorbedWrites {
  private AbsorbedWrites() {}

  /** Returns {@code joined}, the join of the other two states, if it has absorbed no write. */
  static KeyState addTombstone(KeyState current, KeyState delta, KeyState joined) {
    Version absorbed = findAbsorbedWrite(delta, current, joined);
    if (absorbed == null) {
      absorbed = findAbsorbedWrite(current, delta, joined);
    }
    if (absorbed == null) {
      return joined;
    }
    long horizonMs =
        absorbed.dot().actor().origin().isForeign() ? absorbed.timestampMs() : absorbed.horizonMs();
    Version tombstone =
        Version.ofTombstone(DotGenerator.deriveAbsorbedWriteDot(absorbed), absorbed.writtenAtMs())
            .withStamp(absorbed.timestampMs(), horizonMs);
    return joined.merge(KeyState.ofWrite(tombstone, tombstone.timestampMs(), VersionVector.EMPTY));
  }

  /**
   * Returns the latest version of {@code source}, if it is later than all of {@code joined} and has
   * changed its own dot in {@code target}, or replaced a value there.
   */
  private static @Nullable Version findAbsorbedWrite(
      KeyState source, KeyState target, KeyState joined) {
    Version latest = findLatestVersion(source);
    Version latestJoined = findLatestVersion(joined);
    if (latest == null
        || (latestJoined != null && latestJoined.timestampMs() >= latest.timestampMs())) {
      return null;
    }
    WriterEntry entry = joined.vector().findEntry(latest.dot());
    if (entry != null && !entry.equals(target.vector().findEntry(latest.dot()))) {
      return latest;
    }
    Version copy = joined.findVersion(latest.dot());
    if (copy != null) {
      Version known = target.findVersion(latest.dot());
      return known == null || known.horizonMs() < copy.horizonMs() ? latest : null;
    }
    boolean hasReplacedValue =
        target.versions().stream()
            .anyMatch(it -> it.kind() != Version.Kind.TOMBSTONE && !joined.hasVersion(it.dot()));
    return hasReplacedValue ? latest : null;
  }

  private static @Nullable Version findLatestVersion(KeyState state) {
    Version latest = null;
    for (int i = 0; i < state.versions().size(); i++) {
      Version version = state.versions().get(i);
      if (latest == null || version.timestampMs() > latest.timestampMs()) {
        latest = version;
      }
    }
    return latest;
  }
}
