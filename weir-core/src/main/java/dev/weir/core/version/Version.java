package dev.weir.core.version;

import dev.weir.protocol.direct.CompressedValue;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One write that nothing has replaced yet. Equality covers the dot and the times, which are the
 * same on all converged replicas, and ignores the payload.
 *
 * @param timestampMs the stamp clock's time when the version entered this cluster; repair goes by
 *     it
 * @param horizonMs the minimum write timestamp that the coordinator of its latest attempt knew. An
 *     entry whose bound is below it does not cover this version, whether or not a replica still
 *     holds that entry.
 * @param writtenAtMs the wall time that clients see
 * @param expiresAtMs wall time, or {@link #NEVER_EXPIRES}
 * @param valueLength 0 unless {@code kind} is {@link Kind#VALUE}
 * @param value null unless {@code kind} is {@link Kind#VALUE} and the value has been loaded
 * @param compressedValue the loaded value in place of {@code value}, from a client's frame until a
 *     store has logged it
 * @param location where the local store keeps the value, or 0; never sent to another node
 * @param isUnconfirmed whether the clocks that stamped the write may have been behind, so that only
 *     a measured age ends its TTL
 * @param arrivalDelayMs {@code timestampMs} minus the stamp of the write; 0 unless it was imported
 * @param timelineTag 0 unless a coordinator of release 0.4 gave the write a TTL; see {@link
 *     LegacyExpiry}. Equality and the hash ignore it.
 * @param copyAge the measured age of this copy of an unconfirmed version, or 0. Inside a store it
 *     is positive, and names an uptime of that directory. A store's read makes it minus the age in
 *     ms, which is true on every node. Equality and the hash ignore it too.
 */
public record Version(
    Dot dot,
    long timestampMs,
    long horizonMs,
    long writtenAtMs,
    long expiresAtMs,
    Kind kind,
    int valueLength,
    byte @Nullable [] value,
    @Nullable CompressedValue compressedValue,
    long location,
    boolean isUnconfirmed,
    long arrivalDelayMs,
    int timelineTag,
    long copyAge) {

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

  public Version(
      Dot dot,
      long timestampMs,
      long horizonMs,
      long writtenAtMs,
      long expiresAtMs,
      Kind kind,
      int valueLength,
      byte @Nullable [] value,
      long location) {
    this(
        dot,
        timestampMs,
        horizonMs,
        writtenAtMs,
        expiresAtMs,
        kind,
        valueLength,
        value,
        /* compressedValue= */ null,
        location,
        /* isUnconfirmed= */ false,
        /* arrivalDelayMs= */ 0,
        /* timelineTag= */ 0,
        /* copyAge= */ 0);
  }

  /** Returns a value with {@code timeMs} on every clock. */
  public static Version ofValue(Dot dot, long timeMs, long expiresAtMs, byte[] value) {
    return new Version(
        dot, timeMs, timeMs, timeMs, expiresAtMs, Kind.VALUE, value.length, value, 0);
  }

  /** Returns a delete with {@code timeMs} on every clock. */
  public static Version ofTombstone(Dot dot, long timeMs) {
    return new Version(dot, timeMs, timeMs, timeMs, NEVER_EXPIRES, Kind.TOMBSTONE, 0, null, 0);
  }

  /** Decompresses a {@link #compressedValue}. */
  @Override
  public byte @Nullable [] value() {
    return compressedValue == null ? value : compressedValue.decompress();
  }

  /** Returns whether {@link #value} is not null, without decompressing it. */
  public boolean hasLoadedValue() {
    return value != null || compressedValue != null;
  }

  public Version withStamp(long newTimestampMs, long newHorizonMs) {
    return new Version(
        dot,
        newTimestampMs,
        newHorizonMs,
        writtenAtMs,
        expiresAtMs,
        kind,
        valueLength,
        value,
        compressedValue,
        location,
        isUnconfirmed,
        arrivalDelayMs,
        timelineTag,
        newTimestampMs == timestampMs ? copyAge : 0);
  }

  public Lifetime getLifetime() {
    return new Lifetime(getWriteStampMs(), writtenAtMs, getTtlMs(), isUnconfirmed, arrivalDelayMs);
  }

  /** The result has this version's payload, and none of the local times of its copy. */
  public Version withLifetime(Lifetime lifetime) {
    return new Version(
        dot,
        lifetime.writeStampMs() + lifetime.arrivalDelayMs(),
        horizonMs,
        lifetime.writtenAtMs(),
        lifetime.ttlMs() == NEVER_EXPIRES
            ? NEVER_EXPIRES
            : lifetime.writtenAtMs() + lifetime.ttlMs(),
        kind,
        valueLength,
        value,
        compressedValue,
        location,
        lifetime.isUnconfirmed(),
        lifetime.arrivalDelayMs(),
        timelineTag,
        /* copyAge= */ 0);
  }

  public Version withUnconfirmed(boolean newIsUnconfirmed) {
    return newIsUnconfirmed == isUnconfirmed
        ? this
        : withLifetime(
            new Lifetime(
                getWriteStampMs(), writtenAtMs, getTtlMs(), newIsUnconfirmed, arrivalDelayMs));
  }

  /**
   * Returns this version as an import at {@code arrivalStampMs} stores it: with the same expiry.
   */
  public Version withArrival(long arrivalStampMs) {
    long writeStampMs = getWriteStampMs();
    long delayMs = Math.max(0, arrivalStampMs - writeStampMs);
    return withLifetime(
        new Lifetime(writeStampMs, writtenAtMs, getTtlMs(), /* isUnconfirmed= */ false, delayMs));
  }

  /** Returns the stamp clock's time of the write, in the cluster that first stored it. */
  public long getWriteStampMs() {
    return timestampMs - arrivalDelayMs;
  }

  public Version withTimelineTag(int newTag) {
    return newTag == timelineTag
        ? this
        : new Version(
            dot,
            timestampMs,
            horizonMs,
            writtenAtMs,
            expiresAtMs,
            kind,
            valueLength,
            value,
            compressedValue,
            location,
            isUnconfirmed,
            arrivalDelayMs,
            newTag,
            copyAge);
  }

  public Version withCopyAge(long newCopyAge) {
    return new Version(
        dot,
        timestampMs,
        horizonMs,
        writtenAtMs,
        expiresAtMs,
        kind,
        valueLength,
        value,
        compressedValue,
        location,
        isUnconfirmed,
        arrivalDelayMs,
        timelineTag,
        newCopyAge);
  }

  public Version withDot(Dot newDot) {
    return new Version(
        newDot,
        timestampMs,
        horizonMs,
        writtenAtMs,
        expiresAtMs,
        kind,
        valueLength,
        value,
        compressedValue,
        location,
        isUnconfirmed,
        arrivalDelayMs,
        /* timelineTag= */ 0,
        /* copyAge= */ 0);
  }

  /** Returns this version as an index keeps it: without the value, and with its location. */
  public Version withLocation(long newLocation) {
    return withPayload(valueLength, null, newLocation);
  }

  public Version withValue(byte[] loadedValue) {
    return withPayload(valueLength, loadedValue, location);
  }

  public Version withPayload(int newLength, byte @Nullable [] newValue, long newLocation) {
    return withPayload(newLength, newValue, /* newCompressedValue= */ null, newLocation);
  }

  /** Returns this version with a value that is decompressed only if {@link #value} is called. */
  public Version withCompressedValue(CompressedValue compressed) {
    return withPayload(compressed.getPlainLength(), /* newValue= */ null, compressed, 0);
  }

  private Version withPayload(
      int newLength,
      byte @Nullable [] newValue,
      @Nullable CompressedValue newCompressedValue,
      long newLocation) {
    return new Version(
        dot,
        timestampMs,
        horizonMs,
        writtenAtMs,
        expiresAtMs,
        kind,
        newLength,
        newValue,
        newCompressedValue,
        newLocation,
        isUnconfirmed,
        arrivalDelayMs,
        timelineTag,
        copyAge);
  }

  public Version toExpired() {
    return new Version(
        dot,
        timestampMs,
        horizonMs,
        writtenAtMs,
        expiresAtMs,
        Kind.EXPIRED,
        /* valueLength= */ 0,
        /* value= */ null,
        /* compressedValue= */ null,
        /* location= */ 0,
        isUnconfirmed,
        arrivalDelayMs,
        timelineTag,
        copyAge);
  }

  /** Returns whether a read at {@code nowMs} shows this version. */
  public boolean isLive(long nowMs) {
    return kind == Kind.VALUE && expiresAtMs > nowMs;
  }

  /** Returns {@link #NEVER_EXPIRES} without a TTL. */
  public long getTtlMs() {
    return expiresAtMs == NEVER_EXPIRES ? NEVER_EXPIRES : expiresAtMs - writtenAtMs;
  }

  /** Returns whether a store has read this copy with a measured age of at least its TTL. */
  public boolean hasReachedTtl() {
    return copyAge < 0 && -copyAge >= getTtlMs();
  }

  /** Returns the expiry time on the stamp clock, or {@link #NEVER_EXPIRES}. */
  public long getExpiryStampMs() {
    return expiresAtMs == NEVER_EXPIRES ? NEVER_EXPIRES : getWriteStampMs() + getTtlMs();
  }

  /** Returns a hash of what equality covers. Freeing an expired value does not change it. */
  public long getHash(Key key) {
    long dotHash =
        Key.HASHER.hashLongLongLongToLong(dot.actor().getHash(), dot.getHash(), horizonMs);
    long timeHash =
        Key.HASHER.hashLongLongLongToLong(timestampMs, writtenAtMs, expiresAtMs)
            + Lifetime.hashOptionalFields(isUnconfirmed, arrivalDelayMs);
    return Key.HASHER.hashLongLongLongToLong(key.getHash(), dotHash, timeHash);
  }

  /**
   * Joins two copies of one dot. The result has the payload of the higher lifetime, with which its
   * store has filed the bytes. On a tie that is this copy's, unless only the other still has one.
   */
  Version merge(Version other) {
    int order = equals(other) ? 0 : getLifetime().compareTo(other.getLifetime());
    boolean keepsPayload = kind != Kind.EXPIRED || other.kind == Kind.EXPIRED;
    Version joined = order > 0 || (order == 0 && keepsPayload) ? this : other;
    if (order == 0 && Math.min(copyAge, other.copyAge) < Math.min(0, joined.copyAge)) {
      joined = joined.withCopyAge(Math.min(copyAge, other.copyAge));
    }
    long maxHorizonMs = Math.max(horizonMs, other.horizonMs);
    return joined.horizonMs == maxHorizonMs
        ? joined
        : joined.withStamp(joined.timestampMs, maxHorizonMs);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Version version
        && timestampMs == version.timestampMs
        && horizonMs == version.horizonMs
        && writtenAtMs == version.writtenAtMs
        && expiresAtMs == version.expiresAtMs
        && isUnconfirmed == version.isUnconfirmed
        && arrivalDelayMs == version.arrivalDelayMs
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
