package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from reviving what format 1 had deleted. That format had no marker of a deleted
 * value, and let its writer restart the sequence. A <em>delete entry</em> therefore records a
 * backup's delete permanently, under a derived actor, so that it covers no write.
 */
public record Format1Deletes(long clusterId) {
  private static final int ACTOR_ID_BYTES = Long.BYTES + 3;

  /** Marks a writer's entry that names only the sequences below its own. */
  private static final long PREDECESSORS_DIGEST = -1;

  /** The entries that the migration of this cluster's own directories has written. */
  public static final Format1Deletes MIGRATED = new Format1Deletes(0);

  public static boolean isDeleteEntry(Coverage coverage) {
    return coverage.getLatestTimeMs() >= SourceEntries.ABOVE_ALL_FLOORS_MS;
  }

  VersionVector encodeDeletes(KeyState backup) {
    return VersionVector.mergeAll(
        backup.vector().coverages.stream()
            .map(
                it ->
                    it instanceof WriterCoverage writer
                        ? encodeDelete(backup, writer)
                        : encodeDelete(backup, (RangeCoverage) it))
            .filter(Objects::nonNull)
            .map(VersionVector::of)
            .toList());
  }

  /**
   * Returns {@code backup} without the values that a delete entry or a later, lower sequence in
   * {@code current} shows to be deleted.
   *
   * @param isFromSource whether a version of {@code current} was written in the backup's cluster
   */
  KeyState omitDeletedValues(KeyState backup, KeyState current, Predicate<Version> isFromSource) {
    List<Coverage> coverages = new ArrayList<>(backup.vector().coverages);
    for (Version version : current.versions()) {
      if (backup.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer
          && writer.markers.get(0).dot().comparePosition(version.dot()) > 0
          && writer.getLatestTimeMs() < version.writtenAtMs()
          && isFromSource.test(version)) {
        coverages.remove(writer);
      }
    }
    for (Version version : backup.versions()) {
      if (version.dot().actor().isWriter() && isDeletedSince(backup, version, current)) {
        coverages.remove(backup.vector().findCoverage(version.dot().actor()));
      }
    }
    var vector = new VersionVector(coverages, Floors.NONE);
    return new KeyState(vector, backup.versions())
        .retainVersions(
            version -> vector.hasEntry(version) && !isDeletedSince(backup, version, current));
  }

  /** A value that {@code backup} holds beside a delete of the same sequence is its sibling. */
  private boolean isDeletedSince(KeyState backup, Version version, KeyState current) {
    Actor actor = version.dot().actor();
    return isDeleted(version, current)
        && !(backup.vector().findCoverage(actor) instanceof WriterCoverage writer
            && encodeDelete(backup, writer) instanceof WriterCoverage known
            && current.vector().findCoverage(known.actor()) instanceof WriterCoverage entry
            && getLatestDelete(known).comparePosition(getLatestDelete(entry)) >= 0);
  }

  /**
   * Returns whether a delete entry of {@code state} names {@code version} or a higher sequence.
   *
   * @param timeMs when {@code version} was written, since a restore changes its timestamp
   */
  boolean hasDeleted(KeyState state, Version version, long timeMs) {
    Dot dot = version.dot();
    boolean isLaterSequence =
        state.vector().findCoverage(deriveActor(dot.actor())) instanceof WriterCoverage entry
            && (dot.epoch() > 0 || dot.sequence() > getLatestDelete(entry).sequence());
    return !isLaterSequence && isDeleted(version.withStamp(timeMs, 0), state);
  }

  private static Dot getLatestDelete(WriterCoverage entry) {
    return entry.markers.get(entry.markers.size() - 1).dot();
  }

  private boolean isDeleted(Version version, KeyState current) {
    Dot dot = version.dot();
    Coverage entry = current.vector().findCoverage(deriveActor(dot.actor()));
    if (entry == null || version.kind() == Version.Kind.TOMBSTONE || current.hasVersion(dot)) {
      return false;
    }
    if (!(entry instanceof WriterCoverage writer)) {
      long counter = SourceEntries.MIN_ORIGIN_COUNTER + dot.sequence();
      return entry.covers(Version.ofTombstone(new Dot(entry.actor(), counter, 0), 0));
    }
    Dot delete = getLatestDelete(writer);
    if (delete.digest() == PREDECESSORS_DIGEST && dot.sequence() >= delete.sequence()) {
      return false;
    }
    long maxSkewMs = dot.sequence() <= delete.sequence() ? Format1.COLLECTION_DELAY_MS : 0;
    return version.timestampMs() < delete.epoch() + maxSkewMs;
  }

  /** The entry has the time of the delete as its epoch, so the latest delete remains. */
  public @Nullable Coverage encodeDelete(KeyState backup, WriterCoverage writer) {
    for (Marker marker : writer.markers) {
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
    return replaced == null || replaced.getLastCounter() >= SourceEntries.MIN_ORIGIN_COUNTER
        ? null
        : new RangeCoverage(
            deriveActor(ranges.actor()),
            LongStream.of(replaced.limits())
                .map(limit -> SourceEntries.MIN_ORIGIN_COUNTER + limit)
                .toArray(),
            SourceEntries.ABOVE_ALL_FLOORS_MS,
            Bounds.PERMANENT);
  }

  /** Returns an entry for the actor's writes before those that {@code state} holds. */
  public VersionVector encodePredecessors(KeyState state, Coverage coverage) {
    Coverage entry =
        coverage instanceof WriterCoverage writer
            ? Objects.requireNonNullElse(
                encodeDelete(state, writer),
                encodeEntry(writer.markers.get(0), PREDECESSORS_DIGEST))
            : encodeDelete(state, (RangeCoverage) coverage);
    return entry == null ? VersionVector.EMPTY : VersionVector.of(entry);
  }

  /** Returns whether {@link #encodePredecessors} alone creates {@code entry} in a migration. */
  public static boolean isPredecessorEntry(Coverage entry) {
    return !(entry instanceof WriterCoverage writer)
        || getLatestDelete(writer).digest() == PREDECESSORS_DIGEST;
  }

  private Coverage encodeEntry(Marker marker, long digest) {
    Actor actor = deriveActor(marker.dot().actor());
    var dot = new Dot(actor, marker.timestampMs(), marker.dot().sequence(), digest);
    return WriterCoverage.of(new Marker(dot, SourceEntries.ABOVE_ALL_FLOORS_MS, Bounds.PERMANENT));
  }

  public Actor deriveActor(Actor actor) {
    return new Actor(
        actor.isWriter(),
        ByteBuffer.allocate(ACTOR_ID_BYTES)
            .putLong(Key.HASHER.hashLongLongToLong(clusterId, actor.getHash()))
            .array());
  }
}
