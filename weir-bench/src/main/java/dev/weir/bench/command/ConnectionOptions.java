package dev.weir.bench.command;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.WeirStore;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How the commands reach a cluster. A password is never an argument: {@code ps} shows those. */
final class ConnectionOptions {
  @Option(names = "--host", paramLabel = "HOST:PORT,...", description = "Nodes to contact first.")
  String hosts = "127.0.0.1:7400";

  @Option(
      names = "--user",
      defaultValue = "${env:WEIR_USER}",
      description = "The user whose password is sent. Default: WEIR_USER.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      description = "File whose first line is the password; replaces WEIR_PASSWORD.")
  @Nullable Path passwordFile;

  @Option(
      names = "--trust-file",
      defaultValue = "${env:WEIR_TRUST_FILE}",
      description = "PEM certificates to trust; enables TLS. Default: WEIR_TRUST_FILE.")
  @Nullable Path trustFile;

  @Option(names = "--client-threads", description = "I/O threads. 0: the client's default.")
  int clientThreadCount = 0;

  @Option(names = "--batch-delay-ms", description = "How long the client may wait to batch.")
  double batchDelayMs = 0;

  @Option(names = "--coordinated", description = "Send no request directly to the replicas.")
  boolean coordinated = false;

  BenchmarkTarget connect() {
    BenchConfig.requireRange("--client-threads", clientThreadCount, 0, 256);
    BenchConfig.requireRange("--batch-delay-ms", batchDelayMs, 0, 1000);
    WeirClientBuilder builder =
        WeirClient.builder()
            .seeds(hosts)
            .directRequests(!coordinated)
            .user(user)
            .passwordFile(passwordFile)
            .trustFile(trustFile)
            .maxBatchDelay(Duration.ofNanos((long) (batchDelayMs * 1e6)));
    String password = System.getenv("WEIR_PASSWORD");
    if (password != null && !password.isEmpty()) {
      builder.password(password);
    }
    if (clientThreadCount > 0) {
      builder.eventLoopThreadCount(clientThreadCount);
    }
    return WeirStore.connect(builder);
  }
}
