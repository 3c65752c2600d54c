package dev.weir.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeProcessesTest {
  private final int port = Ports.findBasePort(1);
  private Process process;
  private LocalNode node;

  /** A shell with a node's arguments, blocked on its standard input. */
  @BeforeEach
  void startProcess() throws IOException {
    process =
        new ProcessBuilder(
                "sh", "-c", "read line", "server", "--data-dir", "/a b/n1", "--name", "n1", "--x")
            .start();
    node = new LocalNode("n1", process.pid(), port, port + 1, "/a b/n1");
    assertThat(Polling.waitUntil(Duration.ofSeconds(10), node::isRunning)).isTrue();
  }

  @AfterEach
  void killProcess() {
    process.destroyForcibly();
  }

  @Test
  void stopsPausedNodeWithSigterm() throws InterruptedException {
    NodeProcesses.pauseNode(node);
    assertThat(NodeProcesses.stopNodes(List.of(node))).isEqualTo(1);
    assertThat(process.waitFor()).isEqualTo(128 + 15);
  }

  @Test
  void doesNotSignalReusedPid() {
    var nodeOfOtherCluster = new LocalNode("n1", process.pid(), port, port + 1, "/other/n1");
    assertThat(NodeProcesses.stopNodes(List.of(nodeOfOtherCluster))).isZero();
    NodeProcesses.killNodes(List.of(nodeOfOtherCluster));
    assertThat(node.isRunning()).isTrue();
  }
}
