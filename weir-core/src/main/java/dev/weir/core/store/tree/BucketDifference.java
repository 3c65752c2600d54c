package dev.weir.core.store.tree;

/**
 * A remote bucket whose versions differ from the local ones in the same time range.
 *
 * @param hasEqualAdditions whether the same key states have entered the range on both nodes, so
 *     that only overwrites, which belong to other buckets, can explain the difference
 * @param missingVersionCount the peer's versions in the range minus this node's
 * @param hasEqualHistory whether only versions that are no {@link HashTree#isHistory history}
 *     differ
 * @param missingHistoryCount the part of {@code missingVersionCount} that is history
 */
public record BucketDifference(
    BucketDigest remote,
    boolean hasEqualAdditions,
    long missingVersionCount,
    boolean hasEqualHistory,
    long missingHistoryCount) {
  /** Returns how many of the peer's versions a listing has, which omits history that is equal. */
  public long countListedVersions() {
    return Math.max(0, remote.versionCount() - (hasEqualHistory ? remote.historyCount() : 0));
  }
}
