package dev.weir.kafka.tests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A JVM that can be killed and started again. It ends with this process. */
final class ChildProcess {
  private final ProcessBuilder builder;
  private final Path logFile;
  private volatile Process process;

  ChildProcess(Path logFile, List<String> arguments) {
    this.logFile = logFile;
    var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(arguments);
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    Runtime.getRuntime().addShutdownHook(new Thread(this::kill));
  }

  void start() throws IOException {
    process = builder.start();
  }

  /** Sends SIGKILL. */
  void kill() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  String readLog() throws IOException {
    return Files.exists(logFile) ? Files.readString(logFile) : "";
  }

  String readLogTail() throws IOException {
    List<String> lines = readLog().lines().toList();
    return logFile
        + ":\n"
        + String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size()));
  }
}
