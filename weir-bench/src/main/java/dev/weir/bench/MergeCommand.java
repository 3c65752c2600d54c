package dev.weir.bench;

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
    RunResults first = new RunDirectory(directories.get(0)).loadResults();
    RunResults merged = RunResults.createEmpty(first.config());
    merged.add(first);
    for (Path directory : directories.subList(1, directories.size())) {
      merged.add(new RunDirectory(directory).loadResults());
    }
    Report report = Report.fromMerged(merged);
    if (outputDirectory != null) {
      RunDirectory output = new RunDirectory(outputDirectory);
      output.createDirectory();
      output.saveResults(merged, report);
    }
    return report;
  }
}
