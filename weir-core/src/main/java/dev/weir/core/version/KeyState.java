package dev.weir.core.version;

import dev.weir.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A dotted version vector set: the state of one key, or one write to it. Immutable.
 *
 * <p>Invariant: {@code versions} is sorted by dot, and {@code vector} has an entry or a range for
 * each of them. A version that is covered but not held has been replaced.
 *
 * <p>Code on the write path loops over these lists by index: the JIT compiler does not remove their
 * iterators (journal/write-path-speed.md).
 */
public record KeyState(VersionVector vector, List<Version> versions) {
  public static final KeyState EMPTY = new KeyState(VersionVector.EMPTY, List.of());

  private static final long COST_BYTES_PER_ENTRY = 512;

  /** One list class for the usual sizes keeps the calls on the write path monomorphic. */
  public KeyState {
    versions = List.copyOf(versions);
  }

  /** As {@link #ofWrite(Version, long, VersionVector)}, with the default grace period. */
  public static KeyState ofWrite(Version version, VersionVector context) {
    return ofWrite(
        version,
        Bounds.computeBoundMs(version, version.timestampMs(), Bounds.DEFAULT_GRACE_MS),
        context);
  }

  /**
   * Returns a write that replaces {@code context} and its own writer's earlier sequences. No read
   * yields a floor above a later write's horizon, so a made-up context cannot cover future writes.
   */
  public static KeyState ofWrite(Version version, long boundMs, VersionVector context) {
    return ofEntry(version, Coverage.of(version, boundMs), context);
  }

  /**
   * As {@link #ofWrite(Version, long, VersionVector)}, with {@link WriterEntry#expiresAtMs}.
   * Release 0.3.0 cannot decode the result.
   */
  public static KeyState ofDatedWrite(Version version, long boundMs, VersionVector context) {
    if (!version.dot().actor().isWriter() || version.expiresAtMs() == Version.NEVER_EXPIRES) {
      return ofWrite(version, boundMs, context);
    }
    var entry =
        new WriterEntry(
            version.dot(), version.timestampMs(), boundMs, boundMs, version.expiresAtMs());
    return ofEntry(version, WriterCoverage.of(entry), context);
  }

  private static KeyState ofEntry(Version version, Coverage entry, VersionVector context) {
    var write = new KeyState(VersionVector.of(entry), List.of(version));
    return new KeyState(context.limitFloors(version.horizonMs()), List.of()).merge(write);
  }

  /**
   * Returns the join of both states. It is commutative, associative and idempotent, and reads no
   * clock: see {@link StateJoin}. Where both hold an equal version, the result has this state's
   * object.
   *
   * <p>The exception is a writer floor of release 0.2.0. A write that meets a higher entry before
   * the floor that drops that entry leaves no trace. It is then absent but not replaced, so the
   * next merge of that write gives the order-independent result.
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
    if (vector.floors.isEmpty() && other.vector.floors.isEmpty()) {
      return isSameSingleWrite(other) ? this : new StateJoin(this, other).joinStates();
    }
    PrunedVersionBounds floors = vector.floors.merge(other.vector.floors);
    return new StateJoin(applyFloors(floors), other.applyFloors(floors)).joinStates();
  }

  /**
   * Detects the usual client write: this is one write without a context, and merging it into {@code
   * current} gives this state.
   */
  public boolean isSingleWriteReplacing(KeyState current) {
    return versions.size() == 1
        && vector.floors.isEmpty()
        && vector.countEntries() == 1
        && (current.isEmpty() || current.vector.isReplacedBy(vector));
  }

  /** Detects the usual case of a read: two replicas' copies differ at most in their payloads. */
  private boolean isSameSingleWrite(KeyState other) {
    if (versions.size() != 1 || other.versions.size() != 1) {
      return false;
    }
    Version copy = versions.get(0);
    Version otherCopy = other.versions.get(0);
    return copy.kind() == otherCopy.kind()
        && copy.hasReachedTtl() == otherCopy.hasReachedTtl()
        && copy.equals(otherCopy)
        && vector.equals(other.vector);
  }

  /**
   * Returns this state with its floors raised to {@code floors}, and without the entries, ranges
   * and versions below them. A retry can be later than its entry, and a floor that drops the entry
   * replaces both.
   *
   * @return this object if that changes nothing
   */
  public KeyState applyFloors(PrunedVersionBounds floors) {
    if (floors.isEmpty()) {
      return this;
    }
    List<Coverage> coverages = new ArrayList<>(vector.coverages.size());
    for (Coverage coverage : vector.coverages) {
      Coverage remaining = coverage.applyFloors(floors, this::hasVersion);
      if (remaining != null) {
        coverages.add(remaining);
      }
    }
    var floored = new VersionVector(coverages, floors);
    KeyState result =
        new KeyState(floored, versions)
            .retainVersions(version -> !floors.covers(version) && floored.hasEntry(version));
    return result.equals(this) ? this : result;
  }

  /** Returns whether merging {@code other} would change this state's versions. */
  public boolean lacksWritesOf(KeyState other) {
    return !merge(other).versions.equals(versions);
  }

  /**
   * Forgets the writes whose bounds {@code watermarkMs} has passed. That changes no read, and no
   * merge of a write whose horizon is at least {@code watermarkMs}.
   *
   * @return this object if there are none
   */
  public KeyState collect(long watermarkMs) {
    return StateCollector.hasPassedEntry(this, watermarkMs)
        ? StateCollector.collectState(applyFloors(vector.floors), watermarkMs)
        : this;
  }

