package dev.weir.indexer.index;

import java.util.List;

/** A rectangle in degrees, with its edges. It crosses the antimeridian if {@code west > east}. */
public record Box(double west, double south, double east, double north) {
  public static final Box WORLD = new Box(-180, -90, 180, 90);

  public Box {
    if (!isPosition(west, south) || !isPosition(east, north) || south > north) {
      throw new IllegalArgumentException(
          "longitudes must be from -180 to 180 and latitudes from -90 to 90, with SOUTH <= NORTH");
    }
  }

  public static boolean isPosition(double longitude, double latitude) {
    return Math.abs(longitude) <= 180 && Math.abs(latitude) <= 90;
  }

  /** It has no branch, since a scan of all rows would mispredict one. */
  @SuppressWarnings("ShortCircuitBoolean")
  public boolean containsPosition(double longitude, double latitude) {
    return latitude >= south
        & latitude <= north
        & (longitude >= west ^ longitude > east ^ west > east);
  }

  public double getWidth() {
    return getEastwardOffset(east);
  }

  /** Returns the degrees from {@link #west} to {@code longitude}, which is in this box. */
  public double getEastwardOffset(double longitude) {
    return longitude >= west ? longitude - west : longitude - west + 360;
  }

  List<Box> splitAtAntimeridian() {
    return west <= east
        ? List.of(this)
        : List.of(new Box(west, south, 180, north), new Box(-180, south, east, north));
  }
}
