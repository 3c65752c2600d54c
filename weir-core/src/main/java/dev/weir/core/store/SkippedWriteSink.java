package dev.weir.core.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Receives writes that a store had to skip at an earlier start, and that it can read again. */
public interface SkippedWriteSink {
  /**
   * Completes when each of {@code deltas}, which have their values, is durable in the store or is
   * omitted, because its successor may be forgotten. Returns the number of omitted deltas.
   */
  CompletableFuture<Integer> mergeWrites(int partitionIndex, List<KeyEntry> deltas);
}
