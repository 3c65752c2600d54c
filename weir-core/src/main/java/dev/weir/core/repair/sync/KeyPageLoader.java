package dev.weir.core.repair.sync;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.core.version.PartRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Loads the states of some keys as pages of bounded size. A large key takes several pages. */
final class KeyPageLoader {
  private final RepairContext context;
  private final int partitionIndex;
  private final Deque<KeyTransfer> transfers = new ArrayDeque<>();

  /** {@code keys} is not empty. */
  KeyPageLoader(RepairContext context, int partitionIndex, Collection<Key> keys) {
    this.context = context;
    this.partitionIndex = partitionIndex;
    keys.forEach(key -> transfers.add(new KeyTransfer(key)));
  }

  /** Returns a page of one entry. Only the last page has no last key. */
  CompletableFuture<KeyPage> loadNextPage() {
    KeyTransfer transfer = transfers.getFirst();
    PartRequest request = transfer.createRequest(KeyState.EMPTY);
    return context
        .store()
        .readPart(partitionIndex, request)
        .thenApply(
            part -> {
              var entry = new KeyEntry(request.key(), transfer.acceptPart(part));
              if (transfer.isComplete()) {
                transfers.removeFirst();
              }
              return new KeyPage(List.of(entry), transfers.isEmpty() ? null : request.key());
            });
  }
}
