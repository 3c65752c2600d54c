package dev.weir.core.repair.sync;

import dev.weir.core.store.ScanPage;
import dev.weir.core.store.Store;
import dev.weir.core.tree.BucketDifference;
import dev.weir.core.tree.BucketDigest;
import dev.weir.core.tree.HashTree;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A part of a partition to list, with inclusive bounds.
 *
 * @param expectedKeyCount an estimate, for progress reports
 */
record ScanRange(Dimension dimension, long first, long last, long expectedKeyCount) {
  enum Dimension {
    KEY_HASH,
    WRITE_TIME
  }

  static final int MAX_PAGE_KEY_COUNT = Store.REPAIR_PAGE_KEY_COUNT;

  static final long PAGE_COST_BYTES = MAX_PAGE_KEY_COUNT * SyncProtocol.METADATA_COST_BYTES;

  /** Adjacent buckets and leaves are joined up to these sizes; ranges are listed in parallel. */
  private static final int MAX_JOINED_KEY_COUNT = 2048;

  private static final int MAX_JOINED_LEAF_COUNT = 64;

  /** Each range costs the store a pass over its unflushed keys, so a short gap is listed too. */
  private static final long MAX_JOINED_GAP_MS = Store.TIME_INDEX_WIDTH_MS;

  /** For the same reason, a long difference is split only as far as it is listed in parallel. */
  static final int PARALLEL_RANGE_COUNT = 4;

  /** Returns ranges over the sorted {@code differences}, cut off below {@code fromMs}. */
  static List<ScanRange> coverBuckets(List<BucketDifference> differences, long fromMs) {
    List<ScanRange> ranges = new ArrayList<>();
    long totalKeyCount =
        differences.stream().mapToLong(difference -> difference.remote().versionCount()).sum();
    long maxKeyCount = Math.max(MAX_JOINED_KEY_COUNT, totalKeyCount / PARALLEL_RANGE_COUNT);
    for (BucketDifference difference : differences) {
      BucketDigest bucket = difference.remote();
      if (bucket.endMs() <= fromMs) {
        continue;
      }
      long firstMs = Math.max(fromMs, bucket.startMs());
      long keyCount = bucket.versionCount();
      int last = ranges.size() - 1;
      if (last >= 0 && ranges.get(last).canJoin(firstMs, maxKeyCount - keyCount)) {
        ScanRange previous = ranges.remove(last);
        firstMs = previous.first();
        keyCount += previous.expectedKeyCount();
      }
      ranges.add(new ScanRange(Dimension.WRITE_TIME, firstMs, bucket.endMs() - 1, keyCount));
    }
    return ranges;
  }

  /** Two ranges in one period of the store's time index would both read all of its keys. */
  private boolean canJoin(long nextFirstMs, long maxKeyCount) {
    return nextFirstMs - last <= MAX_JOINED_GAP_MS
        && (expectedKeyCount <= maxKeyCount
            || nextFirstMs / Store.TIME_INDEX_WIDTH_MS == last / Store.TIME_INDEX_WIDTH_MS);
  }

  /**
   * Returns ranges over the {@code scanned} leaves that hold keys and differ from the {@code other}
   * ones, in a partition of about {@code keyCount} keys. An empty leaf does not end a range.
   */
  static List<ScanRange> coverLeaves(long[] scanned, long[] other, long keyCount) {
    List<ScanRange> ranges = new ArrayList<>();
    int shift = Long.SIZE - HashTree.LEAF_BITS;
    int first = 0;
    while (first < HashTree.LEAF_COUNT) {
      int end = first;
      while (end < Math.min(HashTree.LEAF_COUNT, first + MAX_JOINED_LEAF_COUNT)
          && (scanned[end] == 0 ? end > first : scanned[end] != other[end])) {
        end++;
      }
      if (end > first) {
        ranges.add(
            new ScanRange(
                Dimension.KEY_HASH,
                (long) first << shift,
                ((long) end << shift) - 1,
                keyCount * (end - first) / HashTree.LEAF_COUNT));
      }
      first = Math.max(end, first + 1);
    }
    return ranges;
  }

  CompletableFuture<ScanPage> scanPage(Store store, int partitionIndex, byte @Nullable [] cursor) {
    return dimension == Dimension.KEY_HASH
        ? new KeyOrderScan(store, partitionIndex, first, last).readPage(cursor, MAX_PAGE_KEY_COUNT)
        : store.scanByTime(partitionIndex, first, last + 1, cursor, MAX_PAGE_KEY_COUNT);
  }
}
