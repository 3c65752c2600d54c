package dev.weir.indexer.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.indexer.feed.FeedFollower;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.feed.LiveIndex;
import dev.weir.indexer.index.Report;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.PushConsumerChainImpl;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.util.RedisInputStream;

/**
 * Compares the geo commands with a brute-force search and with a real server. The system property
 * {@code geo.server} names another program than {@code redis-server}, such as Valkey's.
 */
@Timeout(120)
class GeoDifferentialTest {
  private static final String SERVER = System.getProperty("geo.server", "redis-server");
  private static final long SEED = Long.getLong("geo.seed", 1);
  private static final double[][] CENTERS = {
    {13.4, 52.5}, {179.99, -17}, {0, 0}, {-70, -54}, {20, 79}
  };
  private static final Map<String, Double> UNIT_METERS =
      new TreeMap<>(Map.of("m", 1.0, "KM", 1000.0, "ft", 0.3048, "mi", 1609.34));

  private final Random random = new Random(SEED);
  private final SpatialIndex index = new SpatialIndex();
  private final Map<String, double[]> positions = new TreeMap<>();

  private double[] drawPosition(double maxLatitude) {
    double[] center = CENTERS[random.nextInt(CENTERS.length)];
    double spread = Math.pow(10, random.nextDouble(-3, 1));
    return new double[] {
      Math.IEEEremainder(center[0] + spread * random.nextGaussian(), 360),
      Math.IEEEremainder(center[1] + spread * random.nextGaussian(), 2 * maxLatitude)
    };
  }

  private void addPositions(double maxLatitude) {
    for (int id = 0; id < 2_000; id++) {
      double[] position = drawPosition(maxLatitude);
      positions.put("v" + id, position);
      var report = new Report(position[0], position[1], new byte[0], 0, 0, 0, Long.MAX_VALUE, null);
      index.applyUpdates(List.of(new SpatialIndex.Update(("v" + id).getBytes(UTF_8), report)));
    }
  }

  private String drawSearch(double maxLatitude, double maxMeters) {
    double[] center = drawPosition(maxLatitude);
    String unit = List.copyOf(UNIT_METERS.keySet()).get(random.nextInt(UNIT_METERS.size()));
    double length = Math.pow(maxMeters, random.nextDouble(0.2, 1)) / UNIT_METERS.get(unit);
    return "GEOSEARCH vehicles "
        + (random.nextBoolean()
            ? "FROMMEMBER v" + random.nextInt(2_000)
            : "fromlonlat " + center[0] + " " + center[1])
        + (random.nextBoolean()
            ? " BYRADIUS " + length
            : " BYBOX " + length + " " + length * random.nextDouble(0.2, 2))
        + " "
        + unit;
  }

