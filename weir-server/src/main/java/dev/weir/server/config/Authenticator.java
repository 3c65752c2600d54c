package dev.weir.server.config;

import dev.weir.server.logging.DeduplicatingLog;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the client ports the current passwords, and reports rejected ones. Thread-safe. */
public final class Authenticator {
  /** The protocol in which a password was sent. */
  public enum Protocol {
    RESP,
    HTTP
  }

  public static final String READ_ONLY_MESSAGE = "the read-only password does not permit writes";

  private final Supplier<Credentials> credentials;
  private final DeduplicatingLog log = new DeduplicatingLog(Authenticator.class);
  private final AtomicLongArray rejectionCounts = new AtomicLongArray(Protocol.values().length);

  public Authenticator(Supplier<Credentials> credentials) {
    this.credentials = credentials;
  }

  public Credentials getCredentials() {
    return credentials.get();
  }

  /** Logs each combination of host and {@code reason} once a minute. */
  public synchronized void recordRejection(
      Protocol protocol, @Nullable SocketAddress remoteAddress, String reason) {
    rejectionCounts.incrementAndGet(protocol.ordinal());
    String host =
        remoteAddress instanceof InetSocketAddress address ? address.getHostString() : "unknown";
    log.warn("rejected a password from " + host + " over " + protocol + ": " + reason);
  }

  public long getRejectionCount(Protocol protocol) {
    return rejectionCounts.get(protocol.ordinal());
  }
}
