package dev.weir.cli;

import dev.weir.bench.command.BenchCommand;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.command.BackupCommands;
import dev.weir.cli.command.ChangesCommand;
import dev.weir.cli.command.ClusterCommand;
import dev.weir.cli.command.DataCommands;
import dev.weir.cli.command.FaultCommand;
import dev.weir.cli.command.HostCommand;
import dev.weir.cli.command.HotKeysCommand;
import dev.weir.cli.command.ImportCommand;
import dev.weir.cli.command.IndexerCommand;
import dev.weir.cli.command.LoadCommands;
import dev.weir.cli.command.NodeCommand;
import dev.weir.cli.command.RangeCommand;
import dev.weir.cli.command.RepairCommand;
import dev.weir.cli.command.ReplicationCommand;
import dev.weir.cli.command.ScanCommands;
import dev.weir.cli.command.ServerCommand;
import dev.weir.cli.command.StatusCommands;
import dev.weir.cli.command.TransferCommand;
import dev.weir.cli.command.UserCommand;
import dev.weir.cli.demo.DemoCommand;
import dev.weir.cli.export.StandardOutput;
import dev.weir.cli.proxy.ProxyCommand;
import dev.weir.cli.train.TrainCommand;
import dev.weir.client.WeirException;
import dev.weir.server.config.ConfigurationException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code weir} command. Exits with 0 on success, 1 on failure and 2 on bad input. */
@Command(
    name = "weir",
    description = "A leaderless key-value store whose writes never wait for background work.",
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ServerCommand.class,
          HostCommand.class,
          ProxyCommand.class,
          IndexerCommand.class,
          TrainCommand.class,
          ClusterCommand.class,
          StatusCommands.Status.class,
          StatusCommands.Ring.class,
          StatusCommands.Locate.class,
          HotKeysCommand.class,
          LoadCommands.Clients.class,
          LoadCommands.SlowLog.class,
          DataCommands.Put.class,
          DataCommands.Get.class,
          DataCommands.Delete.class,
          RangeCommand.class,
          ScanCommands.Scan.class,
          ScanCommands.ExportCommand.class,
          ImportCommand.class,
          ChangesCommand.class,
          RepairCommand.class,
          NodeCommand.class,
          UserCommand.class,
          TransferCommand.class,
          BackupCommands.Backup.class,
          BackupCommands.Restore.class,
          ReplicationCommand.class,
          FaultCommand.class,
          BenchCommand.class);

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  public static void main(String[] arguments) {
    // HttpURLConnection would otherwise resend an operator action after a lost reply.
    System.setProperty("sun.net.http.retryPost", "false");
    // Its default of 5 idle connections per node would make a parallel backup reconnect.
    System.setProperty("http.maxConnections", "256");
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .version("weir " + Main.class.getPackage().getImplementationVersion())
        .preprocessor(
            (unparsed, command, argument, state) -> {
              unparsed.forEach(text -> requireValidEncoding(commandLine, text));
              return false;
            });
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    addHelpOptions(commandLine);
    return commandLine
        .registerConverter(NodeAddress.class, Main::parseAddress)
        // A key or value may start with '@'.
        .setExpandAtFiles(false)
        // Otherwise the value "-hold" is the option -h, and the command exits with 0.
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Main::runCommand)
        .setParameterExceptionHandler(Main::handleBadArguments)
        .setExecutionExceptionHandler(Main::handleFailure);
  }

  /** Print streams hide their errors, so a full disk would otherwise truncate output silently. */
  private static int runCommand(ParseResult parsed) {
    int exitCode = new CommandLine.RunLast().execute(parsed);
    CommandLine command = parsed.commandSpec().commandLine();
    if (exitCode == ExitCode.OK && (command.getOut().checkError() || System.out.checkError())) {
      if (!StandardOutput.isBrokenPipe()) {
        command.getErr().println("weir: cannot write to standard output");
      }
      return ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  /** The JVM decodes every invalid byte as U+FFFD, which would make distinct keys equal. */
  private static void requireValidEncoding(CommandLine commandLine, String argument) {
    if (argument.indexOf('\uFFFD') >= 0) {
      throw new ParameterException(
          commandLine,
          "argument '%s' is not valid UTF-8, or contains U+FFFD; use --file for such a value, and HTTP or RESP for such a key"
              .formatted(argument));
    }
  }

  /** Only the named command, if there is one: building every command's model slows the start. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    return named.isEmpty() ? COMMANDS : named;
  }

  private static void addHelpOptions(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Show this help.")
                  .build());
    }
    command.getSubcommands().values().forEach(Main::addHelpOptions);
  }

  private static NodeAddress parseAddress(String text) {
    try {
      return NodeAddress.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int handleBadArguments(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("weir: " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, err);
    if (command.getSubcommands().isEmpty()) {
      err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    } else {
      command.usage(err);
    }
    return ExitCode.USAGE;
  }

  private static int handleFailure(Exception error, CommandLine command, ParseResult parsed)
      throws Exception {
    boolean isBadInput =
        error instanceof ConfigurationException || error instanceof IllegalArgumentException;
    if (!isBadInput
        && !(error instanceof CommandException
            || error instanceof WeirException
            || error instanceof UncheckedIOException)) {
      throw error;
    }
    command.getErr().println("weir: " + error.getMessage());
    return isBadInput ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
