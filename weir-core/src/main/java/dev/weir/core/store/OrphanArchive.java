package dev.weir.core.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Saves keys as a backup, before the node discards values of them.
 *
 * <p>Thread ownership: the event loop, which also calls {@code pages} and completes the result.
 */
public interface OrphanArchive {
  /**
   * Saves {@code pages} up to the first without a last key. The future completes when all are
   * durable, or fails with the failure of a page or a {@link StoreException}. Nothing is written if
   * {@code expectedBytes} would use the reserved disk space.
   */
  CompletableFuture<Void> savePages(
      long clusterId,
      int partitionCount,
      int partitionIndex,
      long expectedBytes,
      Supplier<CompletableFuture<KeyPage>> pages);
}
