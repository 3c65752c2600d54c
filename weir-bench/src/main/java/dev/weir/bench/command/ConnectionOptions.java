package dev.weir.bench.command;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.Store;
import dev.weir.bench.WeirStore;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the commands reach a cluster. A password is never an argument: {@code ps} shows those. */
final class ConnectionOptions {
  @Option(names = "--host", paramLabel = "HOST:PORT,...", description = "Nodes to contact first.")
  String hosts = "127.0.0.1:7400";

  @Option(
      names = "--password-file",
      description = "File whose first line is the password; replaces WEIR_PASSWORD.")
  @Nullable Path passwordFile;

  @Option(names = "--trust-file", description = "PEM certificates to trust; enables TLS.")
  @Nullable Path trustFile;

  @Option(names = "--client-threads", description = "I/O threads. 0: the client's default.")
  int clientThreadCount = 0;

  @Option(names = "--batch-delay-ms", description = "How long the client may wait to batch.")
  double batchDelayMs = 0;

  Store connect() throws IOException {
    BenchConfig.requireRange("--client-threads", clientThreadCount, 0, 256);
    BenchConfig.requireRange("--batch-delay-ms", batchDelayMs, 0, 1000);
    WeirClientBuilder builder =
        WeirClient.builder()
            .seeds(hosts)
            .maxBatchDelay(Duration.ofNanos((long) (batchDelayMs * 1e6)));
    String password =
        passwordFile == null ? System.getenv("WEIR_PASSWORD") : readPassword(passwordFile);
    if (password != null && !password.isEmpty()) {
      builder.password(password);
    }
    if (trustFile != null) {
      builder.trustFile(trustFile);
    }
    if (clientThreadCount > 0) {
      builder.eventLoopThreadCount(clientThreadCount);
    }
    return WeirStore.connect(builder);
  }

  static String readPassword(Path file) throws IOException {
    String password =
        Files.readString(file).replaceFirst("^\uFEFF", "").lines().findFirst().orElse("");
    if (password.isEmpty()) {
      throw new IOException("--password-file %s has an empty first line".formatted(file));
    }
    return password;
  }
}
