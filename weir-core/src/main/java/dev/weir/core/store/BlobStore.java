package dev.weir.core.store;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Small named blobs that are replaced atomically: the ring, the metadata log, catch-up state. Names
 * match {@code [a-z0-9-]+}. All blobs are kept in memory.
 *
 * <p>Thread ownership: the event loop, on which the futures also complete.
 */
public interface BlobStore {
  /** Returns the latest content put in this process, or else the one found at start. */
  byte @Nullable [] get(String name);

  /**
   * Replaces the blob. The future completes when {@code content} or a later one is durable, or
   * fails with a {@link StoreException}. Puts to one name become durable in order.
   */
  CompletableFuture<Void> put(String name, byte[] content);

  /** Returns why the latest write of any blob failed, or null. */
  default @Nullable String getError() {
    return null;
  }
}
