package dev.weir.bench.command;

import dev.weir.bench.BenchConfig;
import dev.weir.bench.BenchmarkTarget;
import dev.weir.bench.ProxiedTarget;
import dev.weir.bench.WeirStore;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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

  @Option(
      names = "--proxy-port",
      description =
          "Send the load as a stock client to a weir proxy on this loopback port, with WEIR_PASSWORD.")
  @Nullable Integer proxyPort;

  BenchmarkTarget connect() {
    if (proxyPort != null) {
      BenchConfig.requireRange("--proxy-port", proxyPort, 1, 65_535);
    }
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
    password = password == null || password.isEmpty() ? null : password;
    builder.password(password);
    if (clientThreadCount > 0) {
      builder.eventLoopThreadCount(clientThreadCount);
    }
    BenchmarkTarget cluster = WeirStore.connect(builder);
    return proxyPort == null
        ? cluster
        : new ProxiedTarget(
            cluster, new InetSocketAddress(InetAddress.getLoopbackAddress(), proxyPort), password);
  }
}
