package dev.weir.indexer.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.index.Match;
import dev.weir.indexer.index.RowTable;
import dev.weir.indexer.index.Selection;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.indexer.resp.GeoQuery.Flag;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.server.auth.Caller;
import dev.weir.server.data.RequestException;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code GEOSEARCH} and {@code GEOPOS}. A search omits the keys that {@code caller} may not read.
 */
record GeoCommands(SpatialIndex index, Caller caller, RespVersion version) {
  /** A search for the nearest keys starts with this radius, and widens it until it has enough. */
  private static final double FIRST_RADIUS_METERS = 1_000;

  private static final int RADIUS_FACTOR = 4;
  private static final double MAX_DISTANCE_METERS = 20_100_000;

  private record Member(byte[] key, double longitude, double latitude, double meters) {}

  private @Nullable Match findMember(byte[] key) {
    caller.checkRead(key);
    return index.findKey(key);
  }

  void writePositions(byte[][] arguments, ByteBuf output) {
    RespWriter.writeArrayHeader(output, arguments.length - 2);
    for (byte[] key : List.of(arguments).subList(2, arguments.length)) {
      Match match = findMember(key);
      if (match != null) {
        writePosition(
            Geodesy.roundLongitude(match.longitude()),
            Geodesy.roundLatitude(match.latitude()),
            output);
      } else if (version == RespVersion.RESP3) {
        RespWriter.writeNull(output, version);
      } else {
        RespWriter.writeArrayHeader(output, -1);
      }
    }
  }

  void writeSearchResult(byte[][] arguments, ByteBuf output) {
    GeoQuery query = GeoQuery.parseArguments(arguments, this::findMember);
    List<Member> members = findMembers(query);
    boolean hasDistance = query.flags().contains(Flag.WITHDIST);
    boolean hasHash = query.flags().contains(Flag.WITHHASH);
    boolean hasPosition = query.flags().contains(Flag.WITHCOORD);
    int optionCount = (hasDistance ? 1 : 0) + (hasHash ? 1 : 0) + (hasPosition ? 1 : 0);
    RespWriter.writeArrayHeader(output, members.size());
    for (Member member : members) {
      if (optionCount > 0) {
        RespWriter.writeArrayHeader(output, 1 + optionCount);
      }
      RespWriter.writeBulkString(output, member.key);
      if (hasDistance) {
        RespWriter.writeBulkString(output, formatDistance(member.meters / query.unitMeters()));
      }
      if (hasHash) {
        RespWriter.writeInteger(output, Geodesy.encodeGeohash(member.longitude, member.latitude));
      }
      if (hasPosition) {
        writePosition(member.longitude, member.latitude, output);
      }
    }
  }

  private List<Member> findMembers(GeoQuery query) {
    boolean seeksNearest =
        query.maxCount() <= LiveIndex.MAX_RESULT_COUNT
            && !query.flags().contains(Flag.DESC)
            && !query.flags().contains(Flag.ANY);
    GeoQuery.Shape shape = query.shape();
    double innerMeters =
        Math.min(shape.radiusMeters(), Math.min(shape.widthMeters(), shape.heightMeters()) / 2);
    for (double meters = FIRST_RADIUS_METERS;
        seeksNearest && meters < Math.min(innerMeters, MAX_DISTANCE_METERS);
        meters *= RADIUS_FACTOR) {
      List<Member> members = findMembersWithin(query, meters);
      if (members.size() == query.maxCount()) {
        return members;
      }
    }
    return findMembersWithin(query, Double.POSITIVE_INFINITY);
  }

  private List<Member> findMembersWithin(GeoQuery query, double maxMeters) {
    Comparator<Member> ascending = Comparator.comparingDouble(Member::meters);
    Comparator<Member> order = query.flags().contains(Flag.DESC) ? ascending.reversed() : ascending;
    boolean acceptsAny = query.flags().contains(Flag.ANY);
    var best = new PriorityQueue<>(order.reversed());
    index.visitMatches(
        new Selection(query.encloseShape(maxMeters), caller.principal()::canRead),
        (rows, row) -> {
          double longitude = Geodesy.roundLongitude(rows.getLongitude(row));
          double latitude = Geodesy.roundLatitude(rows.getLatitude(row));
          double meters = query.measurePosition(longitude, latitude);
          if (meters <= maxMeters) {
            var member = new Member(rows.getKey(row), longitude, latitude, meters);
            if (best.size() < query.maxCount()) {
              best.add(member);
            } else if (order.compare(member, best.element()) < 0) {
              best.remove();
              best.add(member);
            }
          }
          return best.size() <= LiveIndex.MAX_RESULT_COUNT
              && !(acceptsAny && best.size() == query.maxCount());
        });
    if (best.size() > LiveIndex.MAX_RESULT_COUNT) {
      throw new RequestException(
          ErrorCode.TOOLARGE,
          "over "
              + LiveIndex.MAX_RESULT_COUNT
              + " keys match; use a lower COUNT or a smaller area");
    }
    Set<byte[]> keys = new ObjectOpenCustomHashSet<>(best.size(), RowTable.KEY_STRATEGY);
    return best.stream().sorted(order).filter(member -> keys.add(member.key)).toList();
  }

  private void writePosition(double longitude, double latitude, ByteBuf output) {
    RespWriter.writeArrayHeader(output, 2);
    writeCoordinate(longitude, output);
    writeCoordinate(latitude, output);
  }

  /** The text is the shortest that parses to the same number. */
  private void writeCoordinate(double degrees, ByteBuf output) {
    String text = NumberOutput.toString(degrees, /* useFastWriter= */ true);
    if (version == RespVersion.RESP3) {
      output.writeByte(',').writeCharSequence(text + "\r\n", US_ASCII);
    } else {
      RespWriter.writeBulkString(output, text);
    }
  }

  private static String formatDistance(double distance) {
    return BigDecimal.valueOf(Math.round(distance * 1e4), /* scale= */ 4).toPlainString();
  }
}
