package dev.weir.bench.command;

import dev.weir.bench.Report;
import dev.weir.client.WeirException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints a report. Exits with 1 if a check or the run fails, 2 on bad input. */
abstract class ReportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  abstract Report createReport() throws IOException;

  @Override
  public final Integer call() {
    try {
      requireNoParentOptions();
      Report report = createReport();
      PrintWriter out = spec.commandLine().getOut();
      out.println(json ? report.toJson() : report.formatTable() + report.formatVerdicts());
      out.flush();
      return report.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (IllegalArgumentException e) {
      return printError(e.getMessage(), ExitCode.USAGE);
    } catch (FileSystemException e) {
      // The message is often just the path, and the class names the cause.
      return printError(e.getClass().getSimpleName() + ": " + e.getMessage(), ExitCode.SOFTWARE);
    } catch (IOException | IllegalStateException | WeirException | CompletionException e) {
      return printError(e.getMessage(), ExitCode.SOFTWARE);
    }
  }

  /** Picocli would accept and ignore the {@code --host} in {@code bench --host H verify DIR}. */
  private void requireNoParentOptions() {
    CommandSpec parent = spec.parent();
    if (parent != null
        && parent.userObject() instanceof ReportCommand
        && !parent.commandLine().getParseResult().matchedOptions().isEmpty()) {
      throw new IllegalArgumentException("options must come after '%s'".formatted(spec.name()));
    }
  }

  final void printStatus(String line) {
    PrintWriter err = spec.commandLine().getErr();
    err.println(line);
    err.flush();
  }

  private int printError(@Nullable String message, int exitCode) {
    printStatus("error: " + message);
    return exitCode;
  }
}