  /**
   * A value whose bound {@code watermarkMs} has passed is expired whatever wall time says, because
   * the entry of a write that replaced it may be collected.
   */
  public KeyState dropPassedVersions(long watermarkMs) {
    return hasExpiringVersion() ? StateCollector.dropPassedVersions(this, watermarkMs) : this;
  }

  /** Returns {@code watermarkMs}, or the least bound of a version with a TTL that must stay. */
  public long limitWatermark(long watermarkMs, Predicate<Version> isRetained) {
    long limitMs = watermarkMs;
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      if (version.expiresAtMs() != Version.NEVER_EXPIRES
          && getBoundMs(version) < limitMs
          && isRetained.test(version)) {
        limitMs = getBoundMs(version);
      }
    }
    return limitMs;
  }

  /** For a state that stores have read, whose values have not reached their TTLs. */
  public long limitWatermark(long watermarkMs) {
    return limitWatermark(
        watermarkMs, it -> it.kind() == Version.Kind.VALUE && !it.hasReachedTtl());
  }

  /**
   * Returns the versions that a read shows while they are live: one copy of each write that has not
   * passed {@code watermarkMs}, and that no other origin hides.
   */
  public KeyState selectVisibleVersions(long watermarkMs) {
    KeyState current = dropPassedVersions(watermarkMs);
    return vector.hasSharedActorId()
        ? new KeyState(vector, CrossOriginRule.selectVisibleVersions(this, current.versions))
        : current;
  }

  public boolean hasExpiringVersion() {
    for (int i = 0; i < versions.size(); i++) {
      if (versions.get(i).expiresAtMs() != Version.NEVER_EXPIRES) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the watermark above which a store calls {@link #collect}, or {@link Long#MAX_VALUE}.
   */
  public long getCollectionTimeMs() {
    return StateCollector.getCollectionTimeMs(this);
  }

  /** Returns whether this is one write with a finite bound, of which collection leaves nothing. */
  public boolean isCollectedWhole() {
    return versions.size() == 1
        && vector.floors.isEmpty()
        && vector.countEntries() == 1
        && getCollectionTimeMs() != Bounds.PERMANENT;
  }

  /** Returns this state with the other versions marked as replaced. */
  public KeyState retainVersions(Predicate<Version> filter) {
    if (versions.size() == 1) {
      return new KeyState(vector, filter.test(versions.get(0)) ? versions : List.of());
    }
    return new KeyState(vector, versions.stream().filter(filter).toList());
  }

  /**
   * Returns this state as if the versions with {@code dots} had not been written. A vector does not
   * say which write added an entry, so the result covers only its own versions.
   *
   * @return this object if it holds none of them
   */
  public KeyState discardVersions(Set<Dot> dots) {
    if (versions.stream().noneMatch(version -> dots.contains(version.dot()))) {
      return this;
    }
    return StateParts.isolateVersions(
        this, versions.stream().filter(version -> !dots.contains(version.dot())).toList());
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

  public @Nullable Version findVersion(Dot dot) {
    if (versions.size() == 1) {
      Version only = versions.get(0);
      return only.dot().equals(dot) ? only : null;
    }
    int index =
        SortedLists.findIndex(versions, dot, (version, key) -> version.dot().compareTo(key));
    return index < 0 ? null : versions.get(index);
  }

  /** Throws {@link IllegalStateException} if a version lacks its entry or range. */
  public void checkInvariant() {
    for (int i = 0; i < versions.size(); i++) {
      if (!vector.hasEntry(versions.get(i))) {
        throw new IllegalStateException("the vector has no entry for the version at index=" + i);
      }
    }
  }

  /** Returns the bound on this cluster's stamp clock. */
  public long getBoundMs(Version heldVersion) {
    return StateCollector.getBoundMs(vector, heldVersion);
  }

  public boolean hasVersion(Dot dot) {
    return findVersion(dot) != null;
  }

  public int countLiveVersions(long nowMs) {
    int count = 0;
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      count += version.isLive(nowMs) ? 1 : 0;
    }
    return count;
  }

  /** Counts the versions, entries and ranges, which determine the cost of an operation. */
  public int countMetadataEntries() {
    return versions.size() + vector.countEntries();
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

  /** As {@link #getValueBytes()}, for the versions that {@code filter} accepts. */
  public long getValueBytes(Predicate<Version> filter) {
    long total = 0;
    for (int i = 0; i < versions.size(); i++) {
      total += filter.test(versions.get(i)) ? versions.get(i).valueLength() : 0;
    }
    return total;
  }

  /** Returns whether this state has all its values, and so can be stored. */
  public boolean isLoaded() {
    for (Version version : versions) {
      if (version.kind() == Version.Kind.VALUE && !version.hasLoadedValue()) {
        return false;
      }
    }
    return true;
  }

  /** Returns this state without values and locations. */
  public KeyState toMetadata() {
    return mapVersions(version -> version.withLocation(0));
  }

  /** Counts the metadata entries beyond those that an ordinary key can have. */
  public int countExcessEntries() {
    return Math.max(0, countMetadataEntries() - Limits.UNMETERED_METADATA_ENTRY_COUNT);
  }

  /** Returns {@link #getValueBytes} plus the equivalent, in CPU time, of any excess metadata. */
  public long getCostBytes() {
    return getValueBytes() + COST_BYTES_PER_ENTRY * countExcessEntries();
  }

  public boolean isEmpty() {
    return vector.isEmpty();
  }
}
