package dev.weir.client;

import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * Observes requests that a node has not answered within {@link #REPLY_LIMIT} of their send. An
 * operation's result does not show these, because a hedge or the client's timeout completes it.
 */
@FunctionalInterface
public interface OverdueListener {
  /** A running node answers every request within this time. */
  Duration REPLY_LIMIT = Duration.ofSeconds(2);

  /**
   * Called once per overdue request, on an I/O thread. It must neither block nor throw.
   *
   * @param wasResponsive whether {@code node} kept answering later requests on the same connection;
   *     false for a paused process or a broken link
   */
  void onOverdueRequest(InetSocketAddress node, boolean wasResponsive);
}
