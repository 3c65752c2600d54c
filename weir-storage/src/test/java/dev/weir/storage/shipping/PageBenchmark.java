package dev.weir.storage.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Settings;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.RunPage;
import dev.weir.core.store.RunSummary;
import dev.weir.core.store.ScanPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.LogStore;
import dev.weir.storage.ThreadLoop;
import dev.weir.storage.Writes;
import dev.weir.storage.io.DiskFaults;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Prints the CPU time per key, by thread, of writing 1 KB reports to a store and of each step of
 * moving them to another. Only one store works at a time. The first rounds warm up the compilers.
 *
 * <p>Arguments: an empty directory, the number of reports, and the number of rounds.
 */
public final class PageBenchmark {
  private static final int PARTITION_COUNT = 16;
  private static final int VEHICLE_COUNT = 16_000;
  private static final int BATCH_KEY_COUNT = 1_000;
  private static final int UNFLUSHED_KEY_COUNT = 64_000;
  private static final long PAGE_BYTES = 1 << 20;
  private static final long TTL_MS = 86_400_000;

  private record Page(int partitionIndex, RunPage page) {}

  private final long startMs = System.currentTimeMillis();
  private final ThreadLoop loop = new ThreadLoop();
  private final LogStore source;
  private final LogStore target;

  private PageBenchmark(Path directory) throws IOException {
    source = LogStore.open(directory.resolve("source"), Settings.DEFAULTS, loop, new DiskFaults());
    target = LogStore.open(directory.resolve("target"), Settings.DEFAULTS, loop, new DiskFaults());
  }

