package dev.weir.cli.local;

import dev.weir.cli.api.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports by binding them. */
public final class Ports {
  private static final int PORTS_PER_NODE = 3;

  // Below the ephemeral range, also where it is widened to 15,000, so that no outgoing connection
  // takes a stopped node's port.
  private static final int FIRST_CANDIDATE_PORT = 12_000;
  private static final int CANDIDATE_BLOCK_COUNT = 40;

  /** Not a multiple of the port stride, so that the ports of neighbouring blocks interleave. */
  private static final int BLOCK_SIZE = 23;

  private Ports() {}

  /** Returns a base port at which {@code nodeCount} nodes can start. */
  public static int findBasePort(int nodeCount) {
    // A random first block makes concurrent callers unlikely to select the same one.
    int firstBlock = ThreadLocalRandom.current().nextInt(CANDIDATE_BLOCK_COUNT);
    for (int i = 0; i < CANDIDATE_BLOCK_COUNT; i++) {
      int basePort = FIRST_CANDIDATE_PORT + (firstBlock + i) % CANDIDATE_BLOCK_COUNT * BLOCK_SIZE;
      if (IntStream.range(0, nodeCount)
          .allMatch(node -> findUsedPort(basePort + node * ClusterOptions.PORT_STRIDE).isEmpty())) {
        return basePort;
      }
    }
    throw new CommandException(
        "no free ports for %d nodes from port %d".formatted(nodeCount, FIRST_CANDIDATE_PORT));
  }

  /** Returns the first used port of the node with {@code clientPort}. */
  static OptionalInt findUsedPort(int clientPort) {
    return IntStream.range(clientPort, clientPort + PORTS_PER_NODE)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  private static boolean canBind(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
