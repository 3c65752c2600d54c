package dev.weir.client;

import dev.weir.protocol.Reply;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection authenticated with the current password, so that it stays usable when the
 * node stops accepting the previous one. Event loop only.
 */
final class Authentication {
  private static final Logger LOGGER = LoggerFactory.getLogger(Authentication.class);

  /** Long, because a node closes the connection after three rejections in a row. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ClientCredentials credentials;
  private @Nullable String sentPassword;
  private @Nullable ClientOperation<String> renewal;
  private long retryNanos;

  Authentication(ClientCredentials credentials, long nowNanos) {
    this.credentials = credentials;
    retryNanos = nowNanos;
  }

  /** Returns the {@code AUTH} that the caller must send, or null if none is needed. */
  @Nullable ClientCommand<String> pollCommand() {
    String password = credentials.getPassword();
    if (password == null || password.equals(sentPassword)) {
      return null;
    }
    sentPassword = password;
    String user = credentials.getUser();
    return user == null
        ? QueryCommand.create(Replies::getText, "AUTH", password)
        : QueryCommand.create(Replies::getText, "AUTH", user, password);
  }

  /** Like {@link #pollCommand}, for a connection whose handshake has ended. */
  @Nullable ClientOperation<String> pollRenewal(long nowNanos) {
    ClientCommand<String> command =
        renewal == null && nowNanos - retryNanos >= 0 ? pollCommand() : null;
    if (command == null) {
      return null;
    }
    renewal = new ClientOperation<>(command, ClientOperation.NO_SLOT, List.of());
    renewal.done = true; // It must never move to another connection.
    return renewal;
  }

  /** Ignores the reply to any operation but the pending renewal. */
  void handleReply(ClientOperation<?> operation, ServerNode node, Reply reply, long nowNanos) {
    if (operation != renewal) {
      return;
    }
    renewal = null;
    if (reply instanceof Reply.SimpleError error) {
      LOGGER.warn("node={} did not accept the reloaded password: {}", node, error.text());
      sentPassword = null;
      retryNanos = nowNanos + RETRY_DELAY_NANOS;
    }
  }
}
