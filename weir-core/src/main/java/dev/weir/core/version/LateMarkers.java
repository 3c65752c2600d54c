package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Keeps the writes of an old disk from replacing a sequence that restarted while it was away.
 *
 * <p>A marker is <em>late</em> for a copy that lacks it, although the copy is complete beyond its
 * stamp. Only a disk that was out of service can bring one. The key may have accepted lower
 * sequences meanwhile, which the marker would have refused and now covers.
 *
 * <p>Invariant: a late marker removes no value that was written after it. The merge is unchanged:
 * whoever merges such a marker adds one more write with that value. It has no writer, and every
 * node derives the same one.
 *
 * <p>A copy also lacks the markers that it has purged. A value that such a marker covers arrives
 * below the copy's purge time, which proves that it never got {@code OK}. The copy flags it, and no
 * marker whose bound has passed is late for a flagged value.
 */
public final class LateMarkers {
  private LateMarkers() {}

  /** Returns false if no marker of {@code state} is late for a copy with {@code completeMs}. */
  public static boolean hasMarkerBefore(KeyState state, long completeMs) {
    for (Coverage coverage : state.vector().coverages) {
      if (coverage instanceof WriterCoverage writer && writer.actor().origin().isLocal()) {
        for (Marker marker : writer.markers) {
          if (getStampMs(state, marker) < completeMs) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Returns the writes that keep the values of {@code copy}, which is complete to {@code
   * completeMs}, from the late markers of {@code other}. They are loaded where {@code copy} is.
   */
  public static KeyState preserveValues(
      KeyState copy, long completeMs, long nowMs, KeyState other) {
    KeyState writes = KeyState.EMPTY;
    List<Version> versions = copy.versions();
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      if (isCoveredOnlyByLateMarkers(copy, version, completeMs, nowMs, other)) {
        writes =
            writes.merge(
                KeyState.ofWrite(
                    removeWriter(version), copy.getBoundMs(version), VersionVector.EMPTY));
      }
    }
    return writes;
  }

  /** Returns whether {@link #preserveValues} has a write to return. */
  public static boolean coversValue(KeyState copy, long completeMs, long nowMs, KeyState other) {
    for (Version version : copy.versions()) {
      if (isCoveredOnlyByLateMarkers(copy, version, completeMs, nowMs, other)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the part of {@code copy} that {@link #preserveValues} writes again. */
  public static KeyState selectCoveredValues(
      KeyState copy, long completeMs, long nowMs, KeyState other) {
    return copy.retainVersions(
        version -> isCoveredOnlyByLateMarkers(copy, version, completeMs, nowMs, other));
  }

  /** Returns whether higher sequences cover {@code version}, and all are late and precede it. */
  private static boolean isCoveredOnlyByLateMarkers(
      KeyState copy, Version version, long completeMs, long nowMs, KeyState other) {
    if (version.kind() != Version.Kind.VALUE
        || !version.dot().actor().origin().isLocal()
        || other.findVersion(version.dot()) != null
        || !(other.vector().findCoverage(version.dot().actor()) instanceof WriterCoverage writer)) {
      return false;
    }
    boolean isCovered = false;
    for (Marker marker : writer.markers) {
      if (marker.dot().comparePosition(version.dot()) > 0
          && marker.boundMs() >= version.horizonMs()) {
        if (getStampMs(other, marker) >= Math.min(completeMs, version.horizonMs())
            || (marker.boundMs() < nowMs && (hasFlag(copy, version) || hasFlag(other, version)))) {
          return false;
        }
        isCovered = true;
      }
    }
    return isCovered;
  }

  /**
   * Returns the flags for the values of {@code other} that {@code copy} lacks below its {@code
   * purgeTimeMs}. A flag is a derived tombstone, which is collected once the watermark passes it.
   */
  public static KeyState flagLateValues(KeyState copy, long purgeTimeMs, KeyState other) {
    KeyState flags = KeyState.EMPTY;
    for (Version version : other.versions()) {
      if (version.horizonMs() < purgeTimeMs
          && version.kind() == Version.Kind.VALUE
          && version.dot().actor().isWriter()
          && version.dot().actor().origin().isLocal()
          && !copy.vector().covers(version)) {
        Version flag =
            Version.ofTombstone(DotGenerator.deriveDot(version), version.writtenAtMs())
                .withStamp(version.timestampMs(), version.horizonMs());
        flags = flags.merge(KeyState.ofWrite(flag, flag.timestampMs(), VersionVector.EMPTY));
      }
    }
    return flags;
  }

  private static boolean hasFlag(KeyState state, Version version) {
    return state.hasVersion(DotGenerator.deriveDot(version));
  }

  /** A retry or a restore gives a version a later stamp than its marker has. */
  private static long getStampMs(KeyState state, Marker marker) {
    Version version = state.findVersion(marker.dot());
    return version == null ? marker.timestampMs() : version.timestampMs();
  }

  private static Version removeWriter(Version version) {
    Dot dot = version.dot();
    long hash = Key.HASHER.hashLongLongToLong(dot.actor().getHash(), dot.getHash());
    var actor = new Actor(false, ByteBuffer.allocate(Long.BYTES).putLong(hash).array());
    return new Version(
        new Dot(actor, 0, 0),
        version.timestampMs(),
        version.horizonMs(),
        version.writtenAtMs(),
        version.expiresAtMs(),
        version.kind(),
        version.valueLength(),
        version.value(),
        /* location= */ 0);
  }
}
