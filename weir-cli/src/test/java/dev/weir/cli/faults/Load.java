package dev.weir.cli.faults;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.Figures;
import dev.weir.bench.Outages;
import dev.weir.bench.Progress;
import dev.weir.bench.Report;
import dev.weir.bench.Verdict;
import dev.weir.bench.WeirStore;
import dev.weir.cli.api.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.assertj.core.api.SoftAssertions;

/** Open-loop fleet traffic with a recorded history, in phases, and the checks on that history. */
final class Load implements AutoCloseable {
  private static final String BASELINE_PHASE = "baseline";

  /** A longer checked phase is split, so that a good start cannot hide a later collapse. */
  private static final Duration MAX_PHASE_DURATION = Duration.ofSeconds(30);

  /** Leaves the rest of the 60 s limit for the repeated reads of copies that were behind. */
  private static final double SWEEP_SECONDS = 35;

  /** A longer phase would hide the latency peak that follows the end of a fault. */
  private static final Duration HEALING_PHASE_DURATION = Duration.ofSeconds(6);

  private final WeirStore store;
  private final int vehicleCount;
  private final BenchRun run;
  private final Consumer<String> log;
  private final List<String> checkedPhases = new ArrayList<>();
  private String phaseName = BASELINE_PHASE;
  private boolean isPhaseChecked;
  private Duration phaseDuration = MAX_PHASE_DURATION;
  private int phaseCount;
  private long phaseStartNanos;
  private long acceptedCount;

  /** Starts the load, and returns after the baseline phase. */
  Load(String seeds, Outages outages, BenchConfig config, Consumer<String> log) {
    this.log = log;
    vehicleCount = config.vehicleCount;
    store =
        Waits.waitForResult(Waits.TIMEOUT, () -> WeirStore.connectWithKnownOutages(seeds, outages));
    run = BenchRun.start(config, store, "warmup", this::handleProgress);
    Polling.sleep(Parameters.WARMUP_DURATION);
    run.beginPhase(BASELINE_PHASE);
    Polling.sleep(Duration.ofSeconds(Parameters.CHECKS_TIMING ? 5 : 1));
  }

  static BenchConfig createConfig() {
    BenchConfig config = new BenchConfig();
    config.writeRate = Parameters.WRITE_RATE;
    config.readRate = Parameters.WRITE_RATE / 4;
    config.vehicleCount = (int) (Parameters.WRITE_RATE * 5);
    config.sharedShare = 0.05;
    return config;
  }

  /** Begins a phase in which writes may fail. */
  synchronized void beginPhase(String name) {
    phaseName = name;
    isPhaseChecked = false;
    splitPhase();
  }

  /** Begins a phase to which the throughput check applies. */
  synchronized void beginCheckedPhase(String name) {
    phaseName = name;
    isPhaseChecked = true;
    splitPhase();
  }

  /** Called once a second, on the generator's thread. */
  private synchronized void handleProgress(Progress progress) {
    log.accept(progress.format());
    acceptedCount += progress.writes().accepted();
    if (isPhaseChecked && System.nanoTime() - phaseStartNanos >= phaseDuration.toNanos()) {
      splitPhase();
    }
  }

  private synchronized void splitPhase() {
    phaseStartNanos = System.nanoTime();
    phaseDuration = MAX_PHASE_DURATION;
    String uniqueName = ++phaseCount + "-" + phaseName;
    run.beginPhase(uniqueName);
    if (isPhaseChecked) {
      checkedPhases.add(uniqueName);
    }
  }

  /** Lets the load run for a documented duration, which {@code faults.scale} multiplies. */
  void runForSeconds(int seconds) {
    Polling.sleep(Parameters.scaleSeconds(seconds));
  }

  void setWriteRate(double writeRate) {
    run.setWriteRate(writeRate);
  }

  /** The writes of the current phase that have a result. */
  synchronized Figures getPhaseWrites() {
    return run.getReport().getPhase(phaseCount + "-" + phaseName).writes();
  }

  /** Call this as soon as the faults have ended. The load continues. */
  synchronized CompletableFuture<Verdict> startConvergenceCheck() {
    splitPhase();
    phaseDuration = HEALING_PHASE_DURATION;
    // Half of the writes create a history key.
    long keyCount = acceptedCount / 2 + vehicleCount;
    return run.checkConvergence(Parameters.getSweepRate(keyCount, SWEEP_SECONDS));
  }

  /** Stops the load and runs the durability and deadline checks. */
  void verifyHistory() {
    synchronized (this) {
      // Prevents a split after the load has stopped.
      isPhaseChecked = false;
    }
    run.verifyWrites();
    Report report = run.getReport();
    SoftAssertions checks = new SoftAssertions();
    for (int promise : Parameters.CHECKS_TIMING ? List.of(1, 2, 5) : List.of(1, 2)) {
      Verdict verdict = report.getVerdict(promise);
      checks.assertThat(verdict.status()).as(verdict.format()).isEqualTo(Verdict.Status.PASS);
    }
    checks.assertAll();
  }

  /** Runs the throughput check on the load that has stopped. */
  void verifyThroughput() {
    Report report = run.getReport();
    SoftAssertions checks = new SoftAssertions();
    double baselineRate = report.getPhase(BASELINE_PHASE).writes().acceptedPerSecond();
    for (String name : checkedPhases) {
      Figures writes = report.getPhase(name).writes();
      if (Parameters.CHECKS_TIMING) {
        checks
            .assertThat(writes.acceptedPerSecond())
            .as("accepted writes/s in phase %s", name)
            .isGreaterThanOrEqualTo(0.8 * baselineRate);
        checks.assertThat(writes.acceptedP99Ms()).as("p99 ms in phase %s", name).isLessThan(50);
      } else {
        // A cluster that refuses the load would pass the safety checks trivially.
        checks
            .assertThat(writes.accepted())
            .as("accepted writes in phase %s", name)
            .isGreaterThanOrEqualTo(writes.offered() / 2);
      }
    }
    checks.assertAll();
  }

  @Override
  public void close() {
    try (store;
        run) {
      Report report = run.getReport();
      log.accept(report.formatTable());
      log.accept(report.formatVerdicts());
    }
  }
}
