package dev.weir.cli.command;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a connection to a node, apart from its address. */
class ConnectionOptions extends CommonOptions {
  @Option(
      names = "--trust-file",
      defaultValue = "${env:WEIR_TRUST_FILE}",
      paramLabel = "FILE",
      description = "PEM certificates to trust; turns TLS on. Default: WEIR_TRUST_FILE.")
  @Nullable Path trustFile;

  AdminClient createNodeClient(NodeAddress host, Duration timeout) {
    var client = new AdminClient(host, timeout, readPassword(OPERATOR_PASSWORD_VARIABLE));
    return trustFile == null ? client : client.withTrustFile(trustFile);
  }
}
