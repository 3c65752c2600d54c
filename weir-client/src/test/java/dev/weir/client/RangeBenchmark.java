package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes the history of a fleet to a running cluster, or times range reads of it and checks every
 * value. benchmarks/README.md has the commands.
 */
public final class RangeBenchmark {
  private static final int VALUE_BYTES = 1024;
  private static final int WRITE_BATCH_SIZE = 1000;
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final WeirClient client;
  private final int vehicleCount;
  private final int reportCount;

  private RangeBenchmark(WeirClient client, int vehicleCount, int reportCount) {
    this.client = client;
    this.vehicleCount = vehicleCount;
    this.reportCount = reportCount;
  }

  /** Arguments: seed, vehicles, reports per vehicle; to read, also reports per read and threads. */
  public static void main(String[] arguments) {
    try (WeirClient client = WeirClient.builder().seeds(arguments[0]).build()) {
      var benchmark =
          new RangeBenchmark(
              client, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
      if (arguments.length == 3) {
        benchmark.writeHistory();
        return;
      }
      for (int interval = 0; interval < 3; interval++) {
        benchmark.measureReads(Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
      }
    }
  }

  private String getTag(int vehicleId) {
    return "{" + vehicleId + "/" + vehicleCount + "}";
  }

  private byte[] createKey(int vehicleId, int reportIndex) {
    return "%s:%013d".formatted(getTag(vehicleId), reportIndex).getBytes(UTF_8);
  }

  private static byte[] createValue(int vehicleId, int reportIndex) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom((long) vehicleId << 32 | reportIndex).nextBytes(value);
    return value;
  }

  /** Vehicles take turns, so that the values of one are scattered over the disk. */
  private void writeHistory() {
    var writes = new ArrayList<CompletableFuture<WriteOutcome>>();
    for (int index = 0; index < vehicleCount * reportCount; index++) {
      int vehicleId = index % vehicleCount;
      int reportIndex = index / vehicleCount;
      writes.add(
          client.put(
              createKey(vehicleId, reportIndex),
              createValue(vehicleId, reportIndex),
              WriteOptions.ofWriter("vehicle", 0).withTtl(Duration.ofHours(6))));
      if (writes.size() == WRITE_BATCH_SIZE) {
        writes.forEach(CompletableFuture::join);
        writes.clear();
      }
    }
    writes.forEach(CompletableFuture::join);
  }

  private void measureReads(int reportsPerRead, int threadCount) {
    List<CompletableFuture<LongStream>> threads =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> runReads(reportsPerRead), task -> new Thread(task).start()))
            .limit(threadCount)
            .toList();
    long[] nanos = threads.stream().flatMapToLong(CompletableFuture::join).sorted().toArray();
    System.out.printf(
        "%.1f reads/s, p50 %.1f ms, p99 %.1f ms%n",
        nanos.length * 1e9 / INTERVAL_NANOS,
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6);
  }

  /** Returns the latencies of one interval, in nanoseconds. */
  private LongStream runReads(int reportsPerRead) {
    LongStream.Builder latencies = LongStream.builder();
    var random = new SplittableRandom();
    for (long endNanos = System.nanoTime() + INTERVAL_NANOS; System.nanoTime() - endNanos < 0; ) {
      int vehicleId = random.nextInt(vehicleCount);
      int lastIndex = random.nextInt(reportsPerRead - 1, reportCount);
      long startNanos = System.nanoTime();
      List<RangePage.Entry> entries = readReports(vehicleId, lastIndex, reportsPerRead);
      latencies.add(System.nanoTime() - startNanos);
      for (int i = 0; i < reportsPerRead; i++) {
        if (!Arrays.equals(
            entries.get(i).result().siblings().get(0).value(),
            createValue(vehicleId, lastIndex - i))) {
          throw new AssertionError(
              "wrong value: vehicleId=%d, reportIndex=%d".formatted(vehicleId, lastIndex - i));
        }
      }
    }
    return latencies.build();
  }

  private List<RangePage.Entry> readReports(int vehicleId, int lastIndex, int count) {
    RangeQuery query =
        RangeQuery.ofTag(getTag(vehicleId)).to(createKey(vehicleId, lastIndex)).descending();
    RangePage page = client.getRange(query.limit(count)).join();
    var entries = new ArrayList<>(page.entries());
    while (entries.size() < count) {
      page = client.getRange(query.after(page.cursor()).limit(count - entries.size())).join();
      entries.addAll(page.entries());
    }
    return entries;
  }
}
