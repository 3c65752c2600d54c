package dev.weir.core.store.tree;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Additive digests of one partition in two dimensions: leaves by key hash, and buckets by write
 * time. Every version contributes one 64-bit term to one leaf and one bucket.
 *
 * <p>A term covers the key's whole state. A replica that holds the same version with an extra
 * sibling, or without the knowledge that a sibling was replaced, therefore differs in that
 * version's bucket.
 *
 * <p>A bucket also sums its {@link #isHistory history} apart. Overwrites keep the other versions of
 * an old bucket from comparing equal, and would otherwise make each sync list its history too.
 *
 * <p>Thread ownership: one thread, which the store chooses.
 */
public final class HashTree {
  public static final int LEAF_BITS = 10;
  public static final int LEAF_COUNT = 1 << LEAF_BITS;

  /** The width of a recent bucket. Old buckets are wider. */
  public static final long BUCKET_WIDTH_MS = 1024;

  /** The checkpoint format. It keeps the digests, and none of the per-process change tracking. */
  public static final Codec<HashTree> CODEC = Codec.of(HashTree::writeTo, HashTree::readFrom);

  private static final int FORMAT_VERSION = 3;

  /** The first format with {@link BucketDigest#addedHash}. */
  private static final int ADDITIONS_FORMAT_VERSION = 2;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /**
   * What one key adds to a tree.
   *
   * @param bucketTerms the timestamp and the term of each version, in turn
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record KeyTerms(int leafIndex, long leafTerm, long[] bucketTerms, boolean isHistory) {}

  private final long[] leaves = new long[LEAF_COUNT];
  private final TimeBuckets buckets = new TimeBuckets();
  private final OverwriteLog overwriteLog = new OverwriteLog();
  private long changeSequence = 1;

  /** The last change that left a key without a version, which no bucket records. */
  private long markerChangeSequence = 1;

  /**
   * Replaces a key's terms. Use {@link KeyState#EMPTY} for an absent key. Only metadata is read.
   *
   * @param oldState the {@code newState} of the key's previous update
   */
  public void updateKey(Key key, KeyState oldState, KeyState newState) {
    if (oldState.equals(newState)) {
      return;
    }
    int leafIndex = getLeafIndex(key);
    List<Version> newVersions = newState.versions();
    List<Version> oldVersions = oldState.versions();
    if (!newState.isEmpty()) {
      changeSequence++;
      markerChangeSequence = newVersions.isEmpty() ? changeSequence : markerChangeSequence;
    }
    // Additions come first, so that an overwrite within a bucket does not delete the bucket.
    long stateHash = computeStateHash(key, newState);
    for (int i = 0; i < newVersions.size(); i++) {
      long term = computeTerm(key, newVersions.get(i), stateHash);
      leaves[leafIndex] += term;
      buckets.addTerm(newVersions.get(i).timestampMs(), term, isHistory(newState), changeSequence);
    }
    stateHash = computeStateHash(key, oldState);
    for (int i = 0; i < oldVersions.size(); i++) {
      long term = computeTerm(key, oldVersions.get(i), stateHash);
      leaves[leafIndex] -= term;
      buckets.removeTerms(oldVersions.get(i).timestampMs(), term, 1, isHistory(oldState));
    }
    leaves[leafIndex] += computeMarkerTerm(key, newState) - computeMarkerTerm(key, oldState);
    if (!oldVersions.isEmpty() && !newVersions.isEmpty()) {
      overwriteLog.recordOverwrite(key);
    }
  }

  /** Returns whether {@code state} is one version with a TTL. Its term determines the result. */
  public static boolean isHistory(KeyState state) {
    return state.versions().size() == 1
        && state.versions().get(0).expiresAtMs() != Version.NEVER_EXPIRES;
  }

  /** Does the hashing of an update from the empty state. Any thread. */
  public static KeyTerms computeTerms(Key key, KeyState state) {
    long stateHash = computeStateHash(key, state);
    long leafTerm = computeMarkerTerm(key, state);
    long[] bucketTerms = new long[2 * state.versions().size()];
    for (int i = 0; i < bucketTerms.length; i += 2) {
      Version version = state.versions().get(i / 2);
      bucketTerms[i] = version.timestampMs();
      bucketTerms[i + 1] = computeTerm(key, version, stateHash);
      leafTerm += bucketTerms[i + 1];
    }
    return new KeyTerms(getLeafIndex(key), leafTerm, bucketTerms, isHistory(state));
  }

  /** Adds a key that the tree lacks. */
  public void addTerms(KeyTerms terms) {
    changeSequence++;
    markerChangeSequence = terms.bucketTerms().length == 0 ? changeSequence : markerChangeSequence;
    leaves[terms.leafIndex()] += terms.leafTerm();
    for (int i = 0; i < terms.bucketTerms().length; i += 2) {
      buckets.addTerm(
          terms.bucketTerms()[i], terms.bucketTerms()[i + 1], terms.isHistory(), changeSequence);
    }
  }

  public TermSum createTermSum() {
    return new TermSum(listBuckets(Long.MIN_VALUE, 0));
  }

  /** Removes the keys of {@code sum}, which this tree has created. */
  public void removeTerms(TermSum sum) {
    Arrays.setAll(leaves, index -> leaves[index] - sum.leaves[index]);
    for (int i = 0; i < sum.bucketHashes.length; i++) {
      if (sum.versionCounts[i] > 0) {
        buckets.removeTerms(
            sum.bucketStartsMs[i / 2],
            sum.bucketHashes[i],
            sum.versionCounts[i],
            /* isHistory= */ i % 2 == 1);
      }
    }
  }

  /** Reads the memory that an update of {@code key} will change. The result has no meaning. */
  public long touchTerms(Key key) {
    return leaves[getLeafIndex(key)] + buckets.touchNewestBucket();
  }

  private static int getLeafIndex(Key key) {
    return (int) (key.getOrderHash() >>> (Long.SIZE - LEAF_BITS));
  }

  public HashTree copy() {
    return copyTree(UnaryOperator.identity());
  }

  /** Returns a copy into whose buckets only their present terms have ever entered. */
  public HashTree copyWithoutHistory() {
    return copyTree(BucketDigest::resetAdditions);
  }

  private HashTree copyTree(UnaryOperator<BucketDigest> mapper) {
    var copy = new HashTree();
    System.arraycopy(leaves, 0, copy.leaves, 0, LEAF_COUNT);
    listBuckets(0, 0).stream().map(mapper).forEach(copy.buckets::appendBucket);
    copy.changeSequence = changeSequence;
    copy.markerChangeSequence = markerChangeSequence;
    return copy;
  }

  public byte[] encode() {
    return CODEC.toBytes(this);
  }

  public static HashTree decode(byte[] bytes) {
    return CODEC.fromBytes(bytes);
  }

  /** Returns the leaves. Leaf i covers the order hashes whose top {@link #LEAF_BITS} bits are i. */
  public long[] copyLeaves() {
    return leaves.clone();
  }

  /** Returns the sum of all terms that are in no bucket from {@code timeMs} on. */
  public long computeDigestBefore(long timeMs) {
    return Arrays.stream(leaves).sum()
        - listBuckets(timeMs, 0).stream()
            .filter(bucket -> bucket.startMs() >= timeMs)
            .mapToLong(BucketDigest::hash)
            .sum();
  }

  /** Returns a lower bound of all timestamps, or {@link Long#MAX_VALUE} for an empty tree. */
  public long getOldestTimeMs() {
    return buckets.getOldestTimeMs();
  }

  /** Returns an exclusive upper bound of all timestamps, or 0 for an empty tree. */
  public long getEndTimeMs() {
    return buckets.getEndTimeMs();
  }

  /** Returns a counter of this object's updates, without the removals of keys. It is at least 1. */
  public long getChangeSequence() {
    return changeSequence;
  }

  /**
   * Returns true only if no key with a version from {@code minStampMs} to {@code maxStampMs},
   * inclusive, has changed after {@code sequence}.
   */
  public boolean isUnchangedSince(long sequence, long minStampMs, long maxStampMs) {
    return !buckets.hasChange(minStampMs, maxStampMs, sequence);
  }

  /** Returns true only if a key whose current state is {@code state} had it at {@code sequence}. */
  public boolean isUnchangedSince(long sequence, KeyState state) {
    if (state.versions().isEmpty()) {
      return markerChangeSequence <= sequence;
    }
    long stampMs = state.versions().get(0).timestampMs(); // A change adds all terms again.
    return isUnchangedSince(sequence, stampMs, stampMs);
  }

  /** Returns false only if no term of {@link #computeDigestBefore} came after {@code sequence}. */
  public boolean hasChangeBefore(long timeMs, long sequence) {
    return (timeMs > 0 && buckets.hasChange(0, timeMs - 1, sequence))
        || (markerChangeSequence > sequence && computeDigestBefore(0) != 0);
  }

  /** Lists the buckets that end after {@code fromMs} and gained a term after the given change. */
  public List<BucketDigest> listBuckets(long fromMs, long afterChangeSequence) {
    return buckets.listBuckets(fromMs, afterChangeSequence);
  }

  /** Returns those of the sorted {@code remoteBuckets} that differ from this tree. */
  public List<BucketDifference> findDifferences(List<BucketDigest> remoteBuckets) {
    return buckets.findDifferences(remoteBuckets);
  }

  /** Returns whether both trees hold the same terms now, whatever their histories. */
  public boolean hasEqualTerms(HashTree other) {
    return Arrays.equals(leaves, other.leaves)
        && findDifferences(other.listBuckets(0, 0)).isEmpty()
        && other.findDifferences(listBuckets(0, 0)).isEmpty();
  }

  public OverwriteLog getOverwriteLog() {
    return overwriteLog;
  }

  /** A single version is left out, because its term covers it. */
  private static long computeStateHash(Key key, KeyState state) {
    List<Version> versions = state.versions();
    long hash = state.vector().getHash();
    if (versions.size() > 1) {
      for (Version version : versions) {
        hash += version.getHash(key);
      }
    }
    return hash;
  }

  /**
   * A merge can leave a key with markers and no version. Such a key has a term in its leaf only.
   */
  private static long computeMarkerTerm(Key key, KeyState state) {
    return state.versions().isEmpty() && !state.isEmpty()
        ? HASHER.hashLongLongToLong(key.getHash(), state.vector().getHash())
        : 0;
  }

  private static long computeTerm(Key key, Version version, long stateHash) {
    return HASHER.hashLongLongToLong(version.getHash(key), stateHash);
  }

  private void writeTo(ByteBuf output) {
    output.writeByte(FORMAT_VERSION);
    Arrays.stream(leaves).forEach(output::writeLong);
    List<BucketDigest> digests = listBuckets(0, 0);
    Wire.writeVarLong(output, digests.size());
    for (BucketDigest bucket : digests) {
      Wire.writeVarLong(output, bucket.startMs());
      Wire.writeVarLong(output, bucket.endMs() - bucket.startMs());
      Wire.writeVarLong(output, bucket.versionCount());
      output.writeLong(bucket.hash()).writeLong(bucket.addedHash());
      Wire.writeVarLong(output, bucket.historyCount());
      output.writeLong(bucket.historyHash());
    }
  }

  private static HashTree readFrom(ByteBuf input) {
    int formatVersion = input.readUnsignedByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IllegalArgumentException("unknown hash tree formatVersion=" + formatVersion);
    }
    var tree = new HashTree();
    Arrays.setAll(tree.leaves, index -> input.readLong());
    for (int remaining = Wire.readCount(input); remaining > 0; remaining--) {
      long startMs = Wire.readVarLong(input);
      long endMs = startMs + Wire.readVarLong(input);
      long versionCount = Wire.readVarLong(input);
      long hash = input.readLong();
      long addedHash = formatVersion >= ADDITIONS_FORMAT_VERSION ? input.readLong() : hash;
      // All terms of an older tree count as history. Other terms among them only prevent a match.
      long historyCount = formatVersion == FORMAT_VERSION ? Wire.readVarLong(input) : versionCount;
      long historyHash = formatVersion == FORMAT_VERSION ? input.readLong() : hash;
      tree.buckets.appendBucket(
          new BucketDigest(
              startMs,
              endMs,
              versionCount,
              hash,
              addedHash,
              historyCount,
              historyHash,
              tree.changeSequence));
    }
    return tree;
  }
}
