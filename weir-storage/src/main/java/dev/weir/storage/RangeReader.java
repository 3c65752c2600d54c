package dev.weir.storage;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.io.IoExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a page of a key range with its values, on threads of its own. Event loop only. */
record RangeReader(KeyScanner scanner, ValueReader values, IoExecutor readers) {
  CompletableFuture<KeyPage> readRange(int partitionIndex, KeyRange range, PageLimit limit) {
    return scanner
        .readPage(partitionIndex, range, limit, readers)
        .thenCompose(page -> loadValues(partitionIndex, page, limit));
  }

  private CompletableFuture<KeyPage> loadValues(int partitionIndex, KeyPage page, PageLimit limit) {
    // An oversized state fills the page, so it can only be the last.
    List<KeyEntry> loadable =
        page.entries().stream().takeWhile(entry -> !limit.isOversized(entry.state())).toList();
    return values
        .loadValues(
            loadable.stream().map(entry -> new PartitionKey(partitionIndex, entry.key())).toList(),
            loadable.stream().map(entry -> limit.dropExpiredValues(entry.state())).toList(),
            ValueReader.Purpose.RANGE)
        .thenApply(
            states -> {
              var entries = new ArrayList<>(page.entries());
              for (int i = 0; i < states.size(); i++) {
                entries.set(i, new KeyEntry(entries.get(i).key(), states.get(i)));
              }
              return new KeyPage(entries, page.lastKey());
            });
  }
}
