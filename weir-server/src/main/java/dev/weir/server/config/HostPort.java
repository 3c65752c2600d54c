package dev.weir.server.config;

import dev.weir.core.net.NodeDescriptor;
import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's address as users give it: a host and the client port. */
public record HostPort(String host, int port) {
  private static final String HOST_NAME = "[A-Za-z0-9_.-]{1,253}";
  private static final Pattern FORMAT =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|(" + HOST_NAME + ")):(\\d{1,5})");

  /** The HTTP and peer ports follow the client port. */
  private static final int MAX_PORT = 65_533;

  public static HostPort of(NodeDescriptor node) {
    return new HostPort(node.host(), node.clientPort());
  }

  /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. {@code option} names the source in errors. */
  public static HostPort parse(String option, String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new ConfigurationException(
          "%s must be HOST:PORT with a port from 1 to %d, but is '%s'"
              .formatted(option, MAX_PORT, text));
    }
    return new HostPort(matcher.group(matcher.group(1) == null ? 2 : 1), port);
  }

  /** Returns {@code text} if it is a host name or an IP address without a port. */
  public static String parseHost(String option, String text) {
    if (!text.matches(HOST_NAME) && !NetUtil.isValidIpV6Address(text)) {
      throw new ConfigurationException(
          option + " must be a host name or IP address without a port, but is '" + text + "'");
    }
    return text.replace("[", "").replace("]", "");
  }

  /** Throws {@link ConfigurationException} for a wildcard address. */
  public static void checkAdvertisedHost(String advertisedHost) {
    InetAddress advertised = NetUtil.createInetAddressFromIpAddressString(advertisedHost);
    if (advertised != null && advertised.isAnyLocalAddress()) {
      throw new ConfigurationException(
          "clients and peers cannot connect to " + advertisedHost + "; set --advertise HOST");
    }
  }

  public InetAddress resolveListenAddress() {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      // The name of a new container or pod can appear late.
      throw new UncheckedIOException("cannot resolve the host of --listen " + this, e);
    }
  }

  public int getHttpPort() {
    return port + NodeDescriptor.HTTP_PORT_OFFSET;
  }

  public int getPeerPort() {
    return port + NodeDescriptor.PEER_PORT_OFFSET;
  }

  /** May block on DNS. The result is unresolved if the lookup fails. */
  public InetSocketAddress resolvePeerAddress() {
    return new InetSocketAddress(host, getPeerPort());
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
