package dev.weir.server.http;

import java.util.concurrent.CompletableFuture;

/** Handles one HTTP method and path. */
@FunctionalInterface
public non-sealed interface Route extends Router.Handler {
  /**
   * Runs on the node's event loop, so it must not block. An {@link HttpError}, thrown or as the
   * future's failure, becomes an error reply; any other exception is logged and becomes a 500.
   */
  CompletableFuture<HttpReply> handle(HttpCall call);
}
