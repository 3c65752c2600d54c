package dev.weir.bench.layout;

import dev.weir.bench.payload.JsonPayload;
import dev.weir.bench.payload.Payload;
import dev.weir.bench.payload.RandomPayload;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.io.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Compares layouts for the history of one partition under steady expiry, on Linux. The arguments
 * are a new directory, {@code runs}, {@code sst} or {@code indexed}, and {@code json} or {@code
 * random}. It prints the CPU time per report (journal/sorted-runs.md).
 */
public final class LayoutBenchmark {
  private static final int VEHICLE_COUNT = 2_000;
  private static final int FLUSHES_PER_PERIOD = 16;
  private static final int RETAINED_PERIOD_COUNT = 16;
  private static final int RETAINED_FLUSH_COUNT = RETAINED_PERIOD_COUNT * FLUSHES_PER_PERIOD;
  private static final double RETAINED_REPORT_COUNT = VEHICLE_COUNT * RETAINED_FLUSH_COUNT;
  private static final int RANGE_LENGTH = 120;
  private static final long START_MS = 1_800_000_000_000L;
  private static final long REPORT_INTERVAL_MS = 10_000;

  private interface Step {
    void run() throws IOException, RocksDBException;
  }

  private final Path directory;
  private final HistoryLayout layout;
  private final Payload payload;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Double> results = new LinkedHashMap<>();
  private int flushCount;

  /** The sum of the hash tree's terms, which expiry must keep exact. */
  private long treeDigest;

  private LayoutBenchmark(Path directory, HistoryLayout layout, Payload payload) {
    this.directory = directory;
    this.layout = layout;
    this.payload = payload;
  }

  public static void main(String[] arguments) throws IOException, RocksDBException {
    RocksDB.loadLibrary();
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    Payload payload =
        arguments[2].equals("json") ? new JsonPayload(1, VEHICLE_COUNT) : new RandomPayload(1024);
    try (HistoryLayout layout =
        switch (arguments[1]) {
          case "runs" -> new SortedRunLayout(directory);
          case "sst" -> new SstLayout(directory);
          case "indexed" -> new IndexedBlockLayout(directory);
          default -> throw new IllegalArgumentException("unknown layout=" + arguments[1]);
        }) {
      var benchmark = new LayoutBenchmark(directory, layout, payload);
      for (int pass = 0; pass < 3; pass++) {
        benchmark.results.clear();
        benchmark.writePeriods(/* shouldExpire= */ pass > 0);
        benchmark.readRanges();
        benchmark.scanPartition();
      }
      benchmark.results.forEach((name, value) -> System.out.printf("%s=%.2f ", name, value));
      System.out.printf("tree_digest=%x%n", benchmark.treeDigest);
    }
  }

  private static Key createKey(int vehicleId, long timeMs) {
    return Key.of("vehicle:{" + vehicleId + "}:report:" + timeMs);
  }

  /** Returns one report of each vehicle, in key order. */
  private List<KeyEntry> createReports() {
    var entries = new ArrayList<KeyEntry>();
    for (int vehicleId = 0; vehicleId < VEHICLE_COUNT; vehicleId++) {
      long timeMs =
          START_MS + flushCount * REPORT_INTERVAL_MS + random.nextLong(REPORT_INTERVAL_MS);
      Key key = createKey(vehicleId, timeMs);
      var writer = new Actor(true, ("vehicle-" + vehicleId).getBytes(StandardCharsets.UTF_8));
      Version version =
          Version.ofValue(
              new Dot(writer, timeMs, random.nextLong()),
              timeMs + random.nextInt(200),
              timeMs + RETAINED_FLUSH_COUNT * REPORT_INTERVAL_MS,
              payload.createValue(
                  vehicleId, key.getHash(), (long) flushCount * VEHICLE_COUNT + vehicleId));
      entries.add(new KeyEntry(key, KeyState.ofWrite(version, VersionVector.EMPTY)));
    }
    flushCount++;
    entries.sort(Comparator.comparing(KeyEntry::key));
    entries.forEach(
        entry -> treeDigest += HashTree.computeTerms(entry.key(), entry.state()).leafTerm());
    return entries;
  }

