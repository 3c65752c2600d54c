package dev.weir.core.version;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A dotted version vector set: the state of one key, or one write to it. Immutable.
 *
 * <p>Invariant: {@code versions} is sorted by dot, and {@code vector} covers each of them. A dot
 * that is covered but not held has been replaced.
 *
 * <p>Code on the write path loops over these lists by index: the JIT compiler does not remove their
 * iterators (journal/write-path-speed.md).
 */
public record KeyState(VersionVector vector, List<Version> versions) {
  public static final KeyState EMPTY = new KeyState(VersionVector.EMPTY, List.of());

  /**
   * Two nodes' clocks can differ by this much, so a write can be stamped later than the one that
   * replaces it. The replacement is remembered until the watermark has passed both.
   */
  public static final long COLLECTION_DELAY_MS = 2 * Version.MAX_CLOCK_SKEW_MS;

  /** One list class for the usual sizes keeps the calls on the write path monomorphic. */
  public KeyState {
    versions = List.copyOf(versions);
  }

  /** Returns a write that replaces {@code context} and its own writer's earlier sequences. */
  public static KeyState ofWrite(Version version, VersionVector context) {
    return new KeyState(context.merge(VersionVector.of(version)), List.of(version));
  }

  /**
   * Returns the join of both states. It is commutative, associative and idempotent. Where both hold
   * an equal version, the result has this state's object.
   *
   * @return this object if {@code other} adds nothing
   */
  public KeyState merge(KeyState other) {
    if (isEmpty()) {
      return other.isEmpty() ? this : other;
    }
    if (vector.isReplacedBy(other.vector)) {
      return other;
    }
    List<Version> merged = new ArrayList<>(versions.size() + other.versions.size());
    for (Version version : versions) {
      Version otherCopy = other.findVersion(version.dot());
      if (otherCopy != null) {
        merged.add(version.merge(otherCopy));
      } else if (!other.vector.covers(version.dot())) {
        merged.add(version);
      }
    }
    for (Version version : other.versions) {
      if (!vector.covers(version.dot())) {
        merged.add(version);
      }
    }
    if (merged.size() > 1) {
      merged.sort((left, right) -> left.dot().compareTo(right.dot()));
    }
    VersionVector mergedVector = vector.merge(other.vector);
    return merged.equals(versions) && mergedVector.equals(vector)
        ? this
        : new KeyState(mergedVector, merged);
  }

  /** Returns whether merging {@code other} would change this state's versions. */
  public boolean lacksWritesOf(KeyState other) {
    return !merge(other).versions.equals(versions);
  }

  /**
   * Drops the tombstones, expired versions and vector entries that {@code watermarkMs} has passed
   * by {@link #COLLECTION_DELAY_MS}.
   *
   * @return this object if there are none
   */
  public KeyState collect(long watermarkMs) {
    if (getCollectionTimeMs() >= watermarkMs) {
      return this;
    }
    long cutoffMs = watermarkMs - COLLECTION_DELAY_MS;
    KeyState retained = retainVersions(version -> version.getEndTimeMs() >= cutoffMs);
    List<VersionVector.Entry> entries =
        vector.entries.stream()
            .filter(entry -> retained.hasActor(entry.actor()) || outlivesVersions(entry, cutoffMs))
            .toList();
    return new KeyState(new VersionVector(entries), retained.versions);
  }

  /**
   * A writer's entry is collected with its last version. Replicas agree on that version's time, but
   * not on the entry's, which a retry may have raised on one of them. The exception is an entry
   * with a replaced dot at its highest sequence: its time is that of the replacing write.
   */
  private boolean outlivesVersions(VersionVector.Entry entry, long cutoffMs) {
    return entry.updatedAtMs() >= cutoffMs
        && !(entry.coverage() instanceof Coverage.Prefix prefix
            && prefix.digests().length == countVersions(entry.actor()));
  }

  private long countVersions(Actor actor) {
    return versions.stream().filter(version -> version.dot().actor().equals(actor)).count();
  }

  /** Returns the watermark above which {@link #collect} has work, or {@link Long#MAX_VALUE}. */
  public long getCollectionTimeMs() {
    return Math.min(getEarliestEndTimeMs(), Long.MAX_VALUE - COLLECTION_DELAY_MS)
        + COLLECTION_DELAY_MS;
  }

