package dev.weir.core.net;

/** A node's identity, advertised address and failure domains. {@code zone} may be empty. */
public record NodeDescriptor(NodeId id, String host, int clientPort, String zone) {
  public static final int HTTP_PORT_OFFSET = 1;
  public static final int PEER_PORT_OFFSET = 2;
}
