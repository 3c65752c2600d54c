package dev.weir.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.fault.PeriodicTask;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Sends the reports of all vehicles in turn, at a fixed rate. Each is history and latest state. */
final class SimulatedFleet implements AutoCloseable {
  static final String STATUS_GLOB = "vehicle:*:status";

  private static final Duration SEND_INTERVAL = Duration.ofMillis(2);
  private static final Duration HISTORY_TTL = Duration.ofMinutes(5);
  private static final List<String> SERVICES = List.of("parcel", "freight", "food");
  private static final int REPORT_BYTES = 1_000;

  private final WeirClient client;
  private final int reportsPerSecond;
  private final AtomicLongArray acknowledgedTimesMs;
  private final Recorder latenciesMicros = new Recorder(2);
  private final LongAdder failureCount = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final long startMs = System.currentTimeMillis();
  private final PeriodicTask sender;
  private long sentCount;

  SimulatedFleet(WeirClient client, int vehicleCount, int reportsPerSecond) {
    this.client = client;
    this.reportsPerSecond = reportsPerSecond;
    acknowledgedTimesMs = new AtomicLongArray(vehicleCount);
    sender = new PeriodicTask("fleet", SEND_INTERVAL, this::sendDueReports);
  }

  static String getStatusKey(int vehicle) {
    return "vehicle:{" + vehicle + "}:status";
  }

  static int parseVehicle(String key) {
    return Integer.parseInt(key, key.indexOf('{') + 1, key.indexOf('}'), 10);
  }

  int getVehicleCount() {
    return acknowledgedTimesMs.length();
  }

  /** Returns the time of the vehicle's latest acknowledged report, or 0. */
  long getAcknowledgedTimeMs(int vehicle) {
    return acknowledgedTimesMs.get(vehicle);
  }

  /** Returns the latencies of the reports that were acknowledged since the previous call. */
  Histogram takeLatenciesMicros() {
    return latenciesMicros.getIntervalHistogram();
  }

  long takeFailureCount() {
    return failureCount.sumThenReset();
  }

  private void sendDueReports() {
    for (long dueNanos;
        (dueNanos = (long) (sentCount * 1e9 / reportsPerSecond))
            <= System.nanoTime() - startNanos; ) {
      sendReport((int) (sentCount++ % getVehicleCount()), dueNanos);
    }
  }

  /** The latency counts from the time at which the report was due. */
  private void sendReport(int vehicle, long dueNanos) {
    long timeMs = startMs + TimeUnit.NANOSECONDS.toMillis(dueNanos);
    WriteOptions options =
        WriteOptions.ofWriter("vehicle-" + vehicle, timeMs)
            .withTtl(HISTORY_TTL)
            .withLatestKey(getStatusKey(vehicle).getBytes(UTF_8));
    client
        .put(
            ("vehicle:{" + vehicle + "}:report:" + timeMs).getBytes(UTF_8),
            createReport(vehicle, timeMs),
            options)
        .whenComplete(
            (outcome, failure) -> {
              if (failure != null) {
                failureCount.increment();
                return;
              }
              acknowledgedTimesMs.accumulateAndGet(vehicle, timeMs, Math::max);
              latenciesMicros.recordValue(
                  TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos - dueNanos));
            });
  }

  private static byte[] createReport(int vehicle, long timeMs) {
    FleetRoutes.Position position = FleetRoutes.getPosition(vehicle, timeMs);
    var json = new StringBuilder(REPORT_BYTES);
    json.append("{\"service\":\"").append(SERVICES.get(vehicle % SERVICES.size()));
    json.append("\",\"depot\":\"").append(FleetRoutes.getDepot(vehicle));
    json.append("\",\"time_ms\":").append(timeMs);
    json.append(",\"lon\":").append(position.longitude());
    json.append(",\"lat\":").append(position.latitude()).append(",\"sensors\":{\"battery\":12");
    for (int index = 0; json.length() < REPORT_BYTES; index++) {
      json.append(",\"sensor_channel_").append(index).append("\":");
      json.append(ThreadLocalRandom.current().nextInt(1_000));
    }
    return json.append("}}").toString().getBytes(UTF_8);
  }

  /** Returns once each report has its answer. */
  @Override
  public void close() {
    sender.close();
    client.close();
  }
}
