package dev.weir.indexer.feed;

import dev.weir.indexer.index.SpatialIndex;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** The parsed pages of all shards, each of which has at most one here. Thread-safe. */
final class UpdateQueue {
  private record Page(List<SpatialIndex.Update> updates, CompletableFuture<Void> result) {}

  private final SpatialIndex index;
  private final Executor executor;
  private final Queue<Page> pages = new ConcurrentLinkedQueue<>();

  /** {@code executor} has one thread. */
  UpdateQueue(SpatialIndex index, Executor executor) {
    this.index = index;
    this.executor = executor;
  }

  /** The result completes once the index has {@code updates}. */
  CompletableFuture<Void> submitUpdates(List<SpatialIndex.Update> updates) {
    var page = new Page(updates, new CompletableFuture<>());
    pages.add(page);
    return CompletableFuture.runAsync(this::applyPages, executor)
        .thenCompose(unused -> page.result);
  }

  /** Each page has a call, and each call applies at least one page if there is any. */
  private void applyPages() {
    if (pages.isEmpty()) {
      return;
    }
    List<Page> applied = new ArrayList<>();
    index.applyPages(
        new Iterator<>() {
          @Override
          public boolean hasNext() {
            return !pages.isEmpty();
          }

          @Override
          public List<SpatialIndex.Update> next() {
            Page page = pages.remove();
            applied.add(page);
            return page.updates;
          }
        });
    applied.forEach(page -> page.result.complete(null));
  }
}
