package dev.weir.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.rocksdb.RocksDBException;

/**
 * Measures one store on Linux. Arguments are {@code name=value}: the fields below, and any {@code
 * storage.*} setting. {@code rocksdb_layout} selects {@link PlainRocksDbEngine}.
 * benchmarks/README.md has the command. CPU time includes the load generator.
 */
public final class StoreBenchmark {
  private static final long TICK_NANOS = 500_000;
  private static final long FAILURES_PER_REPORT = 100_000;
  private static final long WATERMARK_LAG_MS = 10_000;
  private static final long SUFFIX_BASE = 1_000_000_000_000L;

  /** A simulated clock starts here, and stays behind the wall clock. */
  private static final long SIMULATED_START_MS = 1_600_000_000_000L;

  /**
   * Writes per simulated second; 0 selects the wall clock. A saturated run then quickly reaches the
   * steady state of this rate, and the next run in the same directory continues from it.
   */
  private final long clockRate;

  private final long hotKeyCount;
  private final int historyPercent;
  private final long ttlMs;
  private final int valueBytes;

  /** How long an expired key's index row must stay. */
  private final long graceMs;

  /** From 8; writer ids are 4 bytes shorter. 0 selects the fleet's tagged text keys. */
  private final int keyBytes;

  /** Writes per second; 0 keeps {@code window} writes in flight. */
  private final long rate;

  private final int window;
  private final long readRate;
  private final ThreadLoop loop = new ThreadLoop();
  private final Path directory;
  private final BenchmarkEngine engine;
  private final SplittableRandom random = new SplittableRandom();
  private final byte[] randomBytes = new byte[1 << 16];
  private final Histogram writeLatencies = new Histogram(2);
  private final Histogram readLatencies = new Histogram(2);
  private long sequence = System.currentTimeMillis() << 20;
  private final long endSequence;
  private long nextWriteNanos;
  private long nextReadNanos;
  private long failureCount;

  private StoreBenchmark(Map<String, String> options) throws IOException, RocksDBException {
    hotKeyCount = getOption(options, "hot_keys", 100_000);
    historyPercent = (int) getOption(options, "history_percent", 0);
    ttlMs = 1000 * getOption(options, "ttl_s", 86_400);
    graceMs = 1000 * getOption(options, "grace_s", 0);
    valueBytes = (int) getOption(options, "value_bytes", 1024);
    keyBytes = (int) getOption(options, "key_bytes", 16);
    rate = getOption(options, "rate", 0);
    window = (int) getOption(options, "window", 1024);
    readRate = getOption(options, "read_rate", 0);
    clockRate = getOption(options, "clock_rate", 0);
    new SplittableRandom(1).nextBytes(randomBytes); // A later run verifies this run's values.
    directory = Path.of(options.get("directory"));
    String layout = options.get("rocksdb_layout");
    engine =
        layout == null
            ? new LogStoreEngine(
                LogStore.open(directory, new Settings(options), loop, new DiskFaults()))
            : new PlainRocksDbEngine(
                directory,
                PlainRocksDbEngine.Layout.valueOf(layout.toUpperCase(Locale.ROOT)),
                loop);
    if (clockRate > 0) {
      long lastMs = loop.get(engine::getWatermarkMs) + WATERMARK_LAG_MS;
      sequence = (Math.max(SIMULATED_START_MS, lastMs) + 1000) / 1000 * clockRate;
    }
    endSequence = sequence + getOption(options, "write_count", Long.MAX_VALUE / 4);
  }

  private static long getOption(Map<String, String> options, String name, long defaultValue) {
    return Long.parseLong(options.getOrDefault(name, Long.toString(defaultValue)));
  }

  public static void main(String[] arguments) throws Exception {
    var options = new HashMap<String, String>();
    for (String argument : arguments) {
      options.put(
          argument.substring(0, argument.indexOf('=')),
          argument.substring(argument.indexOf('=') + 1));
    }
    var benchmark = new StoreBenchmark(options);
    benchmark.loop.call(benchmark::advanceWatermarks);
    System.out.printf(
        "first sync after %d ms with %d keys%n",
        ManagementFactory.getRuntimeMXBean().getUptime(),
        benchmark.loop.get(benchmark.engine::getTotals).keyCount());
    benchmark.loop.execute(benchmark::startLoad);
    Thread.sleep(1000 * getOption(options, "warmup_s", 10));
    for (long i = getOption(options, "intervals", 1); i > 0 && !benchmark.isFinished(); i--) {
      benchmark.measureInterval(getOption(options, "duration_s", 10));
    }
    benchmark.loop.call(benchmark::advanceWatermarks);
    benchmark.loop.close();
    benchmark.engine.close();
  }

