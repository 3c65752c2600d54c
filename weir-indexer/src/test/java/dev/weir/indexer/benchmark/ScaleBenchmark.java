package dev.weir.indexer.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.indexer.index.Box;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/**
 * Measures a real {@code weir indexer} that follows a {@link SyntheticCluster}. The module's README
 * has the command. Arguments: {@code VEHICLE_COUNT SECONDS INDEXER_CPUS FIRST_PORT}.
 */
public final class ScaleBenchmark {
  private static final int VIEWPORT_KEY_COUNT = 1_000;
  private static final int VIEWPORT_COUNT = 200;
  private static final int QUERIES_PER_SECOND = 100;
  private static final int STREAM_COUNT = 20;
  private static final int WARM_UP_SECONDS = 10;
  private static final Pattern LAG = Pattern.compile("\"lag_ms\":(\\d+)");
  private static final ObjectMapper JSON = new ObjectMapper();

  private final SyntheticCluster cluster;
  private final int vehicleCount;
  private final int port;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("query", true));

  private ScaleBenchmark(SyntheticCluster cluster, int vehicleCount, int port) {
    this.cluster = cluster;
    this.vehicleCount = vehicleCount;
    this.port = port;
  }

  public static void main(String[] arguments) throws Exception {
    int vehicleCount = Integer.parseInt(arguments[0]);
    int firstPort = Integer.parseInt(arguments[3]);
    int port = firstPort + SyntheticCluster.NODE_COUNT;
    String command =
        "taskset -c %s bin/weir indexer --host 127.0.0.1:%d --listen 127.0.0.1:%d --name vehicles --match vehicle:*:status --geo lon,lat --field depot_id,speed"
            .formatted(arguments[2], firstPort, port);
    var builder = new ProcessBuilder(command.split(" ")).inheritIO();
    builder
        .environment()
        .merge("WEIR_JAVA_OPTS", "-XX:MaxRAM=4g", (given, added) -> given + " " + added);
    try (var cluster = new SyntheticCluster(vehicleCount, firstPort)) {
      Process indexer = builder.start();
      try {
        new ScaleBenchmark(cluster, vehicleCount, port)
            .measureIndexer(indexer, Integer.parseInt(arguments[1]));
      } finally {
        indexer.destroyForcibly();
      }
    }
  }

  private URLConnection openConnection(String path) throws IOException {
    return URI.create("http://127.0.0.1:" + (port + 1) + path).toURL().openConnection();
  }

  private byte[] getBody(String path) throws IOException {
    try (InputStream body = openConnection(path).getInputStream()) {
      return body.readAllBytes();
    }
  }

  private void waitUntilReady(Process indexer) throws InterruptedException {
    for (int count = 0; indexer.isAlive() && count < 2_400; count++) {
      try {
        getBody("/readyz");
        return;
      } catch (IOException e) {
        Thread.sleep(50);
      }
    }
    throw new IllegalStateException("the indexer has exited, or is not ready after 2 minutes");
  }

  private void measureIndexer(Process indexer, int seconds) throws Exception {
    long startNanos = System.nanoTime();
    waitUntilReady(indexer);
    System.out.printf(
        "start: %.1f s, %d CPU-seconds%n",
        (System.nanoTime() - startNanos) / 1e9,
        indexer.info().totalCpuDuration().orElseThrow().toSeconds());
    List<Box> boxes = new ArrayList<>();
    for (int vehicle : new Random(1).ints(VIEWPORT_COUNT, 0, vehicleCount).toArray()) {
      boxes.add(findViewport(vehicle));
    }
    for (Box box : boxes.subList(0, STREAM_COUNT)) {
      URLConnection stream = openConnection(formatPath(box));
      stream.setRequestProperty("Accept", "text/event-stream");
      var unused =
          threads.submit(() -> stream.getInputStream().transferTo(OutputStream.nullOutputStream()));
    }
    runQueries(boxes, WARM_UP_SECONDS)
        .forEach((name, micros) -> printHistogram("warm-up, " + name, micros));
    Duration startCpu = indexer.info().totalCpuDuration().orElseThrow();
    runQueries(boxes, seconds).forEach(ScaleBenchmark::printHistogram);
    Duration cpu = indexer.info().totalCpuDuration().orElseThrow().minus(startCpu);
    System.out.printf("cores: %.2f%n", cpu.toMillis() / 1e3 / seconds);
    Files.readAllLines(Path.of("/proc/" + indexer.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .forEach(System.out::println);
    cluster.stopReports();
    Thread.sleep(2_000);
    checkViewports(boxes);
  }

  private static void printHistogram(String name, Histogram micros) {
    System.out.printf(
        "%s: p50 %.1f ms, p99 %.1f ms, max %.1f ms, count %d%n",
        name,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        micros.getTotalCount());
  }

  private static String formatPath(Box box) {
    return "/v1/indexes/vehicles?box="
        + box.west()
        + ","
        + box.south()
        + ","
        + box.east()
        + ","
        + box.north();
  }

  /** Returns a box around a random vehicle, so dense areas get more queries. */
  private Box findViewport(int vehicle) throws IOException {
    double longitude = cluster.getCoordinate(vehicle, 0, 0);
    double latitude = cluster.getCoordinate(vehicle, 0, 1);
    for (double size = 0.002; ; ) {
      var box =
          new Box(longitude - 1.6 * size, latitude - size, longitude + 1.6 * size, latitude + size);
      String path = formatPath(box).replace("?", "/density?grid=1x1&");
      int count = JSON.readTree(getBody(path)).path("total").asInt();
      if (count >= VIEWPORT_KEY_COUNT) {
        return box;
      }
      size *= count < VIEWPORT_KEY_COUNT / 3 ? 1.5 : 1.04;
    }
  }

  /** The load is an open loop, and a latency counts from the time at which its query was due. */
  private Map<String, Histogram> runQueries(List<Box> boxes, int seconds) throws Exception {
    Map<String, Histogram> results = new ConcurrentSkipListMap<>();
    BiConsumer<String, Long> recorder =
        (name, micros) ->
            results.computeIfAbsent(name, unused -> new ConcurrentHistogram(3)).recordValue(micros);
    List<Future<?>> queries = new ArrayList<>();
    long startNanos = System.nanoTime();
    var connections = new ConcurrentLinkedQueue<Jedis>();
    try {
      for (int index = 0; index < 2 * QUERIES_PER_SECOND * seconds; index++) {
        long dueNanos = startNanos + index * 500_000_000L / QUERIES_PER_SECOND;
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        Box box = boxes.get(index / 2 % boxes.size());
        BiConsumer<String, Callable<?>> submitter =
            (name, query) ->
                queries.add(
                    threads.submit(
                        () -> {
                          Object reply = query.call();
                          recorder.accept(name, (System.nanoTime() - dueNanos) / 1_000);
                          Matcher lag =
                              LAG.matcher(
                                  reply instanceof byte[] body
                                      ? new String(body, 0, 30, UTF_8)
                                      : "");
                          if (lag.find()) {
                            recorder.accept("lag", 1_000 * Long.parseLong(lag.group(1)));
                          }
                          return reply;
                        }));
        if (index % 2 == 0) {
          submitter.accept("HTTP viewport", () -> getBody(formatPath(box)));
        } else {
          submitter.accept("GEOSEARCH viewport", () -> searchBox(connections, box));
        }
        if (index % (2 * QUERIES_PER_SECOND) == 0) {
          submitter.accept(
              "density of all keys",
              () -> getBody("/v1/indexes/vehicles/density?box=-12,35,38,62&grid=467x284"));
        }
        queries.removeIf(ScaleBenchmark::hasSucceeded);
      }
      for (Future<?> query : queries) {
        query.get();
      }
    } finally {
      connections.forEach(Jedis::close);
    }
    return results;
  }

  private static boolean hasSucceeded(Future<?> query) {
    try {
      return query.isDone() && query.get() != null;
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException("a query has failed", e);
    }
  }

  private Object searchBox(Queue<Jedis> connections, Box box) {
    Jedis redis =
        Objects.requireNonNullElseGet(
            connections.poll(), () -> new Jedis("127.0.0.1", port, 60_000));
    double latitude = (box.south() + box.north()) / 2;
    double width = 111.2 * box.getWidth() * Math.cos(Math.toRadians(latitude));
    String arguments =
        "vehicles FROMLONLAT %s %s BYBOX %s %s km WITHCOORD"
            .formatted(
                (box.west() + box.east()) / 2,
                latitude,
                width,
                111.2 * (box.north() - box.south()));
    Object reply = redis.sendCommand(Protocol.Command.GEOSEARCH, arguments.split(" "));
    connections.add(redis);
    return reply;
  }

  private void checkViewports(List<Box> boxes) throws IOException {
    double[] positions = new double[2 * vehicleCount];
    Arrays.setAll(
        positions, it -> cluster.getCoordinate(it / 2, cluster.getLatestSequence(it / 2), it % 2));
    long keyCount = 0;
    for (Box box : boxes) {
      Set<String> expected =
          IntStream.range(0, vehicleCount)
              .filter(it -> box.containsPosition(positions[2 * it], positions[2 * it + 1]))
              .mapToObj(
                  it ->
                      SyntheticCluster.getKey(it)
                          + " "
                          + positions[2 * it]
                          + " "
                          + positions[2 * it + 1])
              .collect(Collectors.toSet());
      Set<String> found = new HashSet<>();
      for (JsonNode entry : JSON.readTree(getBody(formatPath(box))).path("entries")) {
        found.add(
            entry.path("key").asText()
                + " "
                + entry.path("lon").asDouble()
                + " "
                + entry.path("lat").asDouble());
      }
      if (!found.equals(expected)) {
        throw new IllegalStateException(box + " differs from a brute-force search");
      }
      keyCount += found.size();
    }
    System.out.printf(
        "%d viewports of %d keys on average equal a brute-force search%n",
        boxes.size(), keyCount / boxes.size());
  }
}
