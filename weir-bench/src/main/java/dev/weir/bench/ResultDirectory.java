package dev.weir.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.weir.bench.history.History;
import dev.weir.bench.history.SharedKeyModel;
import dev.weir.bench.history.WriteLog;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The files of an output directory. */
record ResultDirectory(Path path) {
  private static final int RESULTS_VERSION = 1;

  /**
   * A history holds no key names, so its version changes with the names that are derived from it.
   */
  private static final int HISTORY_VERSION = 2;

  private static final String RESULTS_FILE = "results.json";
  private static final String HISTORY_FILE = "history.json";
  private static final String TIMELINE_HEADER =
      "epoch_ms,phase,second,writes_offered,writes_accepted,writes_hinted,write_p50_ms,"
          + "write_p99_ms,write_p999_ms,write_slowest_ms,reads_offered,reads_accepted,read_p99_ms,"
          + "watched_writes_offered,watched_writes_accepted,watched_write_p99_ms\n";

  private record ResultsFile(int formatVersion, RunResults results) {}

  private record WorkerHeader(long writeCount, Map<Integer, SharedKeyModel> sharedKeys) {}

  private record HistoryFile(
      int formatVersion,
      BenchConfig config,
      String runId,
      long startEpochMs,
      List<WorkerHeader> workers) {}

  record RecordedRun(BenchConfig config, List<History> histories) {}

  /** Creates the directory, and refuses one that holds another run. */
  void createDirectory() throws IOException {
    if (Files.exists(path.resolve(RESULTS_FILE)) || Files.exists(path.resolve(HISTORY_FILE))) {
      throw new IOException("output directory %s already holds a run".formatted(path));
    }
    Files.createDirectories(path);
  }

  void saveResults(RunResults results, Report report) throws IOException {
    Json.MAPPER.writeValue(
        path.resolve(RESULTS_FILE).toFile(), new ResultsFile(RESULTS_VERSION, results));
    Files.writeString(path.resolve("summary.json"), report.toJson() + "\n");
    Files.writeString(
        path.resolve("summary.txt"), report.formatTable() + report.formatVerdicts() + "\n");
    try (Writer timeline = Files.newBufferedWriter(path.resolve("timeline.csv"))) {
      timeline.write(TIMELINE_HEADER);
      for (Map.Entry<String, PhaseMeasurements> phase : results.phases().entrySet()) {
        List<Window> windows = phase.getValue().getFullWindows();
        for (int second = 0; second < windows.size(); second++) {
          long epochMs = phase.getValue().startEpochMs + second * 1000L;
          timeline.write(formatTimelineRow(epochMs, phase.getKey(), second, windows.get(second)));
        }
      }
    }
  }

  private static String formatTimelineRow(long epochMs, String phase, int second, Window window) {
    Figures writes = window.writes().toFigures(1);
    Figures reads = window.reads().toFigures(1);
    Figures watched = window.watchedWrites().toFigures(1);
    return "%d,%s,%d,%d,%d,%d,%s,%s,%s,%s,%d,%d,%s,%d,%d,%s\n"
        .formatted(
            epochMs,
            phase,
            second,
            writes.offered(),
            writes.accepted(),
            writes.hinted(),
            Figures.formatLatency(writes.p50Ms()),
            Figures.formatLatency(writes.p99Ms()),
            Figures.formatLatency(writes.p999Ms()),
            Figures.formatLatency(writes.slowestReplyMs()),
            reads.offered(),
            reads.accepted(),
            Figures.formatLatency(reads.p99Ms()),
            watched.offered(),
            watched.accepted(),
            Figures.formatLatency(watched.p99Ms()));
  }

  RunResults loadResults() throws IOException {
    ResultsFile file = readFile(RESULTS_FILE, ResultsFile.class);
    requireVersion(RESULTS_FILE, file.formatVersion, RESULTS_VERSION);
    return file.results;
  }

  /** The workers of {@code histories} must be idle. */
  void saveHistories(BenchConfig config, String runId, long startEpochMs, List<History> histories)
      throws IOException {
    List<WorkerHeader> workers = new ArrayList<>();
    for (History history : histories) {
      history.log.saveToFile(getLogFile(workers.size()));
      workers.add(new WorkerHeader(history.log.getSize(), history.sharedKeys));
    }
    Json.MAPPER.writeValue(
        path.resolve(HISTORY_FILE).toFile(),
        new HistoryFile(HISTORY_VERSION, config, runId, startEpochMs, workers));
  }

  RecordedRun loadHistories() throws IOException {
    HistoryFile file = readFile(HISTORY_FILE, HistoryFile.class);
    requireVersion(HISTORY_FILE, file.formatVersion, HISTORY_VERSION);
    List<History> histories = new ArrayList<>();
    for (WorkerHeader worker : file.workers) {
      int workerIndex = histories.size();
      histories.add(
          new History(
              file.config.ttlSeconds,
              file.config.createKeySpace(file.runId, workerIndex),
              WriteLog.loadFromFile(getLogFile(workerIndex), file.startEpochMs, worker.writeCount),
              worker.sharedKeys));
    }
    return new RecordedRun(file.config, histories);
  }

  private <T> T readFile(String name, Class<T> type) throws IOException {
    Path file = path.resolve(name);
    if (!Files.isRegularFile(file)) {
      throw new IOException("%s is not an output directory: it has no %s".formatted(path, name));
    }
    try {
      return Json.MAPPER.readValue(file.toFile(), type);
    } catch (JsonProcessingException e) {
      throw new IOException("%s is damaged: %s".formatted(file, e.getOriginalMessage()), e);
    }
  }

  private void requireVersion(String name, int version, int expectedVersion) throws IOException {
    if (version != expectedVersion) {
      throw new IOException(
          "%s has format version %d, expected %d"
              .formatted(path.resolve(name), version, expectedVersion));
    }
  }

  private Path getLogFile(int workerIndex) {
    return path.resolve("history-" + workerIndex + ".bin");
  }
}
