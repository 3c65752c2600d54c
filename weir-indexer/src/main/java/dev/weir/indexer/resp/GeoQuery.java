package dev.weir.indexer.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.weir.indexer.index.Box;
import dev.weir.indexer.index.Match;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a {@code GEOSEARCH}.
 *
 * @param maxCount that of {@code COUNT}, or {@link Long#MAX_VALUE}
 * @param flags the options without a value
 */
record GeoQuery(
    double longitude,
    double latitude,
    Shape shape,
    double unitMeters,
    long maxCount,
    Set<Flag> flags) {
  enum Flag {
    ASC,
    DESC,
    ANY,
    WITHDIST,
    WITHHASH,
    WITHCOORD
  }

  /** An area around the center. A circle has an infinite rectangle, and the other way round. */
  record Shape(double radiusMeters, double widthMeters, double heightMeters) {}

  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;
  private static final Map<String, Double> UNIT_METERS =
      Map.of("M", 1.0, "KM", 1000.0, "FT", 0.3048, "MI", 1609.34);

  /** {@code members} finds the key of {@code FROMMEMBER}. */
  static GeoQuery parseArguments(byte[][] arguments, Function<byte[], @Nullable Match> members) {
    var input = new ArrayDeque<>(List.of(arguments).subList(2, arguments.length));
    double[] center = null;
    Shape shape = null;
    double unitMeters = 1;
    long maxCount = Long.MAX_VALUE;
    Set<Flag> flags = EnumSet.noneOf(Flag.class);
    while (!input.isEmpty()) {
      String option = readKeyword(input);
      switch (option) {
        case "FROMLONLAT", "FROMMEMBER" -> {
          requireSyntax(center == null);
          center = option.equals("FROMMEMBER") ? readMember(input, members) : readPosition(input);
        }
        case "BYRADIUS" -> {
          requireSyntax(shape == null);
          double radius = readLength(input, "radius");
          unitMeters = readUnit(input);
          shape = new Shape(radius * unitMeters, UNBOUNDED, UNBOUNDED);
        }
        case "BYBOX" -> {
          requireSyntax(shape == null);
          double width = readLength(input, "width");
          double height = readLength(input, "height");
          unitMeters = readUnit(input);
          shape = new Shape(UNBOUNDED, width * unitMeters, height * unitMeters);
        }
        case "COUNT" -> maxCount = Arguments.parseInteger("COUNT", readArgument(input), 1);
        case "ASC", "DESC" -> {
          flags.removeAll(List.of(Flag.ASC, Flag.DESC));
          flags.add(Flag.valueOf(option));
        }
        case "ANY", "WITHDIST", "WITHHASH", "WITHCOORD" -> flags.add(Flag.valueOf(option));
        default -> requireSyntax(false);
      }
    }
    if (center == null || shape == null) {
      throw new RequestException(
          "GEOSEARCH needs one of FROMMEMBER and FROMLONLAT, and one of BYRADIUS and BYBOX");
    }
    if (flags.contains(Flag.ANY) && maxCount == Long.MAX_VALUE) {
      throw new RequestException("the ANY argument requires COUNT argument");
    }
    return new GeoQuery(center[0], center[1], shape, unitMeters, maxCount, flags);
  }

  private static void requireSyntax(boolean isValid) {
    if (!isValid) {
      throw new RequestException("syntax error");
    }
  }

  private static byte[] readArgument(Deque<byte[]> input) {
    requireSyntax(!input.isEmpty());
    return input.remove();
  }

  private static String readKeyword(Deque<byte[]> input) {
    return new String(readArgument(input), US_ASCII).toUpperCase(Locale.ROOT);
  }

  private static double[] readMember(
      Deque<byte[]> input, Function<byte[], @Nullable Match> members) {
    Match member = members.apply(readArgument(input));
    if (member == null) {
      throw new RequestException("could not decode requested zset member");
    }
    return new double[] {
      Geodesy.roundLongitude(member.longitude()), Geodesy.roundLatitude(member.latitude())
    };
  }

  private static double[] readPosition(Deque<byte[]> input) {
    double longitude = readNumber(input, "longitude");
    double latitude = readNumber(input, "latitude");
    if (!Box.isPosition(longitude, latitude)) {
      throw new RequestException("invalid longitude,latitude pair " + longitude + "," + latitude);
    }
    return new double[] {longitude, latitude};
  }

  private static double readLength(Deque<byte[]> input, String name) {
    double length = readNumber(input, name);
    if (length < 0) {
      throw new RequestException(name + " cannot be negative");
    }
    return length;
  }

  private static double readNumber(Deque<byte[]> input, String name) {
    byte[] argument = readArgument(input);
    double number = NumberInput.parseAsDouble(new String(argument, US_ASCII), Double.NaN);
    if (Double.isNaN(number)) {
      throw new RequestException(
          name + " must be a number, but is " + Arguments.quoteArgument(argument));
    }
    return number;
  }

  private static double readUnit(Deque<byte[]> input) {
    Double meters = UNIT_METERS.get(readKeyword(input));
    if (meters == null) {
      throw new RequestException("unsupported unit provided. please use M, KM, FT, MI");
    }
    return meters;
  }

  /** Returns a box around the part of the shape that is within {@code maxMeters} of the center. */
  Box encloseShape(double maxMeters) {
    double radiusMeters = Math.min(maxMeters, shape.radiusMeters);
    return radiusMeters == UNBOUNDED
        ? Geodesy.encloseRectangle(longitude, latitude, shape.widthMeters, shape.heightMeters)
        : Geodesy.encloseCircle(longitude, latitude, radiusMeters);
  }

  /** Returns the distance of a rounded position from the center, or NaN outside the shape. */
  double measurePosition(double otherLongitude, double otherLatitude) {
    double meters = Geodesy.getDistanceMeters(longitude, latitude, otherLongitude, otherLatitude);
    boolean isInside =
        shape.radiusMeters != UNBOUNDED
            ? meters <= shape.radiusMeters
            : 2 * Geodesy.getDistanceMeters(0, otherLatitude, 0, latitude) <= shape.heightMeters
                && 2
                        * Geodesy.getDistanceMeters(
                            otherLongitude, otherLatitude, longitude, otherLatitude)
                    <= shape.widthMeters;
    return isInside ? meters : Double.NaN;
  }
}
