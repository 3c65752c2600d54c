package dev.weir.server.resp;

import static dev.weir.server.resp.ConnectionTestBase.encodeCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.sim.SimulatedCluster;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The budgets count what commands hold while they wait behind a blocked one. */
class WaitingCommandMemoryTest {
  private static final int COMMAND_COUNT = 100;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  @AutoClose private final SimulatedClientPort port = new SimulatedClientPort(cluster);

  private void sendBehindBlockedWrite(String... arguments) throws IOException {
    cluster.isolateHost(cluster.getHost(0));
    Socket socket = port.openSocket();
    String commands =
        encodeCommand("KV.PUT", "k", "v") + encodeCommand(arguments).repeat(COMMAND_COUNT);
    socket.getOutputStream().write(commands.getBytes(US_ASCII));
    port.runFor(Duration.ofMillis(100));
  }

  @Test
  void countsTheTableOfAScanPattern() throws IOException {
    sendBehindBlockedWrite("KV.SCAN", "MATCH", "?".repeat(256));

    assertThat(port.getRequestBytes()).isGreaterThan(COMMAND_COUNT * 10_000L);
  }

  @Test
  void countsAReplyThatHasNoReadResult() throws IOException {
    sendBehindBlockedWrite("COMMAND");

    assertThat(port.getReplyBytes()).isGreaterThan(COMMAND_COUNT * 1_000L);
    port.runFor(Duration.ofSeconds(5));
    assertThat(port.getRequestBytes()).isZero();
  }
}
