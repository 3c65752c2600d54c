package dev.weir.server.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.user.UserTable;
import dev.weir.protocol.Reply;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link UserDirectory} of a process that is no node current, with {@code KV.USERS}.
 * Polls do not wait for each other, so a slow node delays no revocation. Thread-safe.
 */
public final class UserPoller {
  private static final Logger LOG = LoggerFactory.getLogger(UserPoller.class);
  private static final long INTERVAL_MS = 500;

  private final Function<List<byte[]>, CompletableFuture<Reply>> sender;
  private final UserDirectory users;

  /** {@code sender} runs a command on any node, with the client password. */
  public UserPoller(Function<List<byte[]>, CompletableFuture<Reply>> sender, UserDirectory users) {
    this.sender = sender;
    this.users = users;
  }

  /** Blocks until the first poll has ended, and then polls until the result is closed. */
  public AutoCloseable start() {
    pollTable()
        .exceptionally(
            failure -> {
              LOG.warn("users cannot log in until a node lists them: {}", failure.getMessage());
              return null;
            })
        .join();
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("user-poller", true));
    executor.scheduleWithFixedDelay(
        this::pollTable, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
    return executor::shutdownNow;
  }

  private CompletableFuture<Void> pollTable() {
    String version = Long.toString(users.getTable().version());
    return CompletableFuture.completedFuture(
            List.of("KV.USERS".getBytes(US_ASCII), version.getBytes(US_ASCII)))
        .thenCompose(sender)
        .thenAccept(
            reply -> {
              if (reply instanceof Reply.BulkString table) {
                users.applyTable(UserTable.CODEC.fromBytes(table.bytes()));
              }
            });
  }
}
