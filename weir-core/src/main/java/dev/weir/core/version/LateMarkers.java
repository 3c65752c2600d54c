package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Keeps the writes of an old disk from replacing a sequence that restarted while it was away.
 *
 * <p>A marker is <em>late</em> for a copy that lacks it, although the copy is complete beyond its
 * stamp and has not {@linkplain PurgedMarkers purged} it. Only a disk that was out of service can
 * bring one. The key may have accepted lower sequences meanwhile, which the marker would have
 * refused and now covers.
 *
 * <p>Invariant: a late marker removes no value that was written after it. The merge is unchanged:
 * whoever merges such a marker adds one more write with that value. It has no writer, and every
 * node derives the same one.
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
      KeyState copy, long completeMs, PurgedMarkers purged, KeyState other) {
    KeyState writes = KeyState.EMPTY;
    List<Version> versions = copy.versions();
    for (int i = 0; i < versions.size(); i++) {
      Version version = versions.get(i);
      if (isCoveredOnlyByLateMarkers(version, completeMs, purged, other)) {
        writes =
            writes.merge(
                KeyState.ofWrite(
                    removeWriter(version), copy.getBoundMs(version), VersionVector.EMPTY));
      }
    }
    return writes;
  }

  /** Returns whether {@link #preserveValues} has a write to return. */
  public static boolean coversValue(
      KeyState copy, long completeMs, PurgedMarkers purged, KeyState other) {
    for (Version version : copy.versions()) {
      if (isCoveredOnlyByLateMarkers(version, completeMs, purged, other)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the part of {@code copy} that {@link #preserveValues} writes again. */
  public static KeyState selectCoveredValues(
      KeyState copy, long completeMs, PurgedMarkers purged, KeyState other) {
    return copy.retainVersions(
        version -> isCoveredOnlyByLateMarkers(version, completeMs, purged, other));
  }

  /** Returns whether higher sequences cover {@code version}, and all are late and precede it. */
  private static boolean isCoveredOnlyByLateMarkers(
      Version version, long completeMs, PurgedMarkers purged, KeyState other) {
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
            || purged.contains(marker, completeMs)) {
          return false;
        }
        isCovered = true;
      }
    }
    return isCovered;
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
