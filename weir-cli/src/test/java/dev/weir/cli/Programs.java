package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.Polling;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs programs as a user would. */
final class Programs {
  static final Path LAUNCHER = Path.of("../bin/weir").toAbsolutePath().normalize();
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(150);

  record Result(int exitStatus, String stdout, String stderr) {}

  private Programs() {}

  static Result runProgram(Map<String, String> environment, List<String> command) {
    return runProgram(environment, command, DEFAULT_TIMEOUT);
  }

  /** Reads both pipes to their end, so it times out if a detached child keeps one open. */
  static Result runProgram(
      Map<String, String> environment, List<String> command, Duration timeout) {
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    builder.environment().put("WEIR_NO_BUILD", "1");
    builder.environment().putAll(environment);
    try {
      Process process = builder.start();
      try {
        return readStream(process.getInputStream())
            .thenCombine(
                readStream(process.getErrorStream()),
                (out, err) -> new Result(process.onExit().join().exitValue(), out, err))
            .orTimeout(timeout.toSeconds(), TimeUnit.SECONDS)
            .join();
      } finally {
        process.destroyForcibly();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a self-signed certificate for 127.0.0.1 to {@code basePath} plus .pem and .key. */
  static void generateCertificate(Path basePath) {
    String script =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout \"$0.key\" -out \"$0.pem\"";
    assertThat(runProgram(Map.of(), List.of("sh", "-c", script, basePath.toString())).exitStatus())
        .isZero();
  }

  /** Starts {@code weir proxy}, and returns once it listens. The caller destroys the process. */
  static Process startProxy(Map<String, String> environment, Path logFile, String... arguments)
      throws IOException {
    return startServer(
        environment,
        logFile,
        Stream.concat(Stream.of("proxy"), Stream.of(arguments)).toArray(String[]::new));
  }

  /** As {@link #startProxy}, for the command that {@code arguments} starts with. */
  static Process startServer(Map<String, String> environment, Path logFile, String... arguments)
      throws IOException {
    List<String> command =
        Stream.concat(Stream.of(LAUNCHER.toString()), Stream.of(arguments)).toList();
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(logFile.toFile());
    builder.environment().put("WEIR_NO_BUILD", "1");
    builder.environment().putAll(environment);
    Process process = builder.start();
    while (!Files.readString(logFile).contains("is listening")) {
      assertThat(process.isAlive()).as(Files.readString(logFile)).isTrue();
      Polling.sleep(Duration.ofMillis(50));
    }
    return process;
  }

  static boolean isInstalled(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
  }

  private static CompletableFuture<String> readStream(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new String(stream.readAllBytes(), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task).start());
  }
}
