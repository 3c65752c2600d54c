package dev.weir.core.store.tree;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.Arrays;
import java.util.List;

/**
 * The terms of some keys of a {@link HashTree}, summed by its leaves and buckets. A tree only ever
 * widens the bucket of a term, so the sums stay valid while it holds those keys. One thread at a
 * time.
 */
public final class TermSum {
  final long[] leaves = new long[HashTree.LEAF_COUNT];
  final long[] bucketStartsMs;

  /** Two elements for each bucket: the sum without its history, and that of its history. */
  final long[] bucketHashes;

  final long[] versionCounts;

  TermSum(List<BucketDigest> buckets) {
    bucketStartsMs = buckets.stream().mapToLong(BucketDigest::startMs).toArray();
    bucketHashes = new long[2 * buckets.size()];
    versionCounts = new long[2 * buckets.size()];
  }

  /** The tree held {@code state} when it created this object. */
  public void addKey(Key key, KeyState state) {
    HashTree.KeyTerms terms = HashTree.computeTerms(key, state);
    leaves[terms.leafIndex()] += terms.leafTerm();
    for (int i = 0; i < terms.bucketTerms().length; i += 2) {
      int index = Arrays.binarySearch(bucketStartsMs, terms.bucketTerms()[i]);
      int sumIndex = 2 * (index >= 0 ? index : -index - 2) + (terms.isHistory() ? 1 : 0);
      bucketHashes[sumIndex] += terms.bucketTerms()[i + 1];
      versionCounts[sumIndex]++;
    }
  }
}