  private void startLoad() {
    nextWriteNanos = System.nanoTime();
    nextReadNanos = nextWriteNanos;
    for (int i = 0; rate == 0 && i < window; i++) {
      startWrite(nextWriteNanos);
    }
    runTick();
    runMaintenance();
    loop.scheduleRepeating(1000, this::advanceWatermarks);
  }

  private boolean isFinished() {
    return loop.get(() -> sequence >= endSequence);
  }

  private long getNowMs() {
    return clockRate == 0 ? System.currentTimeMillis() : sequence * 1000 / clockRate;
  }

  private CompletableFuture<Void> advanceWatermarks() {
    long nowMs = getNowMs();
    return engine.advanceTime(nowMs, nowMs - WATERMARK_LAG_MS);
  }

  private void runMaintenance() {
    engine
        .runMaintenance()
        .thenCompose(
            byteCount ->
                byteCount > 0 && rate == 0
                    ? CompletableFuture.completedFuture(null)
                    : loop.delayMillis(byteCount == 0 ? 100 : 5))
        .thenRun(this::runMaintenance);
  }

  /** Starts what is due. Latency counts from the due time, so it includes up to one tick. */
  private void runTick() {
    long nowNanos = System.nanoTime();
    for (; rate > 0 && nextWriteNanos <= nowNanos; nextWriteNanos += 1_000_000_000 / rate) {
      startWrite(nextWriteNanos);
    }
    for (; readRate > 0 && nextReadNanos <= nowNanos; nextReadNanos += 1_000_000_000 / readRate) {
      startRead(nextReadNanos);
    }
    if (rate > 0 || readRate > 0) {
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  /** History keys have positive numbers, and hot keys negative ones. */
  private Key createKey(long number) {
    if (keyBytes == 0) {
      return Key.of(
          number < 0
              ? "{vehicle:" + ~number + "}:latest"
              : "{vehicle:" + number % hotKeyCount + "}:" + (SUFFIX_BASE + number % SUFFIX_BASE));
    }
    return new Key(ByteBuffer.allocate(keyBytes).putLong(keyBytes - Long.BYTES, number).array());
  }

  private void startWrite(long dueNanos) {
    if (sequence >= endSequence) {
      return;
    }
    sequence++;
    boolean isHistory = random.nextInt(100) < historyPercent;
    long vehicle = isHistory ? sequence % hotKeyCount : random.nextLong(hotKeyCount);
    Key key = isHistory ? createKey(sequence) : createKey(~vehicle);
    var writer =
        new Actor(
            true,
            keyBytes == 0
                ? ("v" + vehicle).getBytes(US_ASCII)
                : ByteBuffer.allocate(keyBytes - 4).putInt((int) vehicle).array());
    byte[] value = getExpectedValue(sequence);
    long nowMs = getNowMs();
    Version version =
        Version.ofValue(
            new Dot(writer, sequence, random.nextLong()),
            nowMs,
            isHistory ? nowMs + ttlMs : Version.NEVER_EXPIRES,
            value);
    engine.applyWrite(
        key,
        KeyState.ofWrite(
            version, Bounds.computeBoundMs(version, nowMs, graceMs), VersionVector.EMPTY),
        result -> {
          long nowNanos = System.nanoTime();
          if (result.status() == ApplyResult.Status.DURABLE) {
            writeLatencies.recordValue(nowNanos - dueNanos);
          } else if (failureCount++ % FAILURES_PER_REPORT == 0) {
            System.out.printf("write failed: %s, error=%s%n", result.status(), engine.getError());
          }
          if (rate == 0 && result.status() == ApplyResult.Status.FAILED) {
            loop.scheduleMillis(10, () -> startWrite(System.nanoTime()));
          } else if (rate == 0) {
            startWrite(nowNanos);
          }
        });
  }

  private byte[] getExpectedValue(long writeSequence) {
    int offset = Math.floorMod(writeSequence * 61, randomBytes.length - valueBytes);
    return Arrays.copyOfRange(randomBytes, offset, offset + valueBytes);
  }

  private void startRead(long dueNanos) {
    Key key =
        clockRate > 0 && historyPercent == 100
            ? createKey(sequence - random.nextLong(ttlMs / 1000 * clockRate * 9 / 10))
            : createKey(~random.nextLong(hotKeyCount));
    engine.readState(
        key,
        state -> {
          readLatencies.recordValue(System.nanoTime() - dueNanos);
          if (state == null
              || !state.versions().stream()
                  .allMatch(
                      each ->
                          Arrays.equals(each.value(), getExpectedValue(each.dot().sequence())))) {
            failureCount++;
          }
        });
  }

  private static long readProcessNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readProcessField(String fileName, String fieldName) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
        .filter(line -> line.startsWith(fieldName + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  /** Returns the CPU time, kernel included, of the threads with each name. */
  private static Map<String, Long> readThreadNanos() throws IOException {
    var nanosByName = new TreeMap<String, Long>();
    for (Path task : DurableFiles.listFiles(Path.of("/proc/self/task"))) {
      String name = Files.readString(task.resolve("comm")).strip().replaceAll("#\\d+", "");
      String schedstat = Files.readString(task.resolve("schedstat"));
      nanosByName.merge(
          name, Long.parseLong(schedstat.substring(0, schedstat.indexOf(' '))), Long::sum);
    }
    return nanosByName;
  }

  private void measureInterval(long durationSeconds) throws IOException, InterruptedException {
    long firstSyncCount =
        loop.get(
            () -> {
              writeLatencies.reset();
              readLatencies.reset();
              return engine.getTotals().syncCount();
            });
    Map<String, Long> firstNanos = readThreadNanos();
    long firstCpuNanos = readProcessNanos();
    long firstReadBytes = readProcessField("io", "read_bytes");
    long firstWrittenBytes = readProcessField("io", "write_bytes");
    var totalBytes = new LongSummaryStatistics();
    var indexBytes = new LongSummaryStatistics();
    long startNanos = System.nanoTime();
    for (int second = 1; second <= durationSeconds; second++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
      totalBytes.accept(sumFileBytes(directory.toFile()));
      indexBytes.accept(sumFileBytes(directory.resolve("index").toFile()));
    }
    long cpuNanos = readProcessNanos() - firstCpuNanos;
    Map<String, Long> threadNanos = readThreadNanos();
    threadNanos.replaceAll((name, nanos) -> nanos - firstNanos.getOrDefault(name, 0L));
    Histogram writes = loop.get(writeLatencies::copy);
    var status = loop.get(engine::getTotals);
    double writeCount = (double) writes.getTotalCount();
    System.out.printf(
        "%.0f writes/s, %.2f us CPU/write, %d syncs/s, write %s, read %s, %d failures, %d keys, %d MiB on disk, %.0f B read and %.0f B written per write, RSS %d MiB%n ",
        writeCount / durationSeconds,
        cpuNanos / writeCount / 1000,
        (status.syncCount() - firstSyncCount) / durationSeconds,
        formatLatencies(writes),
        formatLatencies(loop.get(readLatencies::copy)),
        loop.get(() -> failureCount),
        status.keyCount(),
        status.diskBytes() >> 20,
        (readProcessField("io", "read_bytes") - firstReadBytes) / writeCount,
        (readProcessField("io", "write_bytes") - firstWrittenBytes) / writeCount,
        readProcessField("status", "VmRSS") >> 10);
    threadNanos.forEach(
        (name, nanos) -> {
          if (nanos / writeCount >= 10) {
            System.out.printf(" %s=%.2f", name, nanos / writeCount / 1000);
          }
        });
    System.out.printf(
        "%n  files mean/max %.0f/%d MiB, of which index %.0f/%d MiB%n",
        totalBytes.getAverage() / (1 << 20),
        totalBytes.getMax() >> 20,
        indexBytes.getAverage() / (1 << 20),
        indexBytes.getMax() >> 20);
  }

  private static long sumFileBytes(File file) {
    File[] entries = file.listFiles();
    return entries == null
        ? file.length()
        : Arrays.stream(entries).mapToLong(StoreBenchmark::sumFileBytes).sum();
  }

  private static String formatLatencies(Histogram nanos) {
    return "p50/p99/p99.9/max %.1f/%.1f/%.1f/%.1f ms"
        .formatted(
            nanos.getValueAtPercentile(50) / 1e6,
            nanos.getValueAtPercentile(99) / 1e6,
            nanos.getValueAtPercentile(99.9) / 1e6,
            nanos.getMaxValue() / 1e6);
  }
}