  private static byte[][] splitCommand(String command) {
    return Stream.of(command.split(" ")).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  private Object runCommand(String command) {
    var definition = new IndexDefinition("vehicles", "*", List.of("lon", "lat"), List.of(), false);
    var live = new LiveIndex(definition, index, () -> new FeedFollower.Status(true, 0, null, 0, 0));
    ByteBuf output = Unpooled.buffer();
    new IndexSession(live, new Authenticator(() -> Credentials.UNSET), null)
        .runCommand(splitCommand(command), output);
    return normalizeReply(
        () ->
            Protocol.read(
                new RedisInputStream(new ByteBufInputStream(output)), PushConsumerChainImpl.of()));
  }

  private static Object normalizeReply(Supplier<Object> reply) {
    try {
      return normalizeValue(reply.get());
    } catch (JedisDataException e) {
      return e.getMessage().split(" ", -1)[0];
    }
  }

  /** A coordinate has a different number of digits in each release of the server. */
  private static Object normalizeValue(Object value) {
    if (value instanceof byte[] bytes) {
      String text = new String(bytes, UTF_8);
      return text.matches("-?\\d+\\.(\\d{5,}|\\d+[eE].*)")
          ? "%.11f".formatted(Double.valueOf(text))
          : text;
    }
    return value instanceof List<?> list
        ? list.stream().map(GeoDifferentialTest::normalizeValue).toList()
        : value;
  }

  @Test
  void equalsARealServer(@TempDir Path directory) throws Exception {
    assumeTrue(new ProcessBuilder("sh", "-c", "command -v \"$0\"", SERVER).start().waitFor() == 0);
    int port;
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Process server =
        new ProcessBuilder(
                SERVER,
                "--bind",
                "127.0.0.1",
                "--port",
                "" + port,
                "--save",
                "",
                "--dir",
                "" + directory)
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(server.inputReader().lines().anyMatch(line -> line.contains("Ready to accept")))
          .isTrue();
      try (var jedis = new Jedis("127.0.0.1", port)) {
        addPositions(85);
        positions.forEach(
            (key, position) -> jedis.geoadd("vehicles", position[0], position[1], key));
        compareWithServer(jedis);
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private void compareWithServer(Jedis jedis) {
    Function<String, Object> server =
        command -> {
          byte[][] words = splitCommand(command);
          return normalizeReply(
              () -> jedis.sendCommand(() -> words[0], Arrays.copyOfRange(words, 1, words.length)));
        };
    int memberCount = 0;
    for (int round = 0; round < 600; round++) {
      String command =
          drawSearch(85, 300_000)
              + List.of(" ASC", " DESC", " COUNT 7", " COUNT 40 DESC").get(random.nextInt(4))
              + (random.nextBoolean() ? " WITHDIST" : "")
              + (random.nextBoolean() ? " withcoord" : "")
              + (random.nextBoolean() ? " WITHHASH" : "");
      List<?> expected = (List<?>) server.apply(command);
      assertThat(runCommand(command)).as("seed %d: %s", SEED, command).isEqualTo(expected);
      memberCount += expected.size();
    }
    assertThat(memberCount).isGreaterThan(10_000);
    String search = "GEOSEARCH vehicles FROMLONLAT 13.4 52.5 ";
    for (String command :
        List.of(
            "GEOPOS vehicles v1 absent v2",
            "GEOPOS vehicles",
            "GEOSEARCH vehicles FROMMEMBER v1 BYRADIUS 0 m",
            "GEOSEARCH vehicles FROMMEMBER absent BYRADIUS 1 m",
            "GEOSEARCH vehicles FROMLONLAT 181 0 BYRADIUS 1 m",
            search + "BYRADIUS 1 yards",
            search + "BYRADIUS -1 m",
            search + "BYRADIUS nan m",
            search + "BYRADIUS 1 m BYBOX 1 1 m",
            search + "BYRADIUS 1 m COUNT 0",
            search + "BYRADIUS 1 m ANY",
            search + "BYRADIUS 1 m STOREDIST",
            search + "BYBOX 1 m",
            search + "ASC WITHDIST WITHHASH")) {
      assertThat(runCommand(command)).as(command).isEqualTo(server.apply(command));
    }
    assertThat((List<?>) runCommand(search + "BYRADIUS 100 km COUNT 3 ANY")).hasSize(3);
  }

  /** It includes the poles and areas of any size. */
  @Test
  void equalsABruteForceSearch() {
    addPositions(90);
    for (int round = 0; round < 400; round++) {
      String command = drawSearch(90, 5e7) + (round % 2 == 0 ? " ASC" : " COUNT 500");
      GeoQuery query = GeoQuery.parseArguments(splitCommand(command), index::findKey);
      Map<String, Double> distances = new HashMap<>();
      positions.forEach(
          (key, it) ->
              distances.put(
                  key,
                  query.measurePosition(
                      Geodesy.roundLongitude(it[0]), Geodesy.roundLatitude(it[1]))));
      List<String> expected =
          positions.keySet().stream()
              .filter(key -> !distances.get(key).isNaN())
              .sorted(Comparator.comparing(distances::get))
              .limit(query.maxCount())
              .toList();
      assertThat(runCommand(command)).as("seed %d: %s", SEED, command).isEqualTo(expected);
    }
  }
}
