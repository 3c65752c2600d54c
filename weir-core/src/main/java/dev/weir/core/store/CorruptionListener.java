package dev.weir.core.store;

import org.jspecify.annotations.Nullable;

/** See {@link Store#addCorruptionListener}. */
@FunctionalInterface
public interface CorruptionListener {
  /**
   * Runs before any read shows the loss.
   *
   * @param previous the only damaged key, with its metadata before the loss; null if the damage
   *     includes keys or metadata
   */
  void onCorruption(int partitionIndex, @Nullable KeyEntry previous);
}
