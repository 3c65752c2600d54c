package dev.weir.cli.local;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.weir.cli.api.NodeAddress;
import java.util.Optional;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid the node's most recent process, which may have exited
 */
public record LocalNode(String name, long pid, int clientPort, int httpPort, String dataDirectory) {
  static final String HOST = "127.0.0.1";

  @JsonIgnore
  public NodeAddress getAddress() {
    return new NodeAddress(HOST, clientPort);
  }

  /**
   * Returns the node's process. Empty if it has exited, also when its PID now belongs to another
   * process: the command line must name this node and its data directory.
   */
  public Optional<ProcessHandle> findProcess() {
    String identity = " server --data-dir " + dataDirectory + " --name " + name + " ";
    return ProcessHandle.of(pid)
        .filter(process -> process.info().commandLine().orElse("").contains(identity));
  }

  @JsonIgnore
  public boolean isRunning() {
    return findProcess().isPresent();
  }
}
