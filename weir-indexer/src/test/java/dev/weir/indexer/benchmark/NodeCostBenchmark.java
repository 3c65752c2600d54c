package dev.weir.indexer.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.bench.payload.JsonPayload;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WriteOptions;
import dev.weir.indexer.feed.FeedFollower;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.indexer.index.SpatialIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures what an indexer costs the nodes of a local cluster. Vehicles report with {@code LATEST},
 * and phases with and without a follower alternate. Arguments: {@code CLUSTER_DIRECTORY
 * REPORTS_PER_SECOND WARM_UP_SECONDS ROUND_COUNT}.
 */
public final class NodeCostBenchmark {
  private static final int PHASE_SECONDS = 10;
  private static final int REPORT_INTERVAL_SECONDS = 10;
  private static final IndexDefinition DEFINITION =
      new IndexDefinition(
          "vehicles",
          "vehicle:*:status",
          List.of("position.longitude", "position.latitude"),
          List.of("depot_id"),
          true);

  private final JsonNode nodes;
  private final WeirClient feedClient;
  private final Recorder latenciesMicros = new Recorder(2);
  private final LongAdder failureCount = new LongAdder();

  private NodeCostBenchmark(JsonNode nodes, WeirClient feedClient) {
    this.nodes = nodes;
    this.feedClient = feedClient;
  }

  public static void main(String[] arguments) throws Exception {
    JsonNode nodes =
        new ObjectMapper().readTree(Path.of(arguments[0], "cluster.json").toFile()).path("nodes");
    WeirClientBuilder builder =
        WeirClient.builder().seeds("127.0.0.1:" + nodes.path(0).path("client_port"));
    try (WeirClient writer = builder.build();
        WeirClient feedClient = builder.directRequests(false).build()) {
      var benchmark = new NodeCostBenchmark(nodes, feedClient);
      var load = new Thread(() -> benchmark.sendReports(writer, Integer.parseInt(arguments[1])));
      load.setDaemon(true);
      load.start();
      // A second follower skips the backlog that the first has while the nodes are cold.
      for (int count = 0; count < 2; count++) {
        benchmark.followFeed("warm-up", Integer.parseInt(arguments[2]) / 2, /* loadsKeys= */ false);
      }
      for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
        benchmark.measurePhase("without", PHASE_SECONDS, () -> 0);
        benchmark.followFeed("with", PHASE_SECONDS, /* loadsKeys= */ false);
      }
      benchmark.followFeed("after a start", 2, /* loadsKeys= */ true);
    }
  }

  private void sendReports(WeirClient client, int rate) {
    int vehicleCount = REPORT_INTERVAL_SECONDS * rate;
    var payload = new JsonPayload(1, vehicleCount);
    long startNanos = System.nanoTime();
    for (long index = 0; ; index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / rate;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      int vehicle = (int) (index % vehicleCount);
      long timeMs = System.currentTimeMillis();
      String prefix = "vehicle:{" + vehicle + "}:";
      WriteOptions options =
          WriteOptions.ofWriter("vehicle-" + vehicle, timeMs)
              .withTtl(Duration.ofHours(6))
              .withLatestKey((prefix + "status").getBytes(UTF_8));
      client
          .put(
              (prefix + "report:" + timeMs).getBytes(UTF_8),
              payload.createValue(vehicle, vehicle, index),
              options)
          .whenComplete(
              (outcome, failure) -> {
                failureCount.add(failure == null ? 0 : 1);
                latenciesMicros.recordValue((System.nanoTime() - dueNanos) / 1_000);
              });
    }
  }

  private void followFeed(String name, int seconds, boolean loadsKeys) throws Exception {
    var index = new SpatialIndex();
    Thread starter = Thread.currentThread();
    long startNanos = System.nanoTime();
    // The constructor sends the first request of each shard.
    try (var follower =
        new FeedFollower(
            DEFINITION,
            index,
            query ->
                feedClient.getChanges(
                    !loadsKeys && Thread.currentThread() == starter ? query.after("NOW") : query),
            nodes.size(),
            Throwable::printStackTrace)) {
      while (!follower.getStatus().isLoaded()) {
        Thread.sleep(20);
      }
      if (loadsKeys) {
        System.out.printf(
            "loaded %d keys in %.1f s%n",
            index.getStatus().keyCount(), (System.nanoTime() - startNanos) / 1e9);
      }
      measurePhase(name, seconds, () -> follower.getStatus().lagMs());
      System.out.println(
          "  " + index.getStatus() + ", errors " + follower.getStatus().errorCount());
    }
  }

  private void measurePhase(String name, int seconds, LongSupplier lagMs) throws Exception {
    Thread.sleep(500);
    latenciesMicros.reset();
    failureCount.reset();
    long startCpuNanos = readCpuNanos();
    var lagsMs = new Histogram(2);
    for (int count = 0; count < 50 * seconds; count++) {
      Thread.sleep(20);
      lagsMs.recordValue(lagMs.getAsLong());
    }
    Histogram latencies = latenciesMicros.getIntervalHistogram();
    System.out.printf(
        "%s: %.1f us per report, write p99 %.1f ms, %d failed, lag p99 %d ms%n",
        name,
        (readCpuNanos() - startCpuNanos) / 1e3 / latencies.getTotalCount(),
        latencies.getValueAtPercentile(99) / 1e3,
        failureCount.sum(),
        lagsMs.getValueAtPercentile(99));
  }

  /** Leaves out the compilers, whose share falls throughout a run. */
  private long readCpuNanos() throws IOException {
    long nanos = 0;
    for (JsonNode node : nodes) {
      Path process = Path.of("/proc", node.path("pid").asText());
      nanos +=
          ProcessHandle.of(node.path("pid").asLong())
              .orElseThrow()
              .info()
              .totalCpuDuration()
              .orElseThrow()
              .toNanos();
      try (Stream<Path> threads = Files.list(process.resolve("task"))) {
        for (Path thread : threads.toList()) {
          if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
            nanos -=
                Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
          }
        }
      }
    }
    return nanos;
  }
}