  private void writePeriods(boolean shouldExpire) throws IOException, RocksDBException {
    long startWrittenBytes = readIoCounter("wchar");
    long startCompactionNanos = readCompactionNanos();
    for (int period = 0; period < RETAINED_PERIOD_COUNT; period++) {
      List<List<KeyEntry>> flushes =
          Stream.generate(this::createReports).limit(FLUSHES_PER_PERIOD).toList();
      for (List<KeyEntry> entries : flushes) {
        measureStep("flush_us", RETAINED_REPORT_COUNT, () -> layout.flushEntries(entries));
      }
      measureStep("merge_us", RETAINED_REPORT_COUNT, layout::closePeriod);
      if (shouldExpire) {
        measureStep(
            "expiry_us",
            RETAINED_REPORT_COUNT,
            () ->
                layout.expirePeriod(
                    (key, state) -> treeDigest -= HashTree.computeTerms(key, state).leafTerm()));
      }
      results.merge(
          "disk_bytes",
          sumFileBytes(directory.toFile()) / RETAINED_REPORT_COUNT / RETAINED_PERIOD_COUNT,
          Double::sum);
    }
    results.put(
        "compaction_us",
        (readCompactionNanos() - startCompactionNanos) / 1000.0 / RETAINED_REPORT_COUNT);
    results.put(
        "written_bytes", (readIoCounter("wchar") - startWrittenBytes) / RETAINED_REPORT_COUNT);
  }

  private void readRanges() throws IOException, RocksDBException {
    long startReadCount = readIoCounter("syscr");
    for (int vehicleId = 0; vehicleId < VEHICLE_COUNT; vehicleId++) {
      int firstFlush = flushCount - random.nextInt(RANGE_LENGTH, RETAINED_FLUSH_COUNT);
      long fromMs = START_MS + firstFlush * REPORT_INTERVAL_MS;
      Key first = createKey(vehicleId, fromMs);
      Key end = createKey(vehicleId, fromMs + RANGE_LENGTH * REPORT_INTERVAL_MS);
      var range = new KeyRange(KeyBound.below(first), KeyBound.below(end), false, first);
      measureStep("range_us", VEHICLE_COUNT, () -> readValues(range, RANGE_LENGTH));
    }
    results.put(
        "reads_per_range", (double) (readIoCounter("syscr") - startReadCount) / VEHICLE_COUNT);
  }

  /** Reads and decompresses everything, as the verification of a shipped partition must. */
  private void scanPartition() throws IOException, RocksDBException {
    measureStep(
        "scan_us",
        RETAINED_REPORT_COUNT,
        () -> readValues(KeyRange.ALL, (int) RETAINED_REPORT_COUNT));
  }

  private void readValues(KeyRange range, int expectedCount) throws IOException, RocksDBException {
    int[] validCount = {0};
    layout.readRange(
        range,
        (key, value) -> {
          long vehicleId = payload.parseWriteIndex(key.getHash(), value) % VEHICLE_COUNT;
          validCount[0] +=
              Long.toString(vehicleId).equals(new String(key.getTag(), StandardCharsets.UTF_8))
                  ? 1
                  : 0;
        });
    if (validCount[0] != expectedCount) {
      throw new IllegalStateException(
          "validCount=%d, expectedCount=%d".formatted(validCount[0], expectedCount));
    }
  }

  private void measureStep(String name, double unitCount, Step step)
      throws IOException, RocksDBException {
    long startNanos = readCpuNanos();
    step.run();
    results.merge(name, (readCpuNanos() - startNanos) / 1000.0 / unitCount, Double::sum);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Returns the CPU time of RocksDB's background threads. */
  private static long readCompactionNanos() throws IOException {
    long nanos = 0;
    for (Path task : DurableFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        if (Files.readString(task.resolve("comm")).startsWith("rocksdb")) {
          String schedstat = Files.readString(task.resolve("schedstat"));
          nanos += Long.parseLong(schedstat.substring(0, schedstat.indexOf(' ')));
        }
      } catch (IOException e) {
        if (Files.exists(task)) { // Otherwise a compiler thread has ended.
          throw e;
        }
      }
    }
    return nanos;
  }

  private static long readIoCounter(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static long sumFileBytes(File file) {
    File[] entries = file.listFiles();
    return entries == null
        ? file.length()
        : Arrays.stream(entries).mapToLong(LayoutBenchmark::sumFileBytes).sum();
  }
}
