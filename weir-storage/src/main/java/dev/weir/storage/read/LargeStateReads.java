package dev.weir.storage.read;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.Limits;
import dev.weir.storage.index.PartitionKey;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs clients' reads of keys beyond the metadata limit as background tasks. Each takes
 * milliseconds of the event loop, so a pipeline of them would otherwise delay all other keys. Event
 * loop only.
 */
final class LargeStateReads {
  static final int MAX_PENDING_COUNT = 64;
  private static final int MAX_KEY_COUNT = 4096;

  private final EventLoop loop;
  private final ObjectLinkedOpenHashSet<PartitionKey> keys = new ObjectLinkedOpenHashSet<>();
  private int pendingCount;

  LargeStateReads(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether the last read of {@code key} found a large state. */
  boolean isLarge(PartitionKey key) {
    return !keys.isEmpty() && keys.contains(key);
  }

  void recordState(PartitionKey key, KeyState state) {
    if (state.countMetadataEntries() > Limits.MAX_METADATA_ENTRY_COUNT) {
      keys.addAndMoveToLast(key);
      if (keys.size() > MAX_KEY_COUNT) {
        keys.removeFirst();
      }
    } else if (!keys.isEmpty()) {
      keys.remove(key);
    }
  }

  <T> CompletableFuture<T> deferRead(Supplier<CompletableFuture<T>> read) {
    if (pendingCount >= MAX_PENDING_COUNT) {
      return CompletableFuture.failedFuture(
          new StoreException(
              "too many reads of keys with much metadata: pendingCount=" + pendingCount));
    }
    pendingCount++;
    return CompletableFuture.completedFuture(read)
        .thenComposeAsync(Supplier::get, loop::executeBackground)
        .whenComplete((result, failure) -> pendingCount--);
  }
}
