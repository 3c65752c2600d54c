package dev.weir.cli.local;

import dev.weir.cli.api.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Finds unused loopback ports by binding them. */
public final class Ports {
  private static final int PORTS_PER_NODE = 3;

  // Below the ephemeral range, also where it is widened to 15,000, so that no outgoing connection
  // takes a stopped node's port.
  private static final int FIRST_CANDIDATE_PORT = 12_000;
  private static final int CANDIDATE_COUNT = 280;

  /** Held until this process exits. Guarded by the class. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private Ports() {}

  /**
   * Returns a base port at which {@code nodeCount} nodes can start. No other caller, in any
   * process, gets these ports while this process runs.
   */
  public static synchronized int findBasePort(int nodeCount) {
    int reservedCount = 0;
    for (int index = 0; index < CANDIDATE_COUNT; index++) {
      int clientPort = FIRST_CANDIDATE_PORT + index * ClusterOptions.PORT_STRIDE;
      if (reservedCount == 0 && !areAvailable(clientPort, nodeCount)) {
        continue;
      }
      reservedCount = tryReserve(clientPort) ? reservedCount + 1 : 0;
      if (reservedCount == nodeCount) {
        return clientPort - (nodeCount - 1) * ClusterOptions.PORT_STRIDE;
      }
    }
    throw new CommandException(
        "no free ports for %d nodes from port %d".formatted(nodeCount, FIRST_CANDIDATE_PORT));
  }

  /**
   * Returns a client port in the ephemeral range at which a node can start. It reserves nothing.
   */
  public static int findEphemeralPort(InetAddress address) throws IOException {
    for (int attempt = 0; attempt < CANDIDATE_COUNT; attempt++) {
      int port;
      try (var socket = new ServerSocket(0, 1, address)) {
        port = socket.getLocalPort() - PORTS_PER_NODE + 1;
      }
      if (IntStream.range(port, port + PORTS_PER_NODE).allMatch(each -> canBind(address, each))) {
        return port;
      }
    }
    throw new IOException("found no " + PORTS_PER_NODE + " consecutive free ephemeral ports");
  }

  private static boolean areAvailable(int basePort, int nodeCount) {
    // The reservation is tested first, because testing a port binds it while its owner may start.
    return IntStream.range(0, nodeCount)
        .map(index -> basePort + index * ClusterOptions.PORT_STRIDE)
        .allMatch(port -> canBind(getReservationPort(port)) && findUsedPort(port).isEmpty());
  }

  /** The last port of a node's stride, which the node does not use. */
  private static int getReservationPort(int clientPort) {
    return clientPort + ClusterOptions.PORT_STRIDE - 1;
  }

  private static boolean tryReserve(int clientPort) {
    try {
      return RESERVATIONS.add(
          new ServerSocket(getReservationPort(clientPort), 1, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the first used port of the node with {@code clientPort}. */
  static OptionalInt findUsedPort(int clientPort) {
    return IntStream.range(clientPort, clientPort + PORTS_PER_NODE)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  private static boolean canBind(int port) {
    return canBind(InetAddress.getLoopbackAddress(), port);
  }

  private static boolean canBind(InetAddress address, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address, port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
