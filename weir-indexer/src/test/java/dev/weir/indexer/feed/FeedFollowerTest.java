package dev.weir.indexer.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.client.ChangePage;
import dev.weir.client.RangePage;
import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.client.TestExceptions;
import dev.weir.indexer.index.FieldValues;
import dev.weir.indexer.index.Report;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.Slots;
import dev.weir.server.logging.DeduplicatingLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedFollowerTest {
  private static final IndexDefinition DEFINITION =
      new IndexDefinition(
          "vehicles", "*", List.of("gps.lon", "gps.lat"), List.of("id", "gps"), false);

  private static RangePage.Entry createEntry(String key, long sequence, String... values) {
    List<Sibling> siblings =
        Stream.of(values)
            .map(it -> new Sibling(it.getBytes(UTF_8), new byte[] {1}, sequence, sequence))
            .toList();
    return new RangePage.Entry(
        key.getBytes(UTF_8), new ReadResult("", siblings, ReadSource.QUORUM));
  }

  private static Report parseValue(IndexDefinition definition, String value) {
    return new ReportParser(definition).parseEntry(createEntry("k", 1, value, "{}")).report();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"gps":{"lat":-1.5,"lon":180}}     | 180
          {"gps":{"lat":"2","lon":"13.4"}}   | 13.4
          {"gps":{"lat":2,"lon":180.1}}      | NaN
          {"gps":{"lat":91,"lon":1}}         | NaN
          {"gps":{"lat":2,"lon":1e999}}      | NaN
          {"gps":{"lat":2,"lon":"null"}}     | NaN
          {"gps":{"lat":2,"lon":""}}         | NaN
          {"gps":{"lat":2,"lon":null}}       | NaN
          {"gps":{"lat":2,"lon":true}}       | NaN
          {"gps":{"lat":2,"lon":[1]}}        | NaN
          {"gps":{"lon":1}}                  | NaN
          ''                                 | NaN
          """)
  void parsesThePositionOfTheNewestSibling(String value, double longitude) {
    assertThat(Double.valueOf(parseValue(DEFINITION, value).longitude()))
        .isEqualTo(Double.valueOf(longitude));
  }

  @Test
  void parsesAGeoJsonPositionAndKeepsTheFormOfNumbers() {
    var definition =
        new IndexDefinition("v", "*", List.of("at"), List.of("id", "at", "name", "long"), false);
    String longText = "x".repeat(FieldValues.MAX_VALUE_BYTES);

    Report report =
        parseValue(
            definition,
            "{\"at\":[1.50,2,[3]],\"id\":1e3,\"name\":\"\\u00e9\",\"long\":\"" + longText + "\"}");

    assertThat(List.of(report.longitude(), report.latitude())).containsExactly(1.5, 2.0);
    assertThat(
            IntStream.range(0, 4).mapToObj(index -> FieldValues.findValue(report.fields(), index)))
        .containsExactly("1e3", "[1.50,2,[3]]", "\"é\"", null);
  }

  @Test
  @Timeout(30)
  void rebuildsAfterAnExpiredCursorAndSkipsAnOversizedKey() throws InterruptedException {
    var index = new SpatialIndex();
    var requests = new LinkedBlockingQueue<CompletableFuture<ChangePage>>();
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    var dependencies =
        new FeedFollower.Dependencies(
            DEFINITION,
            index,
            new UpdateQueue(index, executor),
            query -> {
              var page = new CompletableFuture<ChangePage>();
              requests.add(page);
              return page;
            },
            executor,
            Throwable::printStackTrace,
            new DeduplicatingLog(FeedFollowerTest.class),
            new LongAdder(),
            new LongAdder());
    var shard = new ShardFollower(dependencies, 0, Slots.SLOT_COUNT - 1);
    String value = "{\"gps\":{\"lat\":0,\"lon\":%d}}";
    List<RangePage.Entry> entries =
        Stream.of("a", "b", "c").map(key -> createEntry(key, 9, value.formatted(9))).toList();
    try {
      shard.readPage();
      requests.take().complete(new ChangePage(entries, "b-scanning"));
      CompletableFuture<ChangePage> next = requests.take();
      assertThat(shard.isLoaded()).isFalse();
      next.completeExceptionally(
          TestExceptions.parseError(
              "TOOLARGE at the key with the bytes 63: large; to skip it, use the cursor b-next"));
      requests.take().complete(new ChangePage(List.of(), "c-caught-up"));
      requests.take().completeExceptionally(TestExceptions.parseError("CURSOREXPIRED lost"));
      requests
          .take()
          .complete(new ChangePage(List.of(createEntry("a", 1, value.formatted(1))), "b-scanning"));
      next = requests.take();
      assertThat(shard.isLoaded()).isTrue();
      assertThat(index.getStatus().keyCount()).isEqualTo(2);
      next.complete(new ChangePage(List.of(), "c-caught-up"));
      requests.take();

      assertThat(index.getStatus().keyCount()).isEqualTo(1);
      assertThat(index.getStatus().invalidCount()).isEqualTo(1);
      assertThat(index.findKey(new byte[] {'a'}).longitude()).isEqualTo(1);
    } finally {
      executor.shutdownNow();
    }
  }
}
