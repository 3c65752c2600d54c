package dev.weir.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The write-time dimension of a {@link HashTree}: sorted, disjoint, non-empty buckets.
 *
 * <p>Memory is bounded whatever the age of the data. Above {@link #MAX_BUCKET_COUNT} buckets, all
 * but the newest {@link #FINE_BUCKET_COUNT} are merged to at most 1/{@link #AGE_PER_WIDTH} of their
 * age, which leaves under 32 buckets for each doubling of the age.
 */
final class TimeBuckets {
  private static final int MAX_BUCKET_COUNT = 1024;
  private static final int FINE_BUCKET_COUNT = 256;
  private static final int AGE_PER_WIDTH = 16;

  /** The mutable form of {@link BucketDigest}, because every write changes two buckets. */
  private static final class Bucket {
    final long startMs;
    final long endMs;
    long versionCount;
    long hash;
    long addedHash;
    long changeSequence;

    Bucket(BucketDigest digest) {
      startMs = digest.startMs();
      endMs = digest.endMs();
      versionCount = digest.versionCount();
      hash = digest.hash();
      addedHash = digest.addedHash();
      changeSequence = digest.changeSequence();
    }

    BucketDigest toDigest() {
      return new BucketDigest(startMs, endMs, versionCount, hash, addedHash, changeSequence);
    }
  }

  private final List<Bucket> buckets = new ArrayList<>();

  /** Parallel to {@link #buckets}, so that a search touches one array. */
  private final LongArrayList startTimesMs = new LongArrayList();

  private int mergeThreshold = MAX_BUCKET_COUNT;

  void addTerm(long timestampMs, long term, long changeSequence) {
    Bucket bucket = buckets.get(findOrInsertBucket(timestampMs));
    bucket.versionCount++;
    bucket.hash += term;
    bucket.addedHash += term;
    bucket.changeSequence = changeSequence;
    if (buckets.size() > mergeThreshold) {
      mergeOldBuckets();
    }
  }

  void removeTerm(long timestampMs, long term) {
    int index = findOrInsertBucket(timestampMs);
    Bucket bucket = buckets.get(index);
    bucket.hash -= term;
    if (--bucket.versionCount == 0) {
      buckets.remove(index);
      startTimesMs.removeLong(index);
    }
  }

  long touchNewestBucket() {
    int last = buckets.size() - 1;
    return last < 0 ? 0 : buckets.get(last).hash + startTimesMs.getLong(last);
  }

  /** Adds a bucket that starts after all others. */
  void appendBucket(BucketDigest digest) {
    buckets.add(new Bucket(digest));
    startTimesMs.add(digest.startMs());
  }

  List<BucketDigest> listBuckets(long fromMs, long afterChangeSequence) {
    List<BucketDigest> digests = new ArrayList<>();
    for (int i = findFirstEndingAfter(fromMs); i < buckets.size(); i++) {
      if (buckets.get(i).changeSequence > afterChangeSequence) {
        digests.add(buckets.get(i).toDigest());
      }
    }
    return digests;
  }

  long getOldestTimeMs() {
    return buckets.isEmpty() ? Long.MAX_VALUE : startTimesMs.getLong(0);
  }

  /** Two trees merge old buckets at different moments, so the wider of both ranges is compared. */
  List<BucketDifference> findDifferences(List<BucketDigest> remoteBuckets) {
    List<BucketDifference> differences = new ArrayList<>();
    int first = 0;
    while (first < remoteBuckets.size()) {
      BucketDigest remote = remoteBuckets.get(first);
      BucketDigest local = sumOverlappingBuckets(remote.startMs(), remote.endMs());
      int end = first + 1;
      while (end < remoteBuckets.size() && remoteBuckets.get(end).startMs() < local.endMs()) {
        remote = remote.add(remoteBuckets.get(end++));
      }
      if (remote.hash() != local.hash()) {
        for (BucketDigest bucket : remoteBuckets.subList(first, end)) {
          differences.add(
              new BucketDifference(
                  bucket,
                  remote.addedHash() == local.addedHash(),
                  remote.versionCount() - local.versionCount()));
        }
      }
      first = end;
    }
    return differences;
  }

  private BucketDigest sumOverlappingBuckets(long startMs, long endMs) {
    BucketDigest sum = BucketDigest.ofEmptyRange(startMs, endMs);
    for (int i = findFirstEndingAfter(startMs);
        i < buckets.size() && startTimesMs.getLong(i) < endMs;
        i++) {
      BucketDigest bucket = buckets.get(i).toDigest();
      sum = bucket.endMs() > endMs ? bucket : sum.add(bucket);
    }
    return sum;
  }

  private int findFirstEndingAfter(long timeMs) {
    int index = Arrays.binarySearch(startTimesMs.elements(), 0, startTimesMs.size(), timeMs);
    if (index >= 0) {
      return index;
    }
    int next = -index - 1;
    return next > 0 && buckets.get(next - 1).endMs > timeMs ? next - 1 : next;
  }

  private int findOrInsertBucket(long timestampMs) {
    long startMs = timestampMs & -HashTree.BUCKET_WIDTH_MS;
    int last = buckets.size() - 1;
    if (last >= 0 && startTimesMs.getLong(last) == startMs) {
      return last;
    }
    int index = findFirstEndingAfter(startMs);
    if (index > last || startTimesMs.getLong(index) > startMs) {
      var empty = BucketDigest.ofEmptyRange(startMs, startMs + HashTree.BUCKET_WIDTH_MS);
      buckets.add(index, new Bucket(empty));
      startTimesMs.add(index, startMs);
    }
    return index;
  }

  /** Age counts from the oldest fine bucket, so a few future-dated versions do not affect it. */
  private void mergeOldBuckets() {
    long referenceMs = startTimesMs.getLong(buckets.size() - FINE_BUCKET_COUNT);
    List<BucketDigest> merged = new ArrayList<>();
    for (Bucket bucket : buckets) {
      BucketDigest digest = bucket.toDigest();
      int last = merged.size() - 1;
      if (last >= 0 && merged.get(last).endMs() >= bucket.endMs) {
        merged.set(last, merged.get(last).add(digest));
        continue;
      }
      long ageMs = Math.max(0, referenceMs - bucket.startMs);
      long widthMs =
          Math.max(bucket.endMs - bucket.startMs, Long.highestOneBit(ageMs / AGE_PER_WIDTH));
      long startMs = bucket.startMs & -widthMs;
      digest = BucketDigest.ofEmptyRange(startMs, startMs + widthMs).add(digest);
      while (last >= 0 && merged.get(last).startMs() >= startMs) {
        digest = digest.add(merged.remove(last--));
      }
      merged.add(digest);
    }
    buckets.clear();
    startTimesMs.clear();
    merged.forEach(this::appendBucket);
    mergeThreshold = Math.max(MAX_BUCKET_COUNT, buckets.size() + FINE_BUCKET_COUNT);
  }
}
