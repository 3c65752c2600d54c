package dev.weir.indexer.resp;

import dev.weir.indexer.index.Box;

/** Distances and the 52-bit geohash, with the model and the rounding of Valkey's geo commands. */
final class Geodesy {
  static final double MAX_LATITUDE = 85.05112878;

  private static final double EARTH_RADIUS_METERS = 6372797.560856;
  private static final int BITS_PER_AXIS = 26;
  private static final double STEP_COUNT = 1 << BITS_PER_AXIS;

  /** Above the rounding of a position to its geohash. */
  private static final double MARGIN_DEGREES = 1e-5;

  private Geodesy() {}

  /** Returns the center of the geohash, which is at most 0.3 m away. */
  static double roundLongitude(double longitude) {
    return Math.min(180, roundCoordinate(longitude, 180));
  }

  /** Valkey stores no position beyond {@link #MAX_LATITUDE}, so those keep their value. */
  static double roundLatitude(double latitude) {
    return Math.abs(latitude) >= MAX_LATITUDE ? latitude : roundCoordinate(latitude, MAX_LATITUDE);
  }

  private static double roundCoordinate(double degrees, double limit) {
    long step = getStep(degrees, limit);
    double low = -limit + step / STEP_COUNT * (2 * limit);
    double high = -limit + (step + 1) / STEP_COUNT * (2 * limit);
    return (low + high) / 2;
  }

  private static long getStep(double degrees, double limit) {
    return (long) ((degrees + limit) / (2 * limit) * STEP_COUNT);
  }

  static long encodeGeohash(double longitude, double latitude) {
    long column = getStep(longitude, 180);
    long row = getStep(Math.max(-MAX_LATITUDE, Math.min(MAX_LATITUDE, latitude)), MAX_LATITUDE);
    long hash = 0;
    for (int bit = BITS_PER_AXIS; bit >= 0; bit--) {
      hash = hash << 2 | (column >> bit & 1) << 1 | (row >> bit & 1);
    }
    return hash;
  }

  /** The haversine formula. */
  static double getDistanceMeters(
      double longitude1, double latitude1, double longitude2, double latitude2) {
    double phi1 = Math.toRadians(latitude1);
    double phi2 = Math.toRadians(latitude2);
    double northward = Math.sin((phi2 - phi1) / 2);
    double eastward = Math.sin((Math.toRadians(longitude2) - Math.toRadians(longitude1)) / 2);
    double haversine =
        northward * northward + Math.cos(phi1) * Math.cos(phi2) * eastward * eastward;
    return 2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(Math.min(1, haversine)));
  }

  /** Returns a box with all positions within {@code radiusMeters} of a center. */
  static Box encloseCircle(double longitude, double latitude, double radiusMeters) {
    double angle = radiusMeters / EARTH_RADIUS_METERS;
    boolean containsPole = Math.abs(latitude) + Math.toDegrees(angle) >= 90;
    double halfWidth =
        containsPole ? Math.PI : Math.asin(Math.sin(angle) / Math.cos(Math.toRadians(latitude)));
    return createBox(longitude, latitude, halfWidth, angle);
  }

  /** The width applies at each latitude, so it has the most degrees at the edge nearest a pole. */
  static Box encloseRectangle(
      double longitude, double latitude, double widthMeters, double heightMeters) {
    double halfHeight = heightMeters / 2 / EARTH_RADIUS_METERS;
    double edgeLatitude = Math.min(Math.PI / 2, Math.toRadians(Math.abs(latitude)) + halfHeight);
    double sine =
        Math.sin(Math.min(Math.PI / 2, widthMeters / 4 / EARTH_RADIUS_METERS))
            / Math.cos(edgeLatitude);
    return createBox(longitude, latitude, 2 * Math.asin(Math.min(1, sine)), halfHeight);
  }

  private static Box createBox(
      double longitude, double latitude, double halfWidthRadians, double halfHeightRadians) {
    double halfWidth = Math.toDegrees(halfWidthRadians) + MARGIN_DEGREES;
    double halfHeight = Math.toDegrees(halfHeightRadians) + MARGIN_DEGREES;
    double south = Math.max(-90, latitude - halfHeight);
    double north = Math.min(90, latitude + halfHeight);
    return halfWidth < 180
        ? new Box(
            Math.IEEEremainder(longitude - halfWidth, 360),
            south,
            Math.IEEEremainder(longitude + halfWidth, 360),
            north)
        : new Box(-180, south, 180, north);
  }
}
