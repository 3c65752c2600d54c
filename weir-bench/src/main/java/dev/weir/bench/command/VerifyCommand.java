package dev.weir.bench.command;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchRun;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "verify",
    description = "Check a recorded history against a cluster, for example after a power loss.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class VerifyCommand extends ReportCommand {
  @ParentCommand private BenchCommand parent;

  @Parameters(paramLabel = "DIR", description = "The output directory of one generator.")
  private Path directory;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--convergence", description = "First check each replica's own copy (promise 3).")
  private boolean checkConvergence;

  @Option(names = "--convergence-timeout", description = "Replaces the recorded value.")
  private @Nullable Double convergenceTimeoutSeconds;

  @Option(names = "--verify-timeout", description = "Replaces the recorded value.")
  private @Nullable Double verifyTimeoutSeconds;

  @Override
  Report createReport() throws IOException {
    try (BenchmarkTarget store = parent.connector.connect(connection)) {
      return BenchRun.verifyRecorded(directory, store, checkConvergence, this::applyOverrides);
    }
  }

  private void applyOverrides(BenchConfig config) {
    if (convergenceTimeoutSeconds != null) {
      config.convergenceTimeoutSeconds = convergenceTimeoutSeconds;
    }
    if (verifyTimeoutSeconds != null) {
      config.verifyTimeoutSeconds = verifyTimeoutSeconds;
    }
  }
}
