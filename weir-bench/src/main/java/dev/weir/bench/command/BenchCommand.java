package dev.weir.bench.command;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.Progress;
import dev.weir.bench.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir bench}: runs timed phases of fleet traffic and checks the promises. */
@Command(
    name = "bench",
    description = "Send fleet traffic, check every answer and report latency and throughput.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {MergeCommand.class, VerifyCommand.class})
public final class BenchCommand extends ReportCommand {
  private static final String DEFAULT_CONVERGENCE_PHASE = "healed";

  /** Opens the system under test. */
  interface Connector {
    BenchmarkTarget connect(ConnectionOptions options) throws IOException;
  }

  final Connector connector;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--phase",
      paramLabel = "NAME:SECONDS[:RATE]",
      defaultValue = "warmup:5,healthy:20",
      split = ",",
      description = "The phases, in order; repeatable. RATE replaces --rate in that phase.")
  private List<String> phaseArguments;

  @Mixin private BenchConfig config = new BenchConfig();

  @Option(
      names = "--convergence-phase",
      description = "Promise 3: the phase whose start begins the check. Default: healed, if any.")
  private @Nullable String convergencePhase;

  @Option(names = "--output-directory", description = "Where to save the results and history.")
  private @Nullable Path outputDirectory;

  @Option(names = "--skip-read-back", description = "Do not check promise 1 after the run.")
  private boolean skipReadBack;

  @Option(names = "--quiet", description = "Print no progress lines to stderr.")
  private boolean quiet;

  public BenchCommand() {
    this(ConnectionOptions::connect);
  }

  BenchCommand(Connector connector) {
    this.connector = connector;
  }

  @Override
  Report createReport() throws IOException {
    config.validate();
    List<PhasePlan> phases = PhasePlan.parseAll(phaseArguments, config);
    requirePhase("--convergence-phase", phases);
    requirePhase("--baseline-phase", phases);
    requirePhase("--fault-phase", phases);
    requirePhase("--feed-phase", phases);
    if (outputDirectory != null) {
      BenchRun.createOutputDirectory(outputDirectory);
    }
    double defaultRate = config.writeRate;
    // The thread count follows the highest rate, and the run starts at the first phase's rate.
    config.writeRate =
        phases.stream().mapToDouble(phase -> phase.getWriteRate(defaultRate)).max().orElseThrow();
    config.threadCount = config.getWorkerCount();
    config.writeRate = phases.get(0).getWriteRate(defaultRate);
    try (BenchmarkTarget store = connector.connect(connection);
        BenchRun run = BenchRun.start(config, store, phases.get(0).name(), this::printProgress)) {
      runPhases(run, phases, defaultRate);
      run.stop();
      // The history is saved first, so that it survives an interrupted read-back.
      saveRun(run);
      if (!skipReadBack) {
        if (!quiet) {
          printStatus("reading back every acknowledged write");
        }
        run.verifyWrites();
        saveRun(run);
      }
      return run.getReport();
    }
  }

  /** A misspelled phase name would silently turn a check off. */
  private void requirePhase(String optionName, List<PhasePlan> phases) {
    String name = spec.commandLine().getParseResult().matchedOptionValue(optionName, null);
    if (name != null && phases.stream().noneMatch(phase -> phase.name().equals(name))) {
      throw new IllegalArgumentException("%s=%s names no --phase".formatted(optionName, name));
    }
  }

  private void runPhases(BenchRun run, List<PhasePlan> phases, double defaultRate) {
    double endSeconds = 0;
    for (int index = 0; index < phases.size(); index++) {
      PhasePlan phase = phases.get(index);
      if (index > 0) {
        run.beginPhase(phase.name());
        if (!config.isClosedLoop()) {
          run.setWriteRate(phase.getWriteRate(defaultRate));
        }
      }
      if (phase
          .name()
          .equals(Objects.requireNonNullElse(convergencePhase, DEFAULT_CONVERGENCE_PHASE))) {
        run.checkConvergence();
      }
      endSeconds += phase.seconds();
      run.waitUntilElapsed(endSeconds);
    }
  }

  private void saveRun(BenchRun run) throws IOException {
    if (outputDirectory != null) {
      run.saveResults(outputDirectory);
    }
  }

  private void printProgress(Progress progress) {
    if (!quiet) {
      printStatus(progress.format());
    }
  }
}
