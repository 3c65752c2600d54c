package dev.weir.core.store.tree;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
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

  // The fields of a BucketDigest, as offsets from a bucket's first element.
  private static final int START_MS = 0;
  private static final int END_MS = 1;
  private static final int VERSION_COUNT = 2;
  private static final int HASH = 3;
  private static final int ADDED_HASH = 4;
  private static final int HISTORY_COUNT = 5;
  private static final int HISTORY_HASH = 6;
  private static final int CHANGE_SEQUENCE = 7;
  private static final int FIELD_COUNT = 8;

  /** An overwrite changes a random bucket. With no object to follow, that is one cache miss. */
  private long[] fields = {};

  private int bucketCount;

  private int mergeThreshold = MAX_BUCKET_COUNT;

  void addTerm(long timestampMs, long term, boolean isHistory, long changeSequence) {
    int offset = findOrInsertBucket(timestampMs) * FIELD_COUNT;
    fields[offset + VERSION_COUNT]++;
    fields[offset + HASH] += term;
    fields[offset + ADDED_HASH] += term;
    fields[offset + HISTORY_COUNT] += isHistory ? 1 : 0;
    fields[offset + HISTORY_HASH] += isHistory ? term : 0;
    fields[offset + CHANGE_SEQUENCE] = changeSequence;
    if (bucketCount > mergeThreshold) {
      mergeOldBuckets();
    }
  }

  void removeTerms(long timestampMs, long termSum, long versionCount, boolean isHistory) {
    int offset = findOrInsertBucket(timestampMs) * FIELD_COUNT;
    fields[offset + HASH] -= termSum;
    fields[offset + VERSION_COUNT] -= versionCount;
    fields[offset + HISTORY_COUNT] -= isHistory ? versionCount : 0;
    fields[offset + HISTORY_HASH] -= isHistory ? termSum : 0;
    if (fields[offset + VERSION_COUNT] == 0) {
      bucketCount--;
      System.arraycopy(
          fields, offset + FIELD_COUNT, fields, offset, bucketCount * FIELD_COUNT - offset);
    }
  }

  long touchNewestBucket() {
    return bucketCount == 0 ? 0 : getField(bucketCount - 1, HASH);
  }

  /** Adds a bucket that starts after all others. */
  void appendBucket(BucketDigest digest) {
    insertBucket(bucketCount, digest);
  }

  private void insertBucket(int index, BucketDigest digest) {
    int offset = index * FIELD_COUNT;
    int usedLength = bucketCount++ * FIELD_COUNT;
    fields = LongArrays.grow(fields, usedLength + FIELD_COUNT);
    System.arraycopy(fields, offset, fields, offset + FIELD_COUNT, usedLength - offset);
    fields[offset + START_MS] = digest.startMs();
    fields[offset + END_MS] = digest.endMs();
    fields[offset + VERSION_COUNT] = digest.versionCount();
    fields[offset + HASH] = digest.hash();
    fields[offset + ADDED_HASH] = digest.addedHash();
    fields[offset + HISTORY_COUNT] = digest.historyCount();
    fields[offset + HISTORY_HASH] = digest.historyHash();
    fields[offset + CHANGE_SEQUENCE] = digest.changeSequence();
  }

  private long getField(int index, int fieldOffset) {
    return fields[index * FIELD_COUNT + fieldOffset];
  }

  private BucketDigest getDigest(int index) {
    return new BucketDigest(
        getField(index, START_MS),
        getField(index, END_MS),
        getField(index, VERSION_COUNT),
        getField(index, HASH),
        getField(index, ADDED_HASH),
        getField(index, HISTORY_COUNT),
        getField(index, HISTORY_HASH),
        getField(index, CHANGE_SEQUENCE));
  }

  List<BucketDigest> listBuckets(long fromMs, long afterChangeSequence) {
    List<BucketDigest> digests = new ArrayList<>();
    for (int i = findFirstEndingAfter(fromMs); i < bucketCount; i++) {
      if (getField(i, CHANGE_SEQUENCE) > afterChangeSequence) {
        digests.add(getDigest(i));
      }
    }
    return digests;
  }

  /**
   * Returns whether a bucket within the inclusive range has gained a term after the given change.
   */
  boolean hasChange(long minStampMs, long maxStampMs, long afterChangeSequence) {
    for (int i = findFirstEndingAfter(minStampMs);
        i < bucketCount && getField(i, START_MS) <= maxStampMs;
        i++) {
      if (getField(i, CHANGE_SEQUENCE) > afterChangeSequence) {
        return true;
      }
    }
    return false;
  }

  long getOldestTimeMs() {
    return bucketCount == 0 ? Long.MAX_VALUE : getField(0, START_MS);
  }

  long getEndTimeMs() {
    return bucketCount == 0 ? 0 : getField(bucketCount - 1, END_MS);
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
                  remote.versionCount() - local.versionCount(),
                  remote.historyHash() == local.historyHash(),
                  remote.historyCount() - local.historyCount()));
        }
      }
      first = end;
    }
    return differences;
  }

  private BucketDigest sumOverlappingBuckets(long startMs, long endMs) {
    BucketDigest sum = BucketDigest.ofEmptyRange(startMs, endMs);
    for (int i = findFirstEndingAfter(startMs);
        i < bucketCount && getField(i, START_MS) < endMs;
        i++) {
      BucketDigest bucket = getDigest(i);
      sum = bucket.endMs() > endMs ? bucket : sum.add(bucket);
    }
    return sum;
  }

  private int findFirstEndingAfter(long timeMs) {
    int low = 0;
    for (int high = bucketCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (getField(middle, END_MS) > timeMs) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private int findOrInsertBucket(long timestampMs) {
    long startMs = timestampMs & -HashTree.BUCKET_WIDTH_MS;
    int last = bucketCount - 1;
    if (last >= 0) {
      // Under steady writes the recent buckets have no gaps.
      long guess = last - (getField(last, START_MS) - startMs) / HashTree.BUCKET_WIDTH_MS;
      if (guess >= 0 && guess <= last && getField((int) guess, START_MS) == startMs) {
        return (int) guess;
      }
    }
    int index = findFirstEndingAfter(startMs);
    if (index > last || getField(index, START_MS) > startMs) {
      insertBucket(index, BucketDigest.ofEmptyRange(startMs, startMs + HashTree.BUCKET_WIDTH_MS));
    }
    return index;
  }

  /** Age counts from the oldest fine bucket, so a few future-dated versions do not affect it. */
  private void mergeOldBuckets() {
    long referenceMs = getField(bucketCount - FINE_BUCKET_COUNT, START_MS);
    List<BucketDigest> merged = new ArrayList<>();
    for (int index = 0; index < bucketCount; index++) {
      BucketDigest digest = getDigest(index);
      int last = merged.size() - 1;
      if (last >= 0 && merged.get(last).endMs() >= digest.endMs()) {
        merged.set(last, merged.get(last).add(digest));
        continue;
      }
      long ageMs = Math.max(0, referenceMs - digest.startMs());
      long widthMs =
          Math.max(digest.endMs() - digest.startMs(), Long.highestOneBit(ageMs / AGE_PER_WIDTH));
      long startMs = digest.startMs() & -widthMs;
      digest = BucketDigest.ofEmptyRange(startMs, startMs + widthMs).add(digest);
      while (last >= 0 && merged.get(last).startMs() >= startMs) {
        digest = digest.add(merged.remove(last--));
      }
      merged.add(digest);
    }
    bucketCount = 0;
    merged.forEach(this::appendBucket);
    mergeThreshold = Math.max(MAX_BUCKET_COUNT, bucketCount + FINE_BUCKET_COUNT);
  }
}
