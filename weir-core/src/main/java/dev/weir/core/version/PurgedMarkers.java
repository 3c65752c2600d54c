package dev.weir.core.version;

/**
 * Describes the markers that a complete copy can lack only because it has purged them: they are old
 * enough for a purge, an absent replica has not collected them, and no old disk has brought them.
 *
 * @param endBoundMs no marker with this bound or a higher one has been purged
 * @param minStampMs every write of an old disk that has returned has a lower stamp
 */
public record PurgedMarkers(long endBoundMs, long minStampMs) {
  public static final PurgedMarkers NONE = new PurgedMarkers(Bounds.NONE, 0);

  boolean contains(Marker marker, long completeMs) {
    return marker.boundMs() >= completeMs
        && marker.boundMs() < endBoundMs
        && marker.timestampMs() >= minStampMs;
  }
}
