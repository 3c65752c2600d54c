package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.Store;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A part of a partition to list, with inclusive bounds.
 *
 * @param expectedKeyCount an estimate, for progress reports and the size of a page
 */
record ScanRange(Dimension dimension, long first, long last, long expectedKeyCount) {
  enum Dimension {
    KEY_HASH,
    WRITE_TIME
  }

  static final Codec<ScanRange> CODEC =
      Codec.of(
          (range, output) ->
              Wire.writeVarLong(
                  output
                      .writeByte(range.dimension.ordinal())
                      .writeLong(range.first)
                      .writeLong(range.last),
                  range.expectedKeyCount),
          input ->
              new ScanRange(
                  Wire.readEnum(input, Dimension.values()),
                  input.readLong(),
                  input.readLong(),
                  Wire.readVarLong(input)));

  static final int MAX_PAGE_KEY_COUNT = Store.REPAIR_PAGE_KEY_COUNT;

  /** A further range costs the source about as much as listing this many keys. */
  private static final int REQUEST_COST_KEY_COUNT = 32;

  /** Adjacent buckets and leaves are joined up to these sizes; ranges are listed in parallel. */
  private static final int MAX_JOINED_KEY_COUNT = 2048;

  private static final int MAX_JOINED_LEAF_COUNT = 64;

  /** Each range costs the store a pass over its unflushed keys, so a short gap is listed too. */
  private static final long MAX_JOINED_GAP_MS = Store.TIME_INDEX_WIDTH_MS;

  /** For the same reason, a long difference is split only as far as it is listed in parallel. */
  static final int PARALLEL_RANGE_COUNT = 4;

  /**
   * Returns ranges over the sorted {@code differences}, which end after {@code fromMs}, from there
   * on.
   */
  static List<ScanRange> coverBuckets(List<BucketDifference> differences, long fromMs) {
    List<ScanRange> ranges = new ArrayList<>();
    long totalKeyCount =
        differences.stream().mapToLong(BucketDifference::countListedVersions).sum();
    long maxKeyCount = Math.max(MAX_JOINED_KEY_COUNT, totalKeyCount / PARALLEL_RANGE_COUNT);
    for (BucketDifference difference : differences) {
      BucketDigest bucket = difference.remote();
      long firstMs = Math.max(fromMs, bucket.startMs());
      long keyCount = difference.countListedVersions();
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

  /** Returns ranges over the sorted {@code differences}, and over no other bucket. */
  static List<ScanRange> listExactRanges(List<BucketDifference> differences) {
    List<ScanRange> ranges = new ArrayList<>();
    for (BucketDifference difference : differences) {
      long firstMs = difference.remote().startMs();
      long keyCount = difference.countListedVersions();
      int last = ranges.size() - 1;
      if (last >= 0 && ranges.get(last).last() + 1 == firstMs) {
        ScanRange previous = ranges.remove(last);
        firstMs = previous.first();
        keyCount += previous.expectedKeyCount();
      }
      ranges.add(
          new ScanRange(Dimension.WRITE_TIME, firstMs, difference.remote().endMs() - 1, keyCount));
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
   * ones, in a partition of about {@code keyCount} keys. A range also covers the equal leaves
   * between two such leaves, if listing them costs less than another request.
   */
  static List<ScanRange> coverLeaves(long[] scanned, long[] other, long keyCount) {
    double keysPerLeaf = (double) keyCount / HashTree.LEAF_COUNT;
    double maxLeafCount = Math.max(MAX_JOINED_LEAF_COUNT, MAX_PAGE_KEY_COUNT / keysPerLeaf);
    int shift = Long.SIZE - HashTree.LEAF_BITS;
    List<ScanRange> ranges = new ArrayList<>();
    int first = 0;
    int gapLeafCount = 0;
    for (int leaf = 0; leaf < HashTree.LEAF_COUNT; leaf++) {
      if (scanned[leaf] == 0 || scanned[leaf] == other[leaf]) {
        gapLeafCount += scanned[leaf] == 0 ? 0 : 1;
        continue;
      }
      if (!ranges.isEmpty()
          && leaf - first < maxLeafCount
          && gapLeafCount * Math.max(1, keysPerLeaf) < REQUEST_COST_KEY_COUNT) {
        ranges.remove(ranges.size() - 1);
      } else {
        first = leaf;
      }
      gapLeafCount = 0;
      ranges.add(
          new ScanRange(
              Dimension.KEY_HASH,
              (long) first << shift,
              ((leaf + 1L) << shift) - 1,
              (long) (keysPerLeaf * (leaf + 1 - first))));
    }
    return ranges;
  }

  CompletableFuture<ScanPage> scanPage(
      Store store,
      int partitionIndex,
      byte @Nullable [] cursor,
      int keyLimit,
      Set<Long> skippedRunIds) {
    return dimension == Dimension.KEY_HASH
        ? new KeyOrderScan(store, partitionIndex, first, last, skippedRunIds)
            .readPage(cursor, keyLimit)
        : store.scanByTime(partitionIndex, first, last + 1, cursor, keyLimit, skippedRunIds);
  }

  /**
   * Returns whether the key, or the latest stamp, of {@code entry} is in the sorted {@code ranges}.
   */
  static boolean containsEntry(List<ScanRange> ranges, KeyEntry entry) {
    for (int low = 0, high = ranges.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      ScanRange range = ranges.get(middle);
      long position =
          range.dimension == Dimension.KEY_HASH
              ? entry.key().getOrderHash()
              : PullProtocol.getLatestTimestampMs(entry.state());
      if (Long.compareUnsigned(position, range.first) < 0) {
        high = middle;
      } else if (Long.compareUnsigned(position, range.last) > 0) {
        low = middle + 1;
      } else {
        return true;
      }
    }
    return false;
  }
}
