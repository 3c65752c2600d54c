import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.bench.payload.JsonPayload;
import dev.weir.client.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.*;

/**
 * The open-loop traffic of one gateway, from a client with default settings. It prints "start"
 * after the warm-up, and then one line of figures. Arguments: SEED WRITES_PER_S WARMUP_S
 * DURATION_S.
 */
public final class GatewayLoad {
  static final int VEHICLE_COUNT = 200_000;
  static final int BATCH_KEY_COUNT = 20;
  static final int WRITES_PER_READ = 10;
  static final int WRITES_PER_COORDINATED_WRITE = 400;
  static final long TICK_NANOS = 1_000_000;
  static final long FAILURE_MICROS = 10_000_000;

  final Histogram writeMicros = new ConcurrentHistogram(FAILURE_MICROS, 2);
  final Histogram readMicros = new ConcurrentHistogram(FAILURE_MICROS, 2);
  final JsonPayload payload = new JsonPayload(1, VEHICLE_COUNT);
  final Random random = new Random();
  final WeirClient client;

  GatewayLoad(WeirClient client) {
    this.client = client;
  }

  static byte[] createKey(int vehicleId) {
    return ("bench:{" + vehicleId + "}:latest").getBytes(UTF_8);
  }

  static void recordResult(CompletableFuture<?> result, Histogram histogram, long scheduledNanos) {
    result.whenComplete(
        (unused, failure) ->
            histogram.recordValue(
                failure == null ? (System.nanoTime() - scheduledNanos) / 1000 : FAILURE_MICROS));
  }

  void sendRequests(long writeIndex, long scheduledNanos) {
    int vehicleId = random.nextInt(VEHICLE_COUNT);
    WriteOptions options =
        writeIndex % WRITES_PER_COORDINATED_WRITE == 0
            ? WriteOptions.NONE
            : WriteOptions.ofWriter("v" + vehicleId, writeIndex);
    byte[] value = payload.createValue(vehicleId, vehicleId, writeIndex);
    recordResult(client.put(createKey(vehicleId), value, options), writeMicros, scheduledNanos);
    if (writeIndex % (BATCH_KEY_COUNT * WRITES_PER_READ) == 0) {
      List<byte[]> keys =
          random.ints(BATCH_KEY_COUNT, 0, VEHICLE_COUNT).mapToObj(GatewayLoad::createKey).toList();
      var reads = client.multiGet(keys).toArray(CompletableFuture<?>[]::new);
      recordResult(CompletableFuture.allOf(reads), readMicros, scheduledNanos);
    }
  }

  void runPhase(int writesPerSecond, int seconds) {
    long startNanos = System.nanoTime();
    for (long index = 0; index < (long) writesPerSecond * seconds; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000L / writesPerSecond;
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(TICK_NANOS);
      }
      sendRequests(index, scheduledNanos);
    }
  }

  @SuppressWarnings("deprecation") // Thread.threadId does not exist on JDK 17.
  static long getEventLoopCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("weir-client"))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }

  public static void main(String[] arguments) {
    int writesPerSecond = Integer.parseInt(arguments[1]);
    int seconds = Integer.parseInt(arguments[3]);
    try (WeirClient client =
        WeirClient.builder().seeds(arguments[0]).eventLoopThreadCount(1).build()) {
      var load = new GatewayLoad(client);
      load.runPhase(writesPerSecond, Integer.parseInt(arguments[2]));
      System.out.println("start");
      load.writeMicros.reset();
      load.readMicros.reset();
      long startFlushCount = client.getStats().flushCount();
      long startCpuNanos = getEventLoopCpuNanos();
      load.runPhase(writesPerSecond, seconds);
      System.out.printf(
          Locale.ROOT,
          "write_p50_ms=%.1f write_p80_ms=%.1f write_p99_ms=%.1f read_p50_ms=%.1f read_p99_ms=%.1f"
              + " loop_cpu_percent=%.0f socket_writes_per_s=%d%n",
          load.writeMicros.getValueAtPercentile(50) / 1e3,
          load.writeMicros.getValueAtPercentile(80) / 1e3,
          load.writeMicros.getValueAtPercentile(99) / 1e3,
          load.readMicros.getValueAtPercentile(50) / 1e3,
          load.readMicros.getValueAtPercentile(99) / 1e3,
          (getEventLoopCpuNanos() - startCpuNanos) / 1e7 / seconds,
          (client.getStats().flushCount() - startFlushCount) / seconds);
    }
  }
}
