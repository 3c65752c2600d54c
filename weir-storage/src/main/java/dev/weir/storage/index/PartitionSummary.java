package dev.weir.storage.index;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * What is derived from a partition's keys: the hash tree, the key count, the due counts and the
 * number of versions in each write-time bucket. A checkpoint stores it together with the keys.
 * Event loop only.
 */
public final class PartitionSummary {
  /** About 10 minutes, by when the rows of a key set that is overwritten have emptied for free. */
  private static final int MIN_REWRITE_AGE_BUCKETS = 37;

  /** Write-time rows are rewritten when they may list this many keys for each live one. */
  private static final int MAX_LISTINGS_PER_VERSION = 4;

  /** Bounds the index lookups that one checkpoint spends on rewriting a partition's rows. */
  private static final int MAX_REWRITE_BUCKET_COUNT = 8;

  private static final class Bucket {
    long liveCount;

    /** Versions added since the bucket's rows were last rewritten. */
    long addedCount;
  }

  /**
   * The changes to one partition in a checkpoint.
   *
   * @param firstListedBucket older versions get no write-time rows
   * @param deletedBuckets buckets whose write-time rows are obsolete
   * @param rewrittenBuckets buckets whose write-time rows are mostly stale
   */
  public record Snapshot(
      int partitionIndex,
      long keyCount,
      long watermarkMs,
      long firstListedBucket,
      HashTree tree,
      LongList bucketFields,
      LongList deletedBuckets,
      LongList rewrittenBuckets,
      DueCounts dueCounts,
      boolean isTreeStale) {

    void encode(ByteBuf output) {
      Wire.writeVarLong(output, keyCount);
      Wire.writeVarLong(output, watermarkMs);
      Wire.writeVarLong(output, firstListedBucket);
      Wire.writeVarLong(output, bucketFields.size() / 3);
      bucketFields.forEach(field -> Wire.writeVarLong(output, field));
      dueCounts.encode(output);
      HashTree.CODEC.encode(tree, output);
      output.writeBoolean(isTreeStale);
    }
  }

  private final Long2ObjectMap<Bucket> buckets = new Long2ObjectOpenHashMap<>();
  private DueCounts dueCounts = new DueCounts();
  private HashTree tree = new HashTree();
  private long keyCount;
  private long watermarkMs;
  private long durableWatermarkMs;
  private long purgeTimeMs;
  private long firstListedBucket;
  private long checkpointedEndMs;
  private boolean hasDroppedVersions;
  private boolean isTreeStale;
  private boolean isDirty;

  static PartitionSummary decode(ByteBuf input) {
    var summary = new PartitionSummary();
    summary.keyCount = Wire.readVarLong(input);
    summary.watermarkMs = Wire.readVarLong(input);
    summary.durableWatermarkMs = summary.watermarkMs;
    summary.firstListedBucket = Wire.readVarLong(input);
    for (int remaining = Wire.readCount(input); remaining > 0; remaining--) {
      var bucket = new Bucket();
      summary.buckets.put(Wire.readVarLong(input), bucket);
      bucket.liveCount = Wire.readVarLong(input);
      bucket.addedCount = Wire.readVarLong(input);
    }
    summary.dueCounts = DueCounts.decode(input);
    summary.tree = HashTree.CODEC.decode(input);
    summary.isTreeStale = input.isReadable() && input.readBoolean(); // Format 3 lacks it.
    summary.checkpointedEndMs = summary.tree.getEndTimeMs();
    return summary;
  }

  /** Encodes the summary for a checkpoint that changes no write-time row. */
  void encode(ByteBuf output) {
    createSnapshot(0, LongList.of(), LongList.of()).encode(output);
  }

  /** Forgets all keys, so that they can be added again. What describes write-time rows stays. */
  void clearKeys() {
    tree = new HashTree();
    dueCounts = new DueCounts();
    keyCount = 0;
    for (Bucket bucket : buckets.values()) {
      bucket.addedCount -= bucket.liveCount;
      bucket.liveCount = 0;
    }
  }

  /** Accounts for a key's change of state, and returns whether it gained a version. */
  public boolean updateKey(Key key, KeyState oldState, KeyState newState) {
    dueCounts.updateKey(oldState, newState);
    return updateVersions(key, oldState, newState);
  }

  /** Accounts for the new keys of a run, which have one version each and are collected with it. */
  public void addRunKeys(List<HashTree.KeyTerms> keys) {
    isDirty = true;
    keyCount += keys.size();
    for (HashTree.KeyTerms terms : keys) {
      tree.addTerms(terms);
      long number = Rows.getBucket(terms.bucketTerms()[0]);
      if (number >= firstListedBucket) {
        Bucket bucket = buckets.computeIfAbsent(number, unused -> new Bucket());
        bucket.liveCount++;
        bucket.addedCount++;
      }
    }
  }

  private boolean updateVersions(Key key, KeyState oldState, KeyState newState) {
    isDirty = true;
    tree.updateKey(key, oldState, newState);
    keyCount += (newState.isEmpty() ? 0 : 1) - (oldState.isEmpty() ? 0 : 1);
    for (int i = 0; i < oldState.versions().size(); i++) {
      Version version = oldState.versions().get(i);
      Bucket bucket = buckets.get(Rows.getBucket(version.timestampMs()));
      if (bucket != null && !version.equals(newState.findVersion(version.dot()))) {
        bucket.liveCount--;
      }
    }
    boolean hasNewVersion = false;
    for (int i = 0; i < newState.versions().size(); i++) {
      Version version = newState.versions().get(i);
      long number = Rows.getBucket(version.timestampMs());
      if (number >= firstListedBucket && !version.equals(oldState.findVersion(version.dot()))) {
        Bucket bucket = buckets.computeIfAbsent(number, unused -> new Bucket());
        bucket.liveCount++;
        bucket.addedCount++;
        hasNewVersion = true;
      }
    }
    return hasNewVersion;
  }

