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
import java.util.function.ToLongFunction;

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

  /**
   * Discounts the missing versions of one kind by those of later buckets that the source lacks,
   * each of which may have replaced one of them.
   */
  private static final class Estimator {
    private final CountsByTime sourceCounts = new CountsByTime();
    private final CountsByTime localCounts = new CountsByTime();
    private final ToLongFunction<BucketDigest> counter;
    private long totalDeficit;

    Estimator(
        List<BucketDigest> sourceBuckets,
        List<BucketDigest> localBuckets,
        ToLongFunction<BucketDigest> counter) {
      this.counter = counter;
      sourceBuckets.forEach(it -> sourceCounts.appendBucket(it, counter.applyAsLong(it)));
      localBuckets.forEach(it -> localCounts.appendBucket(it, counter.applyAsLong(it)));
    }

    /** Takes the buckets in order, each with the source's count minus the local one. */
    long estimateMissingCount(BucketDigest bucket, long countDifference) {
      long deficit = Math.min(countDifference, counter.applyAsLong(bucket));
      if (deficit <= 0) {
        return 0;
      }
      totalDeficit += deficit;
      long surplus =
          localCounts.sumCountsFrom(bucket.endMs()) - sourceCounts.sumCountsFrom(bucket.endMs());
      return Math.round(deficit * Math.max(0, 1 - (double) Math.max(0, surplus) / totalDeficit));
    }
  }

  private final CountsByTime versionCounts = new CountsByTime();
  private final CountsByTime missingCounts = new CountsByTime();
  private final List<ScanRange> valueRanges;

  MissingVersions(List<BucketDigest> sourceBuckets, HashTree localTree) {
    sourceBuckets.forEach(bucket -> versionCounts.appendBucket(bucket, bucket.versionCount()));
    long fromMs = sourceBuckets.isEmpty() ? Long.MAX_VALUE : sourceBuckets.get(0).startMs();
    List<BucketDigest> localBuckets = localTree.listBuckets(fromMs, 0);
    var history = new Estimator(sourceBuckets, localBuckets, BucketDigest::historyCount);
    var others =
        new Estimator(
            sourceBuckets, localBuckets, bucket -> bucket.versionCount() - bucket.historyCount());
    List<BucketDifference> mostlyMissing = new ArrayList<>();
    for (BucketDifference difference : localTree.findDifferences(sourceBuckets)) {
      BucketDigest bucket = difference.remote();
      long missingCount =
          history.estimateMissingCount(bucket, difference.missingHistoryCount())
              + others.estimateMissingCount(
                  bucket, difference.missingVersionCount() - difference.missingHistoryCount());
      missingCounts.appendBucket(bucket, missingCount);
      if (missingCount > MIN_KEY_FRACTION * difference.countListedVersions()) {
        mostlyMissing.add(difference);
      }
    }
    valueRanges = ScanRange.listExactRanges(mostlyMissing);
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
