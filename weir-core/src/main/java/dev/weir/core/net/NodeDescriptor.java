package dev.weir.core.net;

import java.util.Objects;

/**
 * A node's identity, address and failure domains.
 *
 * @param host the advertised name or address, which does not identify a physical host
 * @param zone may be empty
 * @param hostIdentity unknown in whatever release 0.3.0 has sent or stored
 */
public record NodeDescriptor(
    NodeId id, String host, int clientPort, String zone, HostIdentity hostIdentity) {
  public static final int HTTP_PORT_OFFSET = 1;
  public static final int PEER_PORT_OFFSET = 2;

  public NodeDescriptor {
    hostIdentity = Objects.requireNonNullElse(hostIdentity, HostIdentity.UNKNOWN);
  }

  public NodeDescriptor(NodeId id, String host, int clientPort, String zone) {
    this(id, host, clientPort, zone, HostIdentity.UNKNOWN);
  }

  public NodeDescriptor withHostIdentity(HostIdentity identity) {
    return new NodeDescriptor(id, host, clientPort, zone, identity);
  }

  /**
   * Returns an id for this name at this address. It is no member's, since no name contains '@'. Not
   * a getter, which would add a JSON field.
   */
  public NodeId toProcessId() {
    return new NodeId(id + "@" + host + ":" + clientPort);
  }

  public boolean hasSameNameAndAddress(NodeDescriptor other) {
    return id.equals(other.id) && host.equals(other.host) && clientPort == other.clientPort;
  }
}
