package dev.weir.storage.read;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ValueBudget.Reservation;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.io.IoExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads a page of a key range with its values, on threads of its own. Event loop only. */
public record RangeReader(KeyScanner scanner, ValueReader values, IoExecutor readers) {
  CompletableFuture<KeyPage> readRange(
      int partitionIndex, KeyRange range, PageLimit limit, Reservation reservation) {
    return scanner
        .readPage(
            partitionIndex,
            range,
            limit,
            scanner.selectSkippedShares(partitionIndex, range),
            readers)
        .thenCompose(page -> loadValues(partitionIndex, range.filterPage(page), limit, reservation))
        .thenCompose(
            loaded ->
                loaded
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> readRange(partitionIndex, range, limit, reservation)));
  }

  private CompletableFuture<Optional<KeyPage>> loadValues(
      int partitionIndex, KeyPage page, PageLimit limit, Reservation reservation) {
    // An oversized state fills the page, so it can only be the last.
    List<KeyEntry> loadable =
        page.entries().stream().takeWhile(entry -> !limit.isOversized(entry.state())).toList();
    return values
        .loadValues(
            loadable.stream().map(entry -> new PartitionKey(partitionIndex, entry.key())).toList(),
            loadable.stream()
                .map(entry -> limit.dropExpiredValues(values.markExpiredValues(entry.state())))
                .toList(),
            version -> limit.loadsValues(),
            ValueReader.Purpose.RANGE,
            reservation)
        .thenApply(loaded -> loaded.map(states -> replaceStates(page, states)));
  }

  private static KeyPage replaceStates(KeyPage page, List<KeyState> states) {
    var entries = new ArrayList<>(page.entries());
    for (int i = 0; i < states.size(); i++) {
      entries.set(i, new KeyEntry(entries.get(i).key(), states.get(i)));
    }
    return new KeyPage(entries, page.lastKey());
  }
}
