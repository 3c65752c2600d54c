package dev.weir.core.request.feed;

import dev.weir.core.request.feed.PageReads.KeyRead;
import dev.weir.core.request.range.KeyListing;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.request.range.ScanCursor;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one page of the scan that follows {@code START}. It reads the listed keys as {@link
 * ChangePoll} does, and omits those without a value.
 *
 * <p>Invariant: the scan passes a key only after its read. Thread ownership: the event loop.
 */
final class ScanPoll {
  private final ClusterView view;
  private final ChangeCursor cursor;
  private final KeyListing.Result listing;
  private final int maxKeyCount;
  private final HistoryCheck history;
  private final PageReads reads;

  ScanPoll(
      PageReads.Dependencies dependencies,
      ChangeCursor cursor,
      KeyListing.Result listing,
      int maxKeyCount) {
    this.view = dependencies.view();
    this.cursor = cursor;
    this.listing = listing;
    this.maxKeyCount = maxKeyCount;
    history =
        new HistoryCheck(
            dependencies,
            cursor.filter(),
            new CursorRule(view, cursor.filter(), dependencies.scope().context().stamps()));
    reads = new PageReads(dependencies, history, Map.of(), Set.of(), this::createCursorAfter);
  }

  CompletableFuture<ChangeResult> readPage() {
    return reads
        .readKeys(listing.keys())
        .thenCompose(unused -> history.confirmPage(cursor, createPage(), listing.keys(), reads));
  }

  private ChangeResult createPage() {
    List<Key> keys = listing.keys();
    List<RangeResult.Entry> entries = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      KeyRead read = reads.findRead(keys.get(i));
      if (read == null && i == 0) {
        reads.throwFailure(keys.get(0));
        return new ChangeResult(cursor, entries);
      }
      if (read == null || entries.size() == maxKeyCount) {
        return new ChangeResult(createCursorAfter(keys.get(i - 1)), entries);
      }
      if (!read.requireResult().siblings().isEmpty()) {
        entries.add(new RangeResult.Entry(read.key(), read.requireResult()));
      }
    }
    return new ChangeResult(cursor.withScan(listing.nextCursor()), entries);
  }

  private ChangeCursor createCursorAfter(Key key) {
    return cursor.withScan(
        ScanCursor.ofPosition(view, cursor.filter(), view.getPartitionIndex(key.getSlot()), key));
  }
}
