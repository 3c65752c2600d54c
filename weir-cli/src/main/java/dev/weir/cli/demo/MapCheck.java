package dev.weir.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Follows one viewport of the indexer as a browser does, and checks each position in it. */
final class MapCheck {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String DATA_PREFIX = "data: ";
  private static final int MAX_RESULT_COUNT = 100_000;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String baseUrl;
  private final Recorder agesMs = new Recorder(2);
  private final AtomicLong maxLagMs = new AtomicLong();
  private final LongAdder wrongCount = new LongAdder();
  private final Map<String, Long> timesMsByKey = new HashMap<>();

  MapCheck(String baseUrl) {
    this.baseUrl = baseUrl;
  }

  boolean isReady() {
    return http.sendAsync(createRequest("readyz").build(), BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(Duration.ofMinutes(1));
  }

  /**
   * Follows all of Berlin in a small fleet, and about 2,000 vehicles at its center in a large one.
   * The result completes if the stream ends.
   */
  CompletableFuture<Void> followViewport(int vehicleCount) {
    double degrees = Math.sqrt(100.0 / vehicleCount);
    String box =
        (13.4 - degrees)
            + ","
            + (52.52 - degrees)
            + ","
            + (13.4 + degrees)
            + ","
            + (52.52 + degrees);
    HttpRequest request =
        createRequest("v1/indexes/vehicles?box=" + box)
            .header("Accept", "text/event-stream")
            .build();
    return http.sendAsync(request, BodyHandlers.ofLines())
        .thenAcceptAsync(
            response ->
                response
                    .body()
                    .filter(line -> line.startsWith(DATA_PREFIX))
                    .forEach(this::checkEvent));
  }

  private void checkEvent(String line) {
    JsonNode event = parseJson(line.substring(DATA_PREFIX.length()));
    long nowMs = System.currentTimeMillis();
    maxLagMs.accumulateAndGet(event.path("lag_ms").asLong(), Math::max);
    for (String name : List.of("entries", "entered", "changed")) {
      for (JsonNode entry : event.path(name)) {
        long timeMs = getTimeMs(entry);
        Long previousMs = timesMsByKey.put(entry.path("key").asText(), timeMs);
        if (!hasTruePosition(entry) || (previousMs != null && timeMs < previousMs)) {
          wrongCount.increment();
        }
        if (!name.equals("entries")) {
          agesMs.recordValue(Math.max(0, nowMs - timeMs));
        }
      }
    }
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long getTimeMs(JsonNode entry) {
    return entry.path("fields").path("time_ms").asLong();
  }

  private static boolean hasTruePosition(JsonNode entry) {
    int vehicle = SimulatedFleet.parseVehicle(entry.path("key").asText());
    return FleetRoutes.getPosition(vehicle, getTimeMs(entry))
        .equals(
            new FleetRoutes.Position(entry.path("lon").asDouble(), entry.path("lat").asDouble()));
  }

  /** Returns the time from each report to its event, for the events since the previous call. */
  Histogram takeAgesMs() {
    return agesMs.getIntervalHistogram();
  }

  /** Returns the highest lag that the indexer has reported since the previous call. */
  long takeMaxLagMs() {
    return maxLagMs.getAndSet(0);
  }

  /** Returns how many positions in the stream were wrong, or older than an earlier one. */
  long getWrongCount() {
    return wrongCount.sum();
  }

  /** Returns how many vehicles the index lacks, or has before their last acknowledged report. */
  long countOutdatedVehicles(SimulatedFleet fleet) {
    long[] timesMs = new long[fleet.getVehicleCount()];
    readTimes(-180, 180, timesMs);
    return IntStream.range(0, timesMs.length)
        .filter(vehicle -> timesMs[vehicle] < fleet.getAcknowledgedTimeMs(vehicle))
        .count();
  }

  private void readTimes(double west, double east, long[] timesMs) {
    String path =
        "v1/indexes/vehicles?box=" + west + ",-90," + east + ",90&limit=" + MAX_RESULT_COUNT;
    JsonNode reply =
        parseJson(
            http.sendAsync(createRequest(path).build(), BodyHandlers.ofString()).join().body());
    if (reply.path("truncated").asBoolean()) {
      readTimes(west, (west + east) / 2, timesMs);
      readTimes((west + east) / 2, east, timesMs);
      return;
    }
    for (JsonNode entry : reply.path("entries")) {
      timesMs[SimulatedFleet.parseVehicle(entry.path("key").asText())] =
          hasTruePosition(entry) ? getTimeMs(entry) : -1;
    }
  }
}
