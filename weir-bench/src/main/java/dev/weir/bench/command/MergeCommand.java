package dev.weir.bench.command;

import dev.weir.bench.BenchRun;
import dev.weir.bench.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "merge",
    description = "Combine the output directories of one run's generators into one report.",
    mixinStandardHelpOptions = true)
final class MergeCommand extends ReportCommand {
  @Parameters(arity = "1..*", paramLabel = "DIR", description = "One directory per generator.")
  private List<Path> directories;

  @Option(names = "--output-directory", description = "Where to save the merged results.")
  private @Nullable Path outputDirectory;

  @Override
  Report createReport() throws IOException {
    return BenchRun.mergeRecorded(directories, outputDirectory);
  }
}
