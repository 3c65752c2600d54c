package dev.weir.cli.api;

import java.net.URI;

/** A node's host and client port. Its HTTP port is the next one. */
public record NodeAddress(String host, int clientPort) {
  /** A node uses its client port and the two after it. */
  public static final int MAX_CLIENT_PORT = 65_533;

  public NodeAddress {
    if (clientPort < 1 || clientPort > MAX_CLIENT_PORT) {
      throw new IllegalArgumentException(
          "port must be between 1 and " + MAX_CLIENT_PORT + ", got " + clientPort);
    }
  }

  /** Parses {@code HOST:PORT}; an IPv6 host is in brackets. */
  public static NodeAddress parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    String port = text.substring(separatorIndex + 1);
    if (separatorIndex < 1 || !port.matches("[0-9]{1,5}") || text.contains("/")) {
      throw new IllegalArgumentException("expected HOST:PORT, got '" + text + "'");
    }
    return new NodeAddress(text.substring(0, separatorIndex), Integer.parseInt(port));
  }

  public int getHttpPort() {
    return clientPort + 1;
  }

  URI toHttpUri(String scheme, String pathAndQuery) {
    // A status reply has IPv6 hosts without brackets.
    String uriHost = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    return URI.create(scheme + "://" + uriHost + ":" + getHttpPort() + pathAndQuery);
  }

  @Override
  public String toString() {
    return host + ":" + clientPort;
  }
}
