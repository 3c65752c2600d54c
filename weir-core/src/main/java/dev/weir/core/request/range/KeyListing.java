package dev.weir.core.request.range;

import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists the next keys of a scan of which any replica of a quorum has a state, also the deleted
 * ones. Thread ownership: the event loop.
 */
public final class KeyListing {
  /** Keeps each task on an event loop near a millisecond. */
  private static final int MAX_SCANNED_KEY_COUNT = 512;

  /** Counts the values that a read of the keys will load. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Lets one page list a small cluster that has few keys. */
  private static final int MAX_SCAN_COUNT = 256;

  /**
   * The keys in scan order.
   *
   * @param nextCursor null at the end of the scan
   */
  public record Result(List<Key> keys, @Nullable ScanCursor nextCursor) {}

  private final QuorumScan.Dependencies dependencies;
  private final EventLoop loop;
  private final ClusterView view;
  private final ScanQuery query;
  private final long deadlineNanos;
  private final long lastStartNanos;
  private final PageLimit.Counter counter;
  private final List<Key> keys = new ArrayList<>();
  private int scanCount;

  KeyListing(
      QuorumScan.Dependencies dependencies, ClusterView view, ScanQuery query, long deadlineNanos) {
    this.dependencies = dependencies;
    this.loop = dependencies.context().loop();
    this.view = view;
    this.query = query;
    this.deadlineNanos = deadlineNanos;
    lastStartNanos = loop.getNanos() + (deadlineNanos - loop.getNanos()) / 8;
    counter = new PageLimit.Counter(createLimit(2 * MAX_SCANNED_KEY_COUNT, query.maxKeyCount()));
  }

  private PageLimit createLimit(int keyCount, int liveKeyCount) {
    return new PageLimit(
        keyCount,
        liveKeyCount,
        MAX_PAGE_BYTES,
        dependencies.context().stamps().getReadTime(),
        /* loadsValues= */ false);
  }

  CompletableFuture<Result> listKeys() {
    return scanAfter(view.getPartitionIndex(query.getStartSlot()), query.getPreviousKey());
  }

  private CompletableFuture<Result> scanAfter(int partitionIndex, @Nullable Key key) {
    // Replicas count keys before they filter them, so the first scan may have filled nothing.
    int liveKeyCount = scanCount++ == 0 ? query.maxKeyCount() : MAX_SCANNED_KEY_COUNT;
    return new QuorumScan(
            dependencies,
            partitionIndex,
            query.getPartitionRange().startAfter(key),
            createLimit(MAX_SCANNED_KEY_COUNT, liveKeyCount),
            deadlineNanos)
        .start()
        .thenCompose(scan -> addScan(partitionIndex, scan));
  }

  private CompletableFuture<Result> addScan(int partitionIndex, QuorumScan.Result scan) {
    for (KeyEntry entry : scan.page().entries()) {
      keys.add(entry.key());
      counter.addKey(entry.key(), entry.state());
      if (counter.isFull()) {
        return finishAt(partitionIndex, entry.key());
      }
    }
    Key omittedKey = scan.omittedKey();
    if (omittedKey != null) {
      if (query.readableKeys().matches(omittedKey.getBytes())) {
        keys.add(omittedKey);
      }
      return finishAt(partitionIndex, omittedKey);
    }
    Key lastKey = scan.page().lastKey();
    int nextIndex = lastKey == null ? partitionIndex + 1 : partitionIndex;
    if (nextIndex > view.getPartitionIndex(query.getLastSlot())) {
      return CompletableFuture.completedFuture(new Result(keys, null));
    }
    return scanCount == MAX_SCAN_COUNT || loop.getNanos() - lastStartNanos > 0
        ? finishAt(nextIndex, lastKey)
        : scanAfter(nextIndex, lastKey);
  }

  private CompletableFuture<Result> finishAt(int partitionIndex, @Nullable Key lastKey) {
    return CompletableFuture.completedFuture(
        new Result(keys, ScanCursor.ofPosition(view, query.filter(), partitionIndex, lastKey)));
  }
}
