package dev.weir.core.version;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One write that nothing has replaced yet. Equality covers the dot, timestamp and expiry, which are
 * the same on all converged replicas, and ignores the payload.
 *
 * @param timestampMs when the version entered this cluster, which is what repair goes by
 * @param writtenAtMs the time that clients see: {@code timestampMs}, unless it was restored
 * @param expiresAtMs absolute time, or {@link #NEVER_EXPIRES}
 * @param valueLength 0 unless {@code kind} is {@link Kind#VALUE}
 * @param value null unless {@code kind} is {@link Kind#VALUE} and the value has been loaded
 * @param location where the local store keeps the value, or 0; never sent to another node
 */
public record Version(
    Dot dot,
    long timestampMs,
    long writtenAtMs,
    long expiresAtMs,
    Kind kind,
    int valueLength,
    byte @Nullable [] value,
    long location) {

  public static final long NEVER_EXPIRES = Long.MAX_VALUE;

  /**
   * How far a clock that stamps versions may be from the cluster's median. It exceeds any network
   * delay that distorts a clock sample on a usable link.
   */
  public static final long MAX_CLOCK_SKEW_MS = 2_000;

  /** The ordinal is part of the storage and peer formats. */
  public enum Kind {
    VALUE,
    TOMBSTONE,
    /** A former {@link #VALUE} whose bytes were freed after its expiry time. */
    EXPIRED
  }

  public static Version ofValue(Dot dot, long timestampMs, long expiresAtMs, byte[] value) {
    return new Version(
        dot, timestampMs, timestampMs, expiresAtMs, Kind.VALUE, value.length, value, 0);
  }

  public static Version ofTombstone(Dot dot, long timestampMs) {
    return new Version(dot, timestampMs, timestampMs, NEVER_EXPIRES, Kind.TOMBSTONE, 0, null, 0);
  }

  /** Returns this version as an index keeps it: without the value, and with its location. */
  public Version withLocation(long newLocation) {
    return new Version(
        dot, timestampMs, writtenAtMs, expiresAtMs, kind, valueLength, null, newLocation);
  }

  public Version withValue(byte[] loadedValue) {
    return new Version(
        dot, timestampMs, writtenAtMs, expiresAtMs, kind, valueLength, loadedValue, location);
  }

  Version withTimestamp(long newTimestampMs) {
    return new Version(
        dot, newTimestampMs, writtenAtMs, expiresAtMs, kind, valueLength, value, location);
  }

  public Version toExpired() {
    return new Version(dot, timestampMs, writtenAtMs, expiresAtMs, Kind.EXPIRED, 0, null, 0);
  }

  /** Returns whether a read at {@code nowMs} shows this version. */
  public boolean isLive(long nowMs) {
    return kind == Kind.VALUE && expiresAtMs > nowMs;
  }

  /** Returns the time of the delete or the expiry, or {@link Long#MAX_VALUE}. */
  public long getEndTimeMs() {
    return kind == Kind.TOMBSTONE ? timestampMs : Math.max(timestampMs, expiresAtMs);
  }

  /** Returns this version's term in a hash tree. Freeing an expired value does not change it. */
  public long getHash(Key key) {
    long actorHash =
        Key.HASHER.hashBytesToLong(dot.actor().id()) + (dot.actor().isWriter() ? 1 : 0);
    long dotHash = Key.HASHER.hashLongLongLongToLong(actorHash, dot.sequence(), dot.digest());
    long timeHash = Key.HASHER.hashLongLongToLong(timestampMs, expiresAtMs);
    return Key.HASHER.hashLongLongLongToLong(key.getHash(), dotHash, timeHash);
  }

  /**
   * Merges two copies of one dot, which differ when a retry was stamped again. The earliest stamp
   * wins, so that a retry changes nothing. On a tie this copy is kept, with its payload.
   */
  Version merge(Version other) {
    boolean otherIsEarlier =
        other.timestampMs < timestampMs
            || (other.timestampMs == timestampMs && other.expiresAtMs < expiresAtMs);
    return otherIsEarlier ? other : this;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Version version
        && timestampMs == version.timestampMs
        && expiresAtMs == version.expiresAtMs
        && dot.equals(version.dot);
  }

  @Override
  public int hashCode() {
    return Objects.hash(dot, timestampMs, expiresAtMs);
  }

  @Override
  public String toString() {
    return kind + "(" + dot.actor() + ":" + dot.sequence() + " at " + timestampMs + ")";
  }
}
