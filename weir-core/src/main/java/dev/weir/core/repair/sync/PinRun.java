package dev.weir.core.repair.sync;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.RangePins;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the {@link RangePins} of one partition's keys on all its replicas. A pin changes no
 * version, so no comparison by write time would spread it.
 *
 * @param sessions one for each other replica
 */
record PinRun(List<SyncSession> sessions, EntryFetcher fetcher, long fromMs) {
  CompletableFuture<Void> pinRanges() {
    return sessions.get(0).scanLocalKeys(this::pinPage);
  }

  private CompletableFuture<Void> pinPage(List<KeyEntry> entries) {
    List<KeyEntry> deltas =
        entries.stream()
            .map(it -> new KeyEntry(it.key(), RangePins.createDelta(it.state(), fromMs)))
            .filter(it -> !it.state().isEmpty())
            .toList();
    return deltas.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : fetcher
            .storeDeltas(sessions.get(0).target, deltas)
            .thenCompose(
                stored ->
                    Futures.awaitAll(
                        sessions.stream().map(it -> it.offerEntries(deltas)).toList()));
  }
}
