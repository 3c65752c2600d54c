package dev.weir.core.store.tree;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;

/**
 * A snapshot of the versions stamped from {@code startMs} (inclusive) to {@code endMs} (exclusive).
 * The width is a power of two that divides {@code startMs}, so two buckets are nested or disjoint.
 *
 * @param hash the sum of the terms of the versions held now
 * @param addedHash the sum of all terms that entered the bucket. An overwrite in flight changes
 *     {@code hash} of an old bucket on one replica first, but never this. A rebuild that corrects
 *     the tree resets it to {@code hash}, and so does a restart after the partition has dropped
 *     versions.
 * @param historyCount the part of {@code versionCount} that {@link HashTree#isHistory} accepts
 * @param historyHash the same part of {@code hash}
 * @param changeSequence the tree's change sequence when a term last entered the bucket
 */
public record BucketDigest(
    long startMs,
    long endMs,
    long versionCount,
    long hash,
    long addedHash,
    long historyCount,
    long historyHash,
    long changeSequence) {

  public static final Codec<BucketDigest> CODEC =
      Codec.of(
          (bucket, output) -> {
            Wire.writeVarLong(output, bucket.startMs);
            Wire.writeVarLong(output, bucket.endMs - bucket.startMs);
            Wire.writeVarLong(output, bucket.versionCount);
            output.writeLong(bucket.hash).writeLong(bucket.addedHash);
            Wire.writeVarLong(output, bucket.historyCount);
            output.writeLong(bucket.historyHash);
            Wire.writeVarLong(output, bucket.changeSequence);
          },
          input -> {
            long startMs = Wire.readVarLong(input);
            return new BucketDigest(
                startMs,
                startMs + Wire.readVarLong(input),
                Wire.readVarLong(input),
                input.readLong(),
                input.readLong(),
                Wire.readVarLong(input),
                input.readLong(),
                Wire.readVarLong(input));
          });

  /** Returns this range with the terms of {@code other} added. */
  BucketDigest add(BucketDigest other) {
    return new BucketDigest(
        startMs,
        endMs,
        versionCount + other.versionCount,
        hash + other.hash,
        addedHash + other.addedHash,
        historyCount + other.historyCount,
        historyHash + other.historyHash,
        Math.max(changeSequence, other.changeSequence));
  }

  BucketDigest resetAdditions() {
    return new BucketDigest(
        startMs, endMs, versionCount, hash, hash, historyCount, historyHash, changeSequence);
  }

  static BucketDigest ofEmptyRange(long startMs, long endMs) {
    return new BucketDigest(startMs, endMs, 0, 0, 0, 0, 0, 0);
  }
}
