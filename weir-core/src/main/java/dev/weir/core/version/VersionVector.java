package dev.weir.core.version;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The dots that a state or a context has seen, by actor. Immutable. */
public final class VersionVector {
  public static final VersionVector EMPTY = new VersionVector(List.of());

  /**
   * One actor's dots.
   *
   * @param updatedAtMs the timestamp of the latest write that created or replaced one of them; for
   *     a writer, one with its highest sequence. Once the watermark passes it, no replica holds a
   *     replaced one. Equality ignores it.
   */
  record Entry(Actor actor, Coverage coverage, long updatedAtMs) {
    /**
     * A lower sequence does not renew an entry, whichever arrives first. An entry that one replica
     * alone renewed would outlive the others' copies, spread, and replace a restarted sequence.
     */
    Entry merge(Entry other) {
      if (coverage instanceof Coverage.Prefix prefix
          && other.coverage instanceof Coverage.Prefix otherPrefix
          && otherPrefix.sequence() != prefix.sequence()) {
        return otherPrefix.sequence() < prefix.sequence() ? this : other;
      }
      return new Entry(
          actor, coverage.merge(other.coverage), Math.max(updatedAtMs, other.updatedAtMs));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Entry entry
          && actor.equals(entry.actor)
          && coverage.equals(entry.coverage);
    }

    @Override
    public int hashCode() {
      return 31 * actor.hashCode() + coverage.hashCode();
    }
  }

  /** Sorted by actor, with no actor twice. */
  final List<Entry> entries;

  VersionVector(List<Entry> entries) {
    this.entries = List.copyOf(entries);
  }

  static VersionVector of(Version version) {
    Dot dot = version.dot();
    return new VersionVector(
        List.of(new Entry(dot.actor(), Coverage.of(dot), version.timestampMs())));
  }

  public boolean covers(Dot dot) {
    Entry entry = findEntry(dot.actor());
    return entry != null && entry.coverage().covers(dot);
  }

  /** Returns the highest sequence seen from {@code writer}. */
  public OptionalLong getSequence(Actor writer) {
    Entry entry = findEntry(writer);
    return entry != null && entry.coverage() instanceof Coverage.Prefix prefix
        ? OptionalLong.of(prefix.sequence())
        : OptionalLong.empty();
  }

  /** Returns whether {@code dot} is covered by an entry that last changed before {@code timeMs}. */
  public boolean coversSinceBefore(Dot dot, long timeMs) {
    Entry entry = findEntry(dot.actor());
    return entry != null && entry.updatedAtMs() < timeMs && entry.coverage().covers(dot);
  }

  public int getActorCount() {
    return entries.size();
  }

  /** Returns a 64-bit hash of the covered dots, which is part of the hash tree format. */
  public long getHash() {
    HashStream64 stream = Key.HASHER.hashStream();
    for (Entry entry : entries) {
      stream.putBoolean(entry.actor().isWriter()).putByteArray(entry.actor().id());
      if (entry.coverage() instanceof Coverage.Prefix prefix) {
        stream.putLong(prefix.sequence()).putLongArray(prefix.digests());
      } else {
        stream.putLongArray(((Coverage.Ranges) entry.coverage()).bounds());
      }
    }
    return stream.getAsLong();
  }

  public VersionVector merge(VersionVector other) {
    if (entries.isEmpty() || other.entries.isEmpty()) {
      return entries.isEmpty() ? other : this;
    }
    List<Entry> merged = new ArrayList<>(Math.max(entries.size(), other.entries.size()));
    int index = 0;
    int otherIndex = 0;
    while (index < entries.size() || otherIndex < other.entries.size()) {
      int order =
          index == entries.size()
              ? 1
              : otherIndex == other.entries.size()
                  ? -1
                  : entries.get(index).actor().compareTo(other.entries.get(otherIndex).actor());
      if (order == 0) {
        merged.add(entries.get(index++).merge(other.entries.get(otherIndex++)));
      } else {
        merged.add(order < 0 ? entries.get(index++) : other.entries.get(otherIndex++));
      }
    }
    return new VersionVector(merged);
  }

  /** Detects the main job's case: one writer, of which {@code other} has a later sequence. */
  boolean isReplacedBy(VersionVector other) {
    if (entries.size() != 1 || other.entries.size() != 1) {
      return false;
    }
    Entry entry = entries.get(0);
    Entry otherEntry = other.entries.get(0);
    return entry.coverage() instanceof Coverage.Prefix prefix
        && otherEntry.coverage() instanceof Coverage.Prefix otherPrefix
        && prefix.sequence() < otherPrefix.sequence()
        && entry.actor().equals(otherEntry.actor());
  }

  private @Nullable Entry findEntry(Actor actor) {
    int low = 0;
    int high = entries.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Entry entry = entries.get(middle);
      int order = entry.actor().compareTo(actor);
      if (order == 0) {
        return entry;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VersionVector vector && entries.equals(vector.entries);
  }

  @Override
  public int hashCode() {
    return entries.hashCode();
  }

  @Override
  public String toString() {
    return entries.toString();
  }
}
