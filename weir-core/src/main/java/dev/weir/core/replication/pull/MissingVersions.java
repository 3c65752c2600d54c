package dev.weir.core.replication.pull;

import dev.weir.core.store.RunSummary;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Estimates by write time how much of a source's copy this node lacks. Immutable. */
final class MissingVersions {
  /** From this fraction on, a run's blocks cost less than a second request for single keys. */
  private static final double MIN_RUN_FRACTION = 0.25;

  /** The same for keys outside runs, whose values the source loads and compresses one by one. */
  private static final double MIN_KEY_FRACTION = 0.5;

  /** Prefix sums over sorted buckets. */
  private static final class CountsByTime {
    private final NavigableMap<Long, Long> sumsByStartMs =
        new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    private final NavigableMap<Long, Long> sumsByEndMs = new TreeMap<>(sumsByStartMs);
    private long sum;

    void appendBucket(BucketDigest bucket, long count) {
      sum += count;
      sumsByStartMs.put(bucket.startMs(), sum);
      sumsByEndMs.put(bucket.endMs(), sum);
    }

    long sumCountsFrom(long startMs) {
      return sum - sumsByEndMs.floorEntry(startMs).getValue();
    }

    /** Sums the buckets that overlap the stamps of {@code run}. */
    long sumCounts(RunSummary run) {
      return sumsByStartMs.floorEntry(run.maxStampMs()).getValue()
          - sumsByEndMs.floorEntry(run.minStampMs()).getValue();
    }
  }

  private final CountsByTime versionCounts = new CountsByTime();
  private final CountsByTime missingCounts = new CountsByTime();
  private final List<ScanRange> valueRanges = new ArrayList<>();

  MissingVersions(List<BucketDigest> sourceBuckets, HashTree localTree) {
    sourceBuckets.forEach(bucket -> versionCounts.appendBucket(bucket, bucket.versionCount()));
    var localCounts = new CountsByTime();
    long fromMs = sourceBuckets.isEmpty() ? Long.MAX_VALUE : sourceBuckets.get(0).startMs();
    localTree
        .listBuckets(fromMs, 0)
        .forEach(bucket -> localCounts.appendBucket(bucket, bucket.versionCount()));
    for (BucketDifference difference : localTree.findDifferences(sourceBuckets)) {
      BucketDigest bucket = difference.remote();
      // Later versions that the source lacks may have replaced the missing ones.
      long surplusCount =
          localCounts.sumCountsFrom(bucket.endMs()) - versionCounts.sumCountsFrom(bucket.endMs());
      long missingCount =
          Math.max(
              0,
              Math.min(difference.missingVersionCount(), bucket.versionCount())
                  - Math.max(0, surplusCount));
      missingCounts.appendBucket(bucket, missingCount);
      if (missingCount > MIN_KEY_FRACTION * bucket.versionCount()) {
        addValueRange(bucket);
      }
    }
  }

  private void addValueRange(BucketDigest bucket) {
    long firstMs = bucket.startMs();
    long keyCount = bucket.versionCount();
    int lastIndex = valueRanges.size() - 1;
    if (lastIndex >= 0 && valueRanges.get(lastIndex).last() + 1 == firstMs) {
      ScanRange previous = valueRanges.remove(lastIndex);
      firstMs = previous.first();
      keyCount += previous.expectedKeyCount();
    }
    valueRanges.add(
        new ScanRange(ScanRange.Dimension.WRITE_TIME, firstMs, bucket.endMs() - 1, keyCount));
  }

  boolean lacksMuchOf(RunSummary run) {
    return missingCounts.sumCounts(run)
        > MIN_RUN_FRACTION * Math.max(run.entryCount(), versionCounts.sumCounts(run));
  }

  /** Returns the periods in which this node lacks most versions. */
  List<ScanRange> getValueRanges() {
    return valueRanges;
  }
}
