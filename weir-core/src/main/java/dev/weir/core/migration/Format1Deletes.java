package dev.weir.core.migration;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ClusterOrigin;
import dev.weir.core.version.Coverage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Format1;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.RangeCoverage;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriterCoverage;
import dev.weir.core.version.WriterEntry;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from reviving what format 1 had deleted. That format had no marker of a deleted
 * value, and let its writer restart the sequence. A <em>delete entry</em> therefore records a
 * backup's delete permanently, under a derived actor, so that it covers no write.
 */
record Format1Deletes(long clusterId) {
  private static final int ACTOR_ID_BYTES = Long.BYTES + 3;

  /** Marks a writer's entry that names only the sequences below its own. */
  private static final long PREDECESSORS_DIGEST = -1;

  /** The entries that the migration of this cluster's own directories has written. */
  static final Format1Deletes MIGRATED = new Format1Deletes(0);

  static boolean isDeleteEntry(Coverage coverage) {
    return coverage.getLatestTimeMs() >= ImportEntries.ABOVE_ALL_FLOORS_MS;
  }

  /**
   * Returns whether a delete entry of {@code state} names {@code version} or a higher sequence.
   *
   * @param timeMs when {@code version} was written, since a restore changes its timestamp
   * @param holderFilter selects the origins whose entries count
   */
  boolean hasDeleted(
      KeyState state, Version version, long timeMs, Predicate<ClusterOrigin> holderFilter) {
    Dot dot = version.dot();
    Actor actor = deriveActor(dot.actor().withOrigin(ClusterOrigin.LOCAL));
    return version.kind() != Version.Kind.TOMBSTONE
        && Stream.concat(
                Stream.ofNullable(state.vector().findCoverage(actor)),
                state.vector().listOtherOrigins(actor).stream())
            .filter(it -> holderFilter.test(it.actor().origin()))
            .filter(
                it -> !actor.isWriter() || !state.hasVersion(dot.withOrigin(it.actor().origin())))
            .anyMatch(it -> namesDot(it, dot, timeMs));
  }

  private static boolean namesDot(Coverage entry, Dot dot, long timeMs) {
    if (!(entry instanceof WriterCoverage writer)) {
      long counter = RangeCoverage.MAX_WRITE_COUNT + dot.sequence();
      return entry.covers(Version.ofTombstone(new Dot(entry.actor(), counter, 0), 0));
    }
    Dot delete = getLatestDelete(writer);
    if (dot.epoch() > 0
        || (delete.digest() == PREDECESSORS_DIGEST && dot.sequence() >= delete.sequence())) {
      return false;
    }
    long maxSkewMs = dot.sequence() <= delete.sequence() ? Format1.COLLECTION_DELAY_MS : 0;
    return timeMs < delete.epoch() + maxSkewMs;
  }

  private static Dot getLatestDelete(WriterCoverage entry) {
    return entry.getEntries().get(entry.getEntries().size() - 1).dot();
  }

  /** The entry has the time of the delete as its epoch, so the latest delete remains. */
  @Nullable Coverage encodeDelete(KeyState backup, WriterCoverage writer) {
    for (WriterEntry marker : writer.getEntries()) {
      Version version = backup.findVersion(marker.dot());
      if (version == null || version.kind() == Version.Kind.TOMBSTONE) {
        return encodeEntry(marker, 0);
      }
    }
    return null;
  }

  private @Nullable Coverage encodeDelete(KeyState backup, RangeCoverage ranges) {
    RangeCoverage replaced =
        ranges.removeCounters(
            backup.versions().stream()
                .map(Version::dot)
                .filter(dot -> dot.actor().equals(ranges.actor()))
                .mapToLong(Dot::sequence)
                .toArray());
    // Only a forged context or page has such counters.
    return replaced == null || replaced.getLastCounter() >= RangeCoverage.MAX_WRITE_COUNT
        ? null
        : new RangeCoverage(
            deriveActor(ranges.actor()),
            LongStream.of(replaced.limits())
                .map(limit -> RangeCoverage.MAX_WRITE_COUNT + limit)
                .toArray(),
            ImportEntries.ABOVE_ALL_FLOORS_MS,
            Bounds.PERMANENT);
  }

  /** Returns an entry for the actor's writes before those that {@code state} holds. */
  VersionVector encodePredecessors(KeyState state, Coverage coverage) {
    Coverage entry =
        coverage instanceof WriterCoverage writer
            ? Objects.requireNonNullElse(
                encodeDelete(state, writer),
                encodeEntry(writer.getEntries().get(0), PREDECESSORS_DIGEST))
            : encodeDelete(state, (RangeCoverage) coverage);
    return entry == null ? VersionVector.EMPTY : VersionVector.of(entry);
  }

  /** Returns whether {@link #encodePredecessors} alone creates {@code entry} in a migration. */
  static boolean isPredecessorEntry(Coverage entry) {
    return !(entry instanceof WriterCoverage writer)
        || getLatestDelete(writer).digest() == PREDECESSORS_DIGEST;
  }

  private Coverage encodeEntry(WriterEntry marker, long digest) {
    Actor actor = deriveActor(marker.dot().actor());
    var dot = new Dot(actor, marker.timestampMs(), marker.dot().sequence(), digest);
    return WriterCoverage.of(
        new WriterEntry(dot, ImportEntries.ABOVE_ALL_FLOORS_MS, Bounds.PERMANENT));
  }

  Actor deriveActor(Actor actor) {
    return new Actor(
        actor.isWriter(),
        ByteBuffer.allocate(ACTOR_ID_BYTES)
            .putLong(Key.HASHER.hashLongLongToLong(clusterId, actor.getHash()))
            .array());
  }
}
