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
    String name = getUser();
    String password =
        readPassword(name == null ? OPERATOR_PASSWORD_VARIABLE : CLIENT_PASSWORD_VARIABLE);
    if (name != null && password == null) {
      throw new IllegalArgumentException(
          "user " + name + " needs --password-file or WEIR_PASSWORD");
    }
    var client = new AdminClient(host, timeout, name, password, null);
    return trustFile == null ? client : client.withTrustFile(trustFile);
  }
}
