package dev.weir.bench;

import dev.weir.bench.history.History;
import dev.weir.bench.history.WriteLog;
import dev.weir.bench.store.ReplicaMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A running load with its history. The usual order of calls is {@link #start}, {@link #beginPhase}
 * for each further phase, {@link #checkConvergence} once faults have healed, {@link #stop}, {@link
 * #verifyWrites}, {@link #getReport} and {@link #close}, all from one thread.
 */
public final class BenchRun implements AutoCloseable {
  private static final Pattern PHASE_NAME = Pattern.compile("[\\p{L}\\p{N}_.-]+");

  private record Generator(Worker worker, RequestRecorder recorder, LoadGenerator load) {}

  private final BenchConfig config;
  private final BenchmarkTarget store;
  private final String runId;
  private final long startEpochMs;
  private final long startNanos;
  private final Verifier verifier;
  private final ResourceMonitor monitor;
  private final @Nullable FeedCheck feed;
  private final List<Generator> generators;
  private final Consumer<Progress> progressListener;

  /** One thread reports progress, and the other waits for a convergence check. */
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2,
          task -> {
            Thread thread = new Thread(task, "bench-control");
            thread.setDaemon(true);
            return thread;
          });

  private volatile String currentPhase;
  private volatile boolean stopped;
  private @Nullable CompletableFuture<Verdict> convergence;

  /** Owned by the progress task. */
  private long lastProgressNanos;

  private BenchRun(
      BenchConfig config,
      BenchmarkTarget store,
      String firstPhase,
      Consumer<Progress> progressListener) {
    this.config = config;
    this.store = store;
    this.progressListener = progressListener;
    currentPhase = firstPhase;
    // Keys of an earlier run would hold sequences that this run's history does not know.
    runId = Long.toString(ThreadLocalRandom.current().nextLong(1L << 46), Character.MAX_RADIX);
    startEpochMs = Math.max(config.startAtEpochMs, System.currentTimeMillis());
    ReplicaMap replicaMap = Verifier.loadReplicaMap(store);
    requireReplica("--watch-node", config.watchedNode, replicaMap);
    requireReplica("--convergence-node", config.convergenceNode, replicaMap);
    long preparationEpochMs = System.currentTimeMillis();
    List<History> histories =
        IntStream.range(0, config.getWorkerCount())
            .mapToObj(index -> config.createKeySpace(runId, index))
            .map(keySpace -> new History(config.ttlSeconds, keySpace, new WriteLog(startEpochMs)))
            .toList();
    feed = config.feedConsumerCount == 0 ? null : new FeedCheck(config, store, histories);
    if (feed != null) {
      feed.beginPhase(firstPhase);
    }
    // Only in time that the run would spend waiting. A second key space takes as long as the first.
    long nowMs = System.currentTimeMillis();
    long spareMs = config.startAtEpochMs - nowMs - (nowMs - preparationEpochMs);
    if (!config.isClosedLoop() && spareMs >= 2 * GeneratorWarmUp.DURATION_MS) {
      GeneratorWarmUp.runGenerator(config, store, replicaMap);
    }
    long delayMs = config.startAtEpochMs - System.currentTimeMillis();
    if (config.startAtEpochMs != 0 && delayMs < 0) {
      throw new IllegalArgumentException(
          "--start-at=%d passed %d ms before this generator was ready"
              .formatted(config.startAtEpochMs, -delayMs));
    }
    monitor = new ResourceMonitor(store, config.generatorIndex == 0);
    verifier = new Verifier(config, store, histories);
    waitUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.max(0, delayMs)));
    startNanos = System.nanoTime();
    lastProgressNanos = startNanos;
    generators =
        IntStream.range(0, histories.size())
            .mapToObj(index -> startGenerator(index, replicaMap, firstPhase))
            .toList();
    monitor.beginPhase(firstPhase, startNanos);
  }

  /**
   * Starts the load in {@code firstPhase}, after waiting for {@code config.startAtEpochMs}. {@code
   * progressListener} is called once a second on another thread. The caller closes {@code store}.
   *
   * @throws IllegalArgumentException if {@code config} is invalid
   * @throws IllegalStateException if the cluster does not answer or has no ring
   */
  public static BenchRun start(
      BenchConfig config,
      BenchmarkTarget store,
      String firstPhase,
      Consumer<Progress> progressListener) {
    config.validate();
    validatePhaseName(firstPhase);
    BenchRun run = new BenchRun(config, store, firstPhase, progressListener);
    run.executor.scheduleAtFixedRate(run::reportProgress, 1, 1, TimeUnit.SECONDS);
    return run;
  }

  public static void validatePhaseName(String name) {
    if (!PHASE_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "phase name '%s' must consist of letters, digits, '_', '.' and '-'".formatted(name));
    }
  }

  private static void requireReplica(
      String optionName, @Nullable String name, ReplicaMap replicaMap) {
    List<String> names =
        replicaMap.replicaNamesByPartition().stream()
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .toList();
    if (name != null && !names.contains(name)) {
      throw new IllegalArgumentException(
          "%s=%s is not a replica of any partition; replicas: %s"
              .formatted(optionName, name, names));
    }
  }

  static void waitUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  private Generator startGenerator(int workerIndex, ReplicaMap replicaMap, String firstPhase) {
    Worker worker = verifier.workers.get(workerIndex);
    RequestRecorder recorder = new RequestRecorder(replicaMap, config.watchedNode);
    recorder.beginPhase(firstPhase, startNanos);
    LoadGenerator load =
        new LoadGenerator(config, worker, store, workerIndex, recorder, startNanos);
    worker.startGenerator(load);
    return new Generator(worker, recorder, load);
  }

  /** Blocks until {@code seconds} after the start of the first phase. */
  public void waitUntilElapsed(double seconds) {
    waitUntil(startNanos + (long) (seconds * 1e9));
  }

  /** Attributes the requests scheduled from now on to a new phase with a unique {@code name}. */
  public void beginPhase(String name) {
    validatePhaseName(name);
    long nowNanos = System.nanoTime();
    monitor.beginPhase(name, nowNanos);
    forEachGenerator(generator -> generator.recorder.beginPhase(name, nowNanos));
    if (feed != null) {
      feed.beginPhase(name);
    }
    currentPhase = name;
  }

  /** Changes the open-loop rate, in writes per second over all generators. */
  public void setWriteRate(double writeRate) {
    BenchConfig.requireWriteRate("writeRate", writeRate);
    if (config.isClosedLoop()) {
      throw new IllegalStateException("a closed-loop run has no write rate");
    }
    long nowNanos = System.nanoTime();
    forEachGenerator(generator -> generator.load.setWriteRate(nowNanos, writeRate));
  }

  /**
   * Checks promise 3 for the writes acknowledged before this call. Until the future completes,
   * writes continue and coordinated reads, which could trigger read repair, are suspended.
   */
  public CompletableFuture<Verdict> checkConvergence() {
    return checkConvergence(config.convergenceRate);
  }

  /** Like {@link #checkConvergence()}, with {@code readRate} value reads per second. */
  public CompletableFuture<Verdict> checkConvergence(double readRate) {
    waitForConvergenceCheck();
    long nowNanos = System.nanoTime();
    forEachGenerator(generator -> generator.load.setCheckingConvergence(true));
    convergence =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return verifier.checkConvergence(nowNanos, readRate);
              } finally {
                forEachGenerator(generator -> generator.load.setCheckingConvergence(false));
              }
            },
            executor);
    return convergence;
  }

  private void waitForConvergenceCheck() {
    if (convergence != null) {
      convergence.join();
    }
  }

  /** Waits for a running convergence check, ends the load and waits for outstanding replies. */
  public void stop() {
    waitForConvergenceCheck();
    if (stopped) {
      return;
    }
    stopped = true;
    long nowNanos = System.nanoTime();
    List<CompletableFuture<Void>> drains =
        generators.stream()
            .map(
                each ->
                    each.worker.failOnTermination(
                        each.worker.call(() -> each.load.stop(nowNanos)).join()))
            .toList();
    monitor.endPhase(nowNanos).join();
    drains.forEach(CompletableFuture::join);
  }

  /** Stops the load and checks promise 1 by reading back every key with an acknowledged write. */
  public void verifyWrites() {
    stop();
    if (feed != null) {
      feed.verifyState(config.verifyTimeoutSeconds);
    }
    verifier.readBack();
  }

  /** The figures of the requests that have a result, and the verdicts so far. */
  public Report getReport() {
    return Report.from(collectResults());
  }

  /**
   * Creates {@code directory} for a later {@link #saveResults}, and refuses one that holds a run.
   */
  public static void createOutputDirectory(Path directory) throws IOException {
    new ResultDirectory(directory).createDirectory();
  }

  /**
   * Stops the load and writes the report, histograms, timeline and history to {@code directory}.
   */
  public void saveResults(Path directory) throws IOException {
    stop();
    Files.createDirectories(directory);
    ResultDirectory output = new ResultDirectory(directory);
    RunResults results = collectResults();
    output.saveHistories(
        config,
        runId,
        startEpochMs,
        verifier.workers.stream().map(worker -> worker.history).toList());
    output.saveResults(results, Report.from(results));
  }

  /**
   * Checks the history that {@link #saveResults} wrote to {@code directory} against {@code store}:
   * first promise 3 if {@code checkConvergence} is set, then promises 1 and 2. {@code
   * configOverrides} may change the recorded timeouts and convergence parameters.
   */
  public static Report verifyRecorded(
      Path directory,
      BenchmarkTarget store,
      boolean checkConvergence,
      Consumer<BenchConfig> configOverrides)
      throws IOException {
    ResultDirectory.RecordedRun run = new ResultDirectory(directory).loadHistories();
    configOverrides.accept(run.config());
    run.config().validate();
    try (Verifier verifier = new Verifier(run.config(), store, run.histories())) {
      if (checkConvergence) {
        verifier.checkConvergence(System.nanoTime(), run.config().convergenceRate);
      }
      verifier.readBack();
      RunResults results = RunResults.createEmpty(run.config());
      verifier.addTo(results);
      return Report.from(results);
    }
  }

  /**
   * Merges the saved results of one run's generators, and saves them if {@code outputDirectory} is
   * given.
   */
  public static Report mergeRecorded(List<Path> directories, @Nullable Path outputDirectory)
      throws IOException {
    RunResults first = new ResultDirectory(directories.get(0)).loadResults();
    RunResults merged = RunResults.createEmpty(first.config());
    merged.add(first);
    for (Path directory : directories.subList(1, directories.size())) {
      merged.add(new ResultDirectory(directory).loadResults());
    }
    Report report = Report.fromMerged(merged);
    if (outputDirectory != null) {
      ResultDirectory output = new ResultDirectory(outputDirectory);
      output.createDirectory();
      output.saveResults(merged, report);
    }
    return report;
  }

  private RunResults collectResults() {
    RunResults results = RunResults.createEmpty(config);
    if (!stopped) {
      monitor.takeSample(System.nanoTime());
    }
    monitor.addTo(results);
    results.checks().missingReplies = store.getMissingReplies();
    generators.forEach(each -> each.worker.run(() -> each.recorder.addTo(results)));
    if (feed != null) {
      feed.addTo(results);
    }
    verifier.addTo(results);
    return results;
  }

  private void forEachGenerator(Consumer<Generator> action) {
    generators.forEach(generator -> generator.worker.execute(() -> action.accept(generator)));
  }

  private void reportProgress() {
    if (stopped) {
      return;
    }
    long nowNanos = System.nanoTime();
    Window total = Window.createEmpty();
    generators.forEach(each -> total.add(each.worker.call(each.recorder::takeProgress).join()));
    double seconds = (nowNanos - lastProgressNanos) / 1e9;
    lastProgressNanos = nowNanos;
    monitor.takeSample(System.nanoTime());
    progressListener.accept(
        new Progress(
            Math.round((nowNanos - startNanos) / 1e9),
            currentPhase,
            total.writes().toFigures(seconds),
            total.reads().toFigures(seconds)));
  }

  @Override
  public void close() {
    stopped = true;
    executor.shutdownNow();
    if (feed != null) {
      feed.close();
    }
    verifier.close();
  }
}