  /** Covers the versions, and the vector entries of actors without one. */
  private long getEarliestEndTimeMs() {
    long earliestMs = Long.MAX_VALUE;
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      earliestMs = Math.min(earliestMs, version.getEndTimeMs());
    }
    for (int i = 0; i < vector.entries.size(); i++) {
      VersionVector.Entry entry = vector.entries.get(i);
      if (!hasActor(entry.actor())) {
        earliestMs = Math.min(earliestMs, entry.updatedAtMs());
      }
    }
    return earliestMs;
  }

  /**
   * Undoes the writes stamped before {@code timeMs}. A vector does not record which write replaced
   * which dot, so the later versions keep only their own dots and lose their contexts.
   */
  public KeyState discardWritesBefore(long timeMs) {
    List<Version> retained =
        versions.stream().filter(version -> version.timestampMs() >= timeMs).toList();
    VersionVector ownDots = VersionVector.EMPTY;
    for (Version version : retained) {
      ownDots = ownDots.merge(VersionVector.of(version));
    }
    return new KeyState(ownDots, retained);
  }

  /** Returns the earliest time of any version or vector entry, or {@link Long#MAX_VALUE}. */
  public long getOldestTimeMs() {
    long oldestMs = getEarliestEndTimeMs();
    for (Version version : versions) {
      oldestMs = Math.min(oldestMs, version.timestampMs());
    }
    return oldestMs;
  }

  /** Returns whether merging would add {@code version}, or give its dot an earlier stamp. */
  public boolean lacksVersion(Version version) {
    Version held = findVersion(version.dot());
    return held == null ? !vector.covers(version.dot()) : !held.merge(version).equals(held);
  }

  public boolean hasReplaced(Dot dot) {
    return vector.covers(dot) && findVersion(dot) == null;
  }

  /** Returns whether a write before {@code timeMs} replaced a version that {@code other} holds. */
  public boolean replacedVersionBefore(KeyState other, long timeMs) {
    for (Version version : other.versions) {
      if (vector.coversSinceBefore(version.dot(), timeMs) && findVersion(version.dot()) == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns this state with the other versions marked as replaced. */
  public KeyState retainVersions(Predicate<Version> filter) {
    return new KeyState(vector, versions.stream().filter(filter).toList());
  }

  /** Returns this state with other payloads. {@code mapper} must keep each version's dot. */
  public KeyState mapVersions(UnaryOperator<Version> mapper) {
    if (versions.size() == 1) {
      return new KeyState(vector, List.of(mapper.apply(versions.get(0))));
    }
    List<Version> mapped = new ArrayList<>(versions);
    mapped.replaceAll(mapper);
    return new KeyState(vector, mapped);
  }

  /**
   * Returns this state as if each of its writes were retried at {@code nowMs}, which puts it above
   * the watermark. Dots, expiry times and the times that clients see do not change.
   */
  public KeyState restamp(long nowMs) {
    List<VersionVector.Entry> entries = new ArrayList<>(vector.entries);
    entries.replaceAll(
        entry ->
            new VersionVector.Entry(
                entry.actor(), entry.coverage(), Math.max(nowMs, entry.updatedAtMs())));
    return new KeyState(new VersionVector(entries), versions)
        .mapVersions(version -> version.withTimestamp(Math.max(nowMs, version.timestampMs())));
  }

  public @Nullable Version findVersion(Dot dot) {
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      if (version.dot().equals(dot)) {
        return version;
      }
    }
    return null;
  }

  public int countLiveVersions(long nowMs) {
    int count = 0;
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      count += version.isLive(nowMs) ? 1 : 0;
    }
    return count;
  }

  /** Returns the total length of the values, loaded or not. */
  public long getValueBytes() {
    long total = 0;
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      total += version.valueLength();
    }
    return total;
  }

  public boolean isEmpty() {
    return vector.entries.isEmpty();
  }

  boolean hasActor(Actor actor) {
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      if (version.dot().actor().equals(actor)) {
        return true;
      }
    }
    return false;
  }
}
