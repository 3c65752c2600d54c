package dev.weir.cli.command;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of a command that talks to the cluster through one node. */
final class HostOptions extends ConnectionOptions {
  /** Longer than a node's own waits for its peers, so that its partial result arrives. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  /** Longer than the server's deadline, so that the server's own error is the one shown. */
  private static final Duration DATA_TIMEOUT = Duration.ofSeconds(5);

  /** Longer than the wait of `cluster init` for its nodes. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(75);

  @Option(
      names = "--host",
      defaultValue = "127.0.0.1:7400",
      paramLabel = "HOST:PORT",
      description = "Any node's client address. Default: ${DEFAULT-VALUE}.")
  NodeAddress host;

  WeirClient createDataClient() {
    WeirClientBuilder builder =
        WeirClient.builder()
            .seeds(host.toString())
            .user(getUser())
            .eventLoopThreadCount(1)
            .timeout(getTimeout(DATA_TIMEOUT));
    String password = readPassword(CLIENT_PASSWORD_VARIABLE);
    if (password != null) {
      builder.password(password);
    }
    if (trustFile != null) {
      builder.trustFile(trustFile);
    }
    return builder.build();
  }

  AdminClient createQueryClient() {
    return createClient(QUERY_TIMEOUT);
  }

  /** For requests that wait for the metadata log. */
  AdminClient createChangeClient() {
    return createClient(CHANGE_TIMEOUT);
  }

  /** For repeated queries, whose {@code --timeout} is their {@code totalTimeout}. */
  AdminClient createPollingClient(Duration totalTimeout) {
    return createClientWithTimeout(Collections.min(List.of(QUERY_TIMEOUT, totalTimeout)));
  }

  AdminClient createClient(Duration defaultTimeout) {
    return createClientWithTimeout(getTimeout(defaultTimeout));
  }

  private AdminClient createClientWithTimeout(Duration timeout) {
    return createNodeClient(host, timeout);
  }
}
