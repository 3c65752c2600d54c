package dev.weir.indexer.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SpatialIndexTest {
  private static final long NEVER = Long.MAX_VALUE;
  private static final byte[] KEY = {'k'};

  /** Many keys collide under this hash. */
  private final SpatialIndex index = new SpatialIndex(key -> Arrays.hashCode(key) / 4);

  private static Report createReport(
      double longitude, long writer, long sequence, long timestampMs) {
    return new Report(longitude, 0, new byte[0], timestampMs, writer, sequence, NEVER, null);
  }

  private void applyReport(byte[] key, Report report) {
    index.applyUpdates(List.of(new SpatialIndex.Update(key, report)));
  }

  /** Positions cluster at the antimeridian, the poles and the borders of cells. */
  private static double drawCoordinate(Random random, int limit) {
    return switch (random.nextInt(5)) {
      case 0 -> random.nextBoolean() ? limit : -limit;
      case 1 -> Math.copySign(limit - random.nextDouble(0.05), random.nextGaussian());
      case 2 -> random.nextInt(-4, 5) / 64.0;
      case 3 -> random.nextGaussian() / 10;
      default -> random.nextDouble(-limit, limit);
    };
  }

  /** The larger index exceeds the rows that one query takes from the tree. */
  @ParameterizedTest
  @ValueSource(ints = {300, 2 * SpatialIndex.MAX_LOCKED_ROW_COUNT})
  void equalsABruteForceSearch(int keyCount) {
    var random = new Random(keyCount);
    Map<String, Report> expected = new HashMap<>();
    for (int round = 0; round < 30; round++) {
      for (int count = 0; count < keyCount / 10; count++) {
        String key = "v" + random.nextInt(keyCount);
        byte[] depot = Integer.toString(random.nextInt(3) * 1_000_000).getBytes(UTF_8);
        double longitude = random.nextInt(20) == 0 ? Double.NaN : drawCoordinate(random, 180);
        byte[] fields = FieldValues.encodeValues(new byte[][] {null, depot});
        var report =
            new Report(longitude, drawCoordinate(random, 90), fields, round, 1, round, NEVER, null);
        expected.put(key, random.nextInt(20) == 0 ? null : report);
        applyReport(key.getBytes(UTF_8), expected.get(key));
      }
      expected.values().removeIf(report -> report == null || !report.hasPosition());
      assertThat(index.getStatus().keyCount()).isEqualTo(expected.size());
      for (int count = 0; count < (keyCount < 1_000 ? 50 : 1); count++) {
        compareQuery(random, expected, round);
      }
    }
  }

  private void compareQuery(Random random, Map<String, Report> reports, long nowMs) {
    double[] latitudes =
        DoubleStream.generate(() -> drawCoordinate(random, 90)).limit(2).sorted().toArray();
    double west = drawCoordinate(random, 180);
    double east = drawCoordinate(random, 180);
    long maxTimestampMs = random.nextBoolean() ? NEVER : nowMs - 2;
    boolean hasFilter = random.nextBoolean();
    Predicate<String> isReadable = key -> !key.endsWith("7");
    Set<String> expected = new HashSet<>();
    reports.forEach(
        (key, it) -> {
          boolean isEastOfWest = it.longitude() >= west;
          boolean isWestOfEast = it.longitude() <= east;
          if ((west <= east ? isEastOfWest && isWestOfEast : isEastOfWest || isWestOfEast)
              && it.latitude() >= latitudes[0]
              && it.latitude() <= latitudes[1]
              && it.timestampMs() <= maxTimestampMs
              && (!hasFilter || "0".equals(FieldValues.findValue(it.fields(), 1)))
              && isReadable.test(key)) {
            expected.add(key + " " + it.longitude() + " " + it.latitude());
          }
        });
    var selection =
        new Selection(
            new Box(west, latitudes[0], east, latitudes[1]),
            maxTimestampMs,
            hasFilter ? List.of(Selection.FieldFilter.ofText(1, "0")) : List.of(),
            key -> isReadable.test(new String(key, UTF_8)));
    List<String> found = new ArrayList<>();
    index.visitMatches(
        selection,
        (rows, row) ->
            found.add(
                new String(rows.getKey(row), UTF_8)
                    + " "
                    + rows.getLongitude(row)
                    + " "
                    + rows.getLatitude(row)));
    assertThat(found).hasSize(expected.size());
    assertThat(new HashSet<>(found)).isEqualTo(expected);
    assertThat(index.findMatches(selection, 5)).hasSize(Math.min(5, expected.size()));
  }

  @Test
  void missesNoKeyThatMovesDuringAQuery() {
    int keyCount = 2 * SpatialIndex.MAX_LOCKED_ROW_COUNT;
    var random = new Random(1);
    IntConsumer moveKey =
        id -> applyReport(("v" + id).getBytes(UTF_8), createReport(random.nextDouble(), 0, 0, 0));
    IntStream.range(0, keyCount).forEach(moveKey);
    var isDone = new AtomicBoolean();
    var moves =
        CompletableFuture.runAsync(
            () -> new Random(2).ints(0, keyCount).takeWhile(id -> !isDone.get()).forEach(moveKey));
    try {
      for (int round = 0; round < 20; round++) {
        assertThat(index.findMatches(new Selection(Box.WORLD, key -> true), keyCount + 1))
            .hasSize(keyCount);
      }
    } finally {
      isDone.set(true);
    }
    moves.join();
  }

  @ParameterizedTest
  @CsvSource({
    "an older report,                 1, 4,  90, false",
    "a newer report with a slow clock, 1, 6,  90, true",
    "a restarted sequence,            1, 1, 110, true",
    "the remaining sibling,           2, 1,  90, true"
  })
  void neverMovesAKeyBack(
      String name, long writer, long sequence, long timestampMs, boolean isApplied) {
    applyReport(KEY, createReport(1, 1, 5, 100));
    applyReport(KEY, createReport(2, writer, sequence, timestampMs));

    assertThat(index.findKey(KEY).longitude()).as(name).isEqualTo(isApplied ? 2 : 1);
    assertThat(index.getStatus().outdatedCount()).isEqualTo(isApplied ? 0 : 1);
  }

  @Test
  @ExpectedToFail("FE-34: an entry has no epoch, so a late report looks like a restarted sequence")
  void ignoresALateReportThatFollowsAHintedOne() {
    applyReport(KEY, createReport(1, 1, 5, 100));
    applyReport(KEY, createReport(2, 1, 4, 110));

    assertThat(index.findKey(KEY).longitude()).isEqualTo(1);
  }

  @Test
  void replacesAnExpiredReportWithItsSuccessor() {
    var older = new Report(2, 0, new byte[0], 1, 2, 1, 200, null);
    applyReport(KEY, new Report(1, 0, new byte[0], 2, 1, 1, 100, older));

    index.removeExpired(99);
    assertThat(index.findKey(KEY).longitude()).isEqualTo(1);
    index.removeExpired(100);
    assertThat(index.findKey(KEY).longitude()).isEqualTo(2);
    index.removeExpired(200);
    assertThat(index.findKey(KEY)).isNull();
  }
}
