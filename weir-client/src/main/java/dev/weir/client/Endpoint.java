package dev.weir.client;

import java.net.InetSocketAddress;

/**
 * Identifies a node. A resolved {@link InetSocketAddress} alone does not, because its equality
 * ignores the host name, against which TLS verifies the certificate.
 */
record Endpoint(String host, InetSocketAddress address) {
  Endpoint(InetSocketAddress address) {
    this(address.getHostString(), address);
  }
}