  /** Records that versions were removed, although nothing had replaced or collected them. */
  public void recordDroppedVersions() {
    hasDroppedVersions = true;
  }

  /** Returns a time from which every version is dirty, and so in no write-time row. */
  public long getCheckpointedEndMs() {
    return checkpointedEndMs;
  }

  public HashTree getTree() {
    return tree;
  }

  public void replaceTree(HashTree rebuiltTree) {
    tree = tree.hasEqualTerms(rebuiltTree) ? tree : rebuiltTree;
    isTreeStale = false;
    checkpointedEndMs = Math.max(checkpointedEndMs, tree.getEndTimeMs());
    isDirty = true;
  }

  /** Records that the tree has the terms of lost keys, which only a rebuild can remove. */
  public void markTreeStale() {
    isTreeStale = true;
    isDirty = true;
  }

  public boolean isTreeStale() {
    return isTreeStale;
  }

  /** Accounts for keys of runs that no longer exist. */
  public void subtractKeys(long removedCount) {
    keyCount -= removedCount;
    isDirty = true;
  }

  /** Accounts for keys that have moved to runs. */
  void subtractDueCounts(DueCounts counts) {
    dueCounts.subtractCounts(counts);
  }

  /** Accounts for a key that leaves its run with {@code state}. */
  public void addDueKey(KeyState state) {
    dueCounts.updateKey(KeyState.EMPTY, state);
  }

  public long getKeyCount() {
    return keyCount;
  }

  public long getWatermarkMs() {
    return watermarkMs;
  }

  public void setWatermarkMs(long newWatermarkMs) {
    isDirty |= watermarkMs != newWatermarkMs;
    watermarkMs = newWatermarkMs;
  }

  public void setDurableWatermarkMs(long newWatermarkMs) {
    durableWatermarkMs = newWatermarkMs;
  }

  /** Returns the watermark below which dead versions may be dropped. */
  public long getCollectionWatermarkMs() {
    return Math.min(watermarkMs, durableWatermarkMs);
  }

  public long getPurgeTimeMs() {
    return purgeTimeMs;
  }

  public void setPurgeTimeMs(long timeMs) {
    purgeTimeMs = timeMs;
  }

  /** Returns the time below which a key may have something to collect or to purge. */
  public long getDueTimeMs() {
    return Math.max(getCollectionWatermarkMs(), purgeTimeMs);
  }

  /** Spares older versions their write-time rows, which a watermark of {@code timeMs} deletes. */
  public void stopListingBefore(long timeMs) {
    firstListedBucket = Math.max(firstListedBucket, Rows.getBucket(timeMs));
  }

  /** Returns whether every version from {@code fromMs} on is in a write-time row, or dirty. */
  public boolean isListedFrom(long fromMs) {
    return Rows.getBucket(fromMs) >= firstListedBucket;
  }

  /** Returns the first {@code limit} buckets of an inclusive range that hold a version. */
  public long[] listLiveBuckets(long firstBucket, long lastBucket, int limit) {
    return buckets
        .keySet()
        .longStream()
        .filter(number -> number >= firstBucket && number <= lastBucket)
        .filter(number -> buckets.get(number).liveCount > 0)
        .sorted()
        .limit(limit)
        .toArray();
  }

  /** Counts the keys that the collection watermark has passed, but for the most recent few. */
  public long countDueKeys() {
    return dueCounts.countDueKeys(getDueTimeMs());
  }

  public long getFirstDueTimeMs() {
    return dueCounts.getFirstDueTimeMs();
  }

  public boolean isDirty() {
    return isDirty;
  }

  /** Returns the changes since the last call, and forgets the buckets that it deletes. */
  public Snapshot takeSnapshot(int partitionIndex, long nowMs) {
    firstListedBucket =
        keyCount == 0 ? 0 : Math.max(firstListedBucket, Rows.getBucket(getCollectionWatermarkMs()));
    var deleted = new LongArrayList();
    var rewritten = new LongArrayList();
    for (long number : buckets.keySet().toLongArray()) {
      Bucket bucket = buckets.get(number);
      // The removal of a run does not lower liveCount.
      if (bucket.liveCount == 0 || keyCount == 0 || number < firstListedBucket) {
        buckets.remove(number);
        deleted.add(number);
        continue;
      }
      if (bucket.addedCount > MAX_LISTINGS_PER_VERSION * bucket.liveCount
          && Rows.getBucket(nowMs) - number >= MIN_REWRITE_AGE_BUCKETS
          && rewritten.size() < MAX_REWRITE_BUCKET_COUNT) {
        bucket.addedCount = bucket.liveCount;
        rewritten.add(number);
      }
    }
    checkpointedEndMs = Math.max(checkpointedEndMs, tree.getEndTimeMs());
    isDirty = false;
    return createSnapshot(partitionIndex, deleted, rewritten);
  }

  private Snapshot createSnapshot(int partitionIndex, LongList deleted, LongList rewritten) {
    var fields = new LongArrayList();
    buckets.forEach(
        (number, bucket) ->
            fields.addAll(LongList.of(number, bucket.liveCount, bucket.addedCount)));
    return new Snapshot(
        partitionIndex,
        keyCount,
        watermarkMs,
        firstListedBucket,
        hasDroppedVersions ? tree.copyWithoutHistory() : tree.copy(),
        fields,
        deleted,
        rewritten,
        dueCounts.copy(),
        isTreeStale);
  }
}