  public static void main(String[] arguments) throws IOException {
    for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
      System.out.println("round " + round);
      new PageBenchmark(Path.of(arguments[0], "round" + round))
          .runRound(Integer.parseInt(arguments[1]));
    }
  }

  private void runRound(int keyCount) throws IOException {
    measureStep(
        "live writes and their flush",
        keyCount,
        () -> {
          writeReports(0, keyCount);
          loop.call(source::writeCheckpoint);
        });
    List<Page> pages = new ArrayList<>();
    measureStep("read runs", keyCount, () -> readRuns(/* includesValues= */ true, pages));
    System.out.printf(
        "  bytes per key: %d%n",
        pages.stream().mapToLong(each -> each.page().content().length).sum() / keyCount);
    measureStep("import runs", keyCount, () -> importPages(pages));
    measureStep(
        "read metadata of runs", keyCount, () -> readRuns(/* includesValues= */ false, pages));
    measureStep("compare equal metadata", keyCount, () -> importPages(pages));
    measureStep("remove runs", keyCount, this::removeRuns);
    loop.call(source::writeCheckpoint);
    writeReports(keyCount, keyCount + UNFLUSHED_KEY_COUNT);
    measureStep("pack unflushed keys", UNFLUSHED_KEY_COUNT, () -> packKeys(pages));
    measureStep("import packed keys", UNFLUSHED_KEY_COUNT, () -> importPages(pages));
    loop.close();
    source.close();
    target.close();
  }

  private void writeReports(int firstIndex, int endIndex) {
    for (int first = firstIndex; first < endIndex; first += BATCH_KEY_COUNT) {
      List<Runnable> writes = new ArrayList<>();
      List<CompletableFuture<ApplyResult>> results = new ArrayList<>();
      for (int index = first; index < first + BATCH_KEY_COUNT; index++) {
        int vehicleId = index % VEHICLE_COUNT;
        long timeMs = startMs + index / 10;
        KeyState report =
            Writes.createPut(
                Writes.createDot("vehicle/" + vehicleId, index + 1L),
                timeMs,
                timeMs + TTL_MS,
                1_000);
        Key key = Key.of("fleet:{" + vehicleId + "}:report:" + timeMs);
        var result = new CompletableFuture<ApplyResult>();
        results.add(result);
        writes.add(
            () ->
                source.apply(
                    vehicleId % PARTITION_COUNT, key, report, Origin.CLIENT, result::complete));
      }
      loop.execute(() -> writes.forEach(Runnable::run));
      results.forEach(result -> assertThat(result.join()).isEqualTo(ApplyResult.DURABLE));
    }
  }

  private void readRuns(boolean includesValues, List<Page> pages) {
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      int index = partitionIndex;
      for (RunSummary run : loop.get(() -> source.getRuns().listRuns(index))) {
        byte[] next = null;
        do {
          byte[] cursor = next;
          RunPage page =
              loop.call(
                  () ->
                      source
                          .getRuns()
                          .readPage(
                              index, run.id(), cursor, PAGE_BYTES, includesValues, entry -> true));
          pages.add(new Page(index, page));
          next = page.nextCursor();
        } while (next != null);
      }
    }
  }

  private void packKeys(List<Page> pages) {
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      int index = partitionIndex;
      List<KeyEntry> entries = new ArrayList<>();
      byte[] next = null;
      do {
        byte[] cursor = next;
        ScanPage listed =
            loop.call(() -> source.scanByTime(index, startMs, Long.MAX_VALUE, cursor, 256));
        List<KeyState> states =
            loop.call(() -> source.loadValues(index, listed.entries(), UnaryOperator.identity()));
        entries.addAll(
            KeyEntry.listEntries(listed.entries().stream().map(KeyEntry::key).toList(), states));
        next = listed.nextCursor();
        if (next == null || entries.size() >= 768) {
          pages.add(new Page(index, loop.call(() -> source.getRuns().packPage(entries))));
          entries.clear();
        }
      } while (next != null);
    }
  }

  /** Consumes {@code pages}, with 8 in flight, and merges what remains as a pull does. */
  private void importPages(List<Page> pages) {
    loop.call(() -> Futures.forEachItem(loop, pages, 8, this::importPage));
    loop.call(target::writeCheckpoint);
    pages.clear();
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      int index = partitionIndex;
      assertThat(loop.get(() -> target.getKeyCount(index)))
          .isGreaterThanOrEqualTo(loop.get(() -> source.getKeyCount(index)));
    }
  }

  private CompletableFuture<?> importPage(Page page) {
    return target
        .getRuns()
        .importPage(page.partitionIndex(), page.page(), Long.MAX_VALUE, state -> true)
        .thenCompose(
            imported -> {
              List<KeyEntry> deltas =
                  imported.remaining().stream().filter(entry -> entry.state().isLoaded()).toList();
              var result = new CompletableFuture<ApplyResult>();
              if (deltas.isEmpty()) {
                result.complete(ApplyResult.DURABLE);
              } else {
                target.applyRepairs(page.partitionIndex(), deltas, Origin.REPAIR, result::complete);
              }
              return result;
            });
  }

  private void removeRuns() {
    for (int partitionIndex = 0; partitionIndex < PARTITION_COUNT; partitionIndex++) {
      int index = partitionIndex;
      for (RunSummary run : loop.get(() -> source.getRuns().listRuns(index))) {
        loop.call(() -> source.getRuns().removeRun(index, run.id(), () -> true));
      }
    }
  }

  private static void measureStep(String name, int keyCount, Runnable step) {
    Map<String, Long> before = sumCpuNanos();
    long startNanos = System.nanoTime();
    step.run();
    double keysPerSecond = keyCount * 1e9 / (System.nanoTime() - startNanos);
    var threads = new StringBuilder();
    double totalMicros = 0;
    for (Map.Entry<String, Long> thread : sumCpuNanos().entrySet()) {
      double micros =
          (thread.getValue() - before.getOrDefault(thread.getKey(), 0L)) / 1e3 / keyCount;
      if (!thread.getKey().equals("main")) {
        totalMicros += micros;
        threads.append(micros < 0.02 ? "" : " %s=%.2f".formatted(thread.getKey(), micros));
      }
    }
    System.out.printf(
        "  %s: %.2f us per key, %.0f keys/s;%s%n", name, totalMicros, keysPerSecond, threads);
  }

  /** By thread name. */
  private static Map<String, Long> sumCpuNanos() {
    Map<String, Long> nanos = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      nanos.merge(
          thread.getName(),
          ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()),
          Long::sum);
    }
    return nanos;
  }
}
