package dev.weir.core.store.tree;

/**
 * A remote bucket whose versions differ from the local ones in the same time range.
 *
 * @param hasEqualAdditions whether the same key states have entered the range on both nodes, so
 *     that only overwrites, which belong to other buckets, can explain the difference
 * @param missingVersionCount the peer's versions in the range minus this node's
 */
public record BucketDifference(
    BucketDigest remote, boolean hasEqualAdditions, long missingVersionCount) {}
