package dev.weir.server.resp;

import org.jspecify.annotations.Nullable;

/** The data commands that a node runs itself, and that a proxy forwards or refuses. */
interface EndpointCommands {
  /** Returns null if it finishes {@code call} later. */
  @Nullable ReplyWriter startCommand(
      Session session, Call call, Command command, byte[][] arguments);
}
