package dev.weir.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.Figures;
import dev.weir.bench.Report;
import dev.weir.bench.Verdict;
import dev.weir.bench.WeirStore;
import dev.weir.cli.api.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.assertj.core.api.SoftAssertions;

/** Open-loop fleet traffic with a recorded history, in phases, and the checks on that history. */
final class Load implements AutoCloseable {
  private static final String BASELINE_PHASE = "baseline";

  /** A longer phase is split, so that a good start cannot hide a later collapse. */
  private static final Duration MAX_PHASE_DURATION = Duration.ofSeconds(30);

  private final WeirStore store;
  private final BenchRun run;
  private final Consumer<String> log;
  private final List<String> checkedPhases = new ArrayList<>();
  private String phaseName = BASELINE_PHASE;
  private boolean isPhaseChecked;
  private int phaseCount;

  /** Starts the load, and returns after the baseline phase. */
  Load(String seeds, BenchConfig config, Consumer<String> log) {
    this.log = log;
    store = Waits.waitForResult(Waits.TIMEOUT, () -> WeirStore.connect(seeds, null));
    run = BenchRun.start(config, store, "warmup", progress -> log.accept(progress.format()));
    Polling.sleep(Duration.ofSeconds(Parameters.CHECKS_TIMING ? 10 : 1));
    run.beginPhase(BASELINE_PHASE);
    Polling.sleep(Duration.ofSeconds(Parameters.CHECKS_TIMING ? 5 : 1));
  }

  static BenchConfig createConfig() {
    BenchConfig config = new BenchConfig();
    config.writeRate = Parameters.WRITE_RATE;
    config.readRate = Parameters.WRITE_RATE / 4;
    config.vehicleCount = (int) (Parameters.WRITE_RATE * 5);
    config.sharedShare = 0.05;
    // A full sweep within the limit would be ten times the load whose latency is being checked.
    config.convergenceShare = Parameters.CHECKS_TIMING ? 0.125 : 1;
    config.convergenceRate = Parameters.WRITE_RATE * (Parameters.CHECKS_TIMING ? 3 : 25);
    return config;
  }

  /** Lets the convergence check of a long run finish, where no latency is checked meanwhile. */
  static void configureFastSweep(BenchConfig config) {
    config.convergenceShare = 0.125;
    config.convergenceRate = Parameters.WRITE_RATE * 25;
  }

  /** Begins a phase in which writes may fail. */
  void beginPhase(String name) {
    phaseName = name;
    isPhaseChecked = false;
    splitPhase();
  }

  /** Begins a phase to which the throughput check applies. */
  void beginCheckedPhase(String name) {
    phaseName = name;
    isPhaseChecked = true;
    splitPhase();
  }

  private void splitPhase() {
    String uniqueName = ++phaseCount + "-" + phaseName;
    run.beginPhase(uniqueName);
    if (isPhaseChecked) {
      checkedPhases.add(uniqueName);
    }
  }

  /** Lets the load run for a documented duration, which {@code faults.scale} multiplies. */
  void runForSeconds(int seconds) {
    Duration duration = Parameters.scaleSeconds(seconds);
    long partCount = duration.minusMillis(1).dividedBy(MAX_PHASE_DURATION) + 1;
    for (int i = 0; i < partCount; i++) {
      if (i > 0) {
        splitPhase();
      }
      Polling.sleep(duration.dividedBy(partCount));
    }
  }

  void setWriteRate(double writeRate) {
    run.setWriteRate(writeRate);
  }

  /** The writes of the current phase that have a result. */
  Figures getPhaseWrites() {
    return run.getReport().getPhase(phaseCount + "-" + phaseName).writes();
  }

  /** Call this as soon as the faults have ended. The load continues. */
  void checkConvergence() {
    splitPhase();
    Verdict verdict = run.checkConvergence().join();
    log.accept(verdict.format());
    assertThat(verdict.status()).as(verdict.format()).isEqualTo(Verdict.Status.PASS);
  }

  /** Stops the load and runs the durability, deadline and throughput checks. */
  void verifyHistory() {
    run.verify();
    Report report = run.getReport();
    SoftAssertions checks = new SoftAssertions();
    for (int promise : Parameters.CHECKS_TIMING ? List.of(1, 2, 5) : List.of(1, 2)) {
      Verdict verdict = report.getVerdict(promise);
      checks.assertThat(verdict.status()).as(verdict.format()).isEqualTo(Verdict.Status.PASS);
    }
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
