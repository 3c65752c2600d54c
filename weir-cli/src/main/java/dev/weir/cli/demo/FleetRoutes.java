package dev.weir.cli.demo;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Where each simulated vehicle is at each time. Two thirds drive in a city, and the rest between
 * two.
 */
final class FleetRoutes {
  record Position(double longitude, double latitude) {}

  private record City(String name, double longitude, double latitude) {}

  /** Each row is a route over land. A city gets more vehicles for each route that it is on. */
  private static final String HIGHWAYS =
      """
      Berlin 13.40 52.52,Hamburg 9.99 53.55,Bremen 8.80 53.08,Amsterdam 4.90 52.37,Brussels 4.35 50.85,Paris 2.35 48.86
      Berlin 13.40 52.52,Poznan 16.93 52.41,Warsaw 21.01 52.23,Krakow 19.94 50.06,Budapest 19.04 47.50,Belgrade 20.46 44.82
      Berlin 13.40 52.52,Dresden 13.74 51.05,Prague 14.44 50.08,Vienna 16.37 48.21,Budapest 19.04 47.50,Bucharest 26.10 44.43
      Berlin 13.40 52.52,Hanover 9.73 52.38,Cologne 6.96 50.94,Frankfurt 8.68 50.11,Zurich 8.54 47.38,Milan 9.19 45.46
      Berlin 13.40 52.52,Leipzig 12.37 51.34,Munich 11.58 48.14,Bologna 11.34 44.49,Rome 12.50 41.90
      Paris 2.35 48.86,Tours 0.69 47.39,Bordeaux -0.58 44.84,Zaragoza -0.89 41.65,Madrid -3.70 40.42,Seville -5.98 37.39
      Paris 2.35 48.86,Lyon 4.84 45.76,Milan 9.19 45.46,Verona 10.99 45.44,Ljubljana 14.51 46.06,Vienna 16.37 48.21
      Paris 2.35 48.86,Stuttgart 9.18 48.78,Munich 11.58 48.14,Vienna 16.37 48.21
      Madrid -3.70 40.42,Zaragoza -0.89 41.65,Toulouse 1.44 43.60,Lyon 4.84 45.76,Zurich 8.54 47.38
      London -0.13 51.51,Birmingham -1.90 52.48,Manchester -2.24 53.48,Leeds -1.55 53.80,London -0.13 51.51
      """;

  private static final List<List<City>> ROUTES =
      HIGHWAYS
          .lines()
          .map(line -> Stream.of(line.split(",")).map(FleetRoutes::parseCity).toList())
          .toList();

  private static final double METERS_PER_DEGREE = 111_200;
  private static final double STREET_SPACING_METERS = 400;
  private static final double CITY_RADIUS_METERS = 3_500;
  private static final double HIGHWAY_CURVE_DEGREES = 0.12;

  private FleetRoutes() {}

  private static City parseCity(String text) {
    String[] words = text.split(" ", -1);
    return new City(words[0], Double.parseDouble(words[1]), Double.parseDouble(words[2]));
  }

  /** Returns the name of the city from which the vehicle starts. */
  static String getDepot(int vehicle) {
    List<City> route = getRoute(vehicle);
    return route.get(getLegIndex(vehicle)).name();
  }

  private static List<City> getRoute(int vehicle) {
    return ROUTES.get(vehicle % ROUTES.size());
  }

  private static int getLegIndex(int vehicle) {
    return vehicle / ROUTES.size() % getRoute(vehicle).size();
  }

  static Position getPosition(int vehicle, long timeMs) {
    var random = new SplittableRandom(vehicle);
    List<City> route = getRoute(vehicle);
    int legIndex = getLegIndex(vehicle);
    double meters = random.nextDouble(1e7) + timeMs / 1e3 * random.nextDouble(20, 45);
    Position position =
        legIndex + 1 < route.size() && random.nextInt(3) == 0
            ? driveHighway(route.get(legIndex), route.get(legIndex + 1), meters)
            : driveStreets(route.get(legIndex), meters, random);
    return new Position(roundDegrees(position.longitude), roundDegrees(position.latitude));
  }

  private static double roundDegrees(double degrees) {
    return Math.round(degrees * 1e6) / 1e6;
  }

  private static Position driveHighway(City from, City to, double meters) {
    double eastward = to.longitude - from.longitude;
    double northward = to.latitude - from.latitude;
    double share = Math.abs(meters / (METERS_PER_DEGREE * Math.hypot(eastward, northward)) % 2 - 1);
    double curve =
        HIGHWAY_CURVE_DEGREES * Math.sin(Math.PI * share) * Math.sin(9 * share + from.longitude);
    return new Position(
        from.longitude + share * eastward + curve, from.latitude + share * northward + curve);
  }

  /** Drives around some blocks of a street grid, which each city has at another angle. */
  private static Position driveStreets(City city, double meters, SplittableRandom random) {
    double spread = CITY_RADIUS_METERS / STREET_SPACING_METERS * (random.nextInt(5) == 0 ? 3 : 1);
    int width = random.nextInt(1, 8);
    int height = random.nextInt(1, 8);
    double perimeter = 2.0 * (width + height);
    double blocks = meters / STREET_SPACING_METERS % perimeter;
    double offset = random.nextBoolean() ? blocks : perimeter - blocks;
    double x =
        Math.rint(random.nextGaussian() * spread - width / 2.0)
            + clampOffset(offset, width)
            - clampOffset(offset - width - height, width);
    double y =
        Math.rint(random.nextGaussian() * spread - height / 2.0)
            + clampOffset(offset - width, height)
            - clampOffset(offset - 2 * width - height, height);
    double angle = city.longitude;
    double degrees = STREET_SPACING_METERS / METERS_PER_DEGREE;
    return new Position(
        city.longitude
            + degrees
                * (x * Math.cos(angle) - y * Math.sin(angle))
                / Math.cos(Math.toRadians(city.latitude)),
        city.latitude + degrees * (x * Math.sin(angle) + y * Math.cos(angle)));
  }

  private static double clampOffset(double offset, int length) {
    return Math.max(0, Math.min(length, offset));
  }
}
