package dev.weir.storage.maintenance;

import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.PurgeRule;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.Rows;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drops the tombstones, expired versions and vector entries that a watermark has passed, by a
 * sequential scan of one partition at a time. A scan starts when enough keys are due to pay for it,
 * so the cost per collected key does not grow with the index. Event loop only; one step at a time.
 */
public final class TombstoneCollector {
  /** What a scanned row costs the scheduler. */
  public static final int BYTES_PER_ROW = 96;

  /**
   * A scan starts when one key of the store in this many is due. The partitions take turns, so each
   * has about twice that fraction when its turn comes.
   */
  private static final int KEYS_PER_DUE_KEY = 16;

  /** Fewer due keys wait so long that scans for them average this rate. */
  private static final long SPARSE_ROWS_PER_MS = 20;

  /** Keeps a step's share of the event loop under a millisecond. */
  private static final int MIN_KEY_LIMIT = 512;

  /** A saturated event loop runs few steps, so a step's limit follows the writes between them. */
  private static final int MAX_KEY_LIMIT = 8192;

  /** A store much smaller than this never has a backlog worth a higher rate. */
  private static final long SMALL_KEY_COUNT = 1_000_000;

  /** Uncollected metadata is small, so it never justifies holding recovery back. */
  private static final double MAX_BACKLOG = 0.45;

  private static final int NO_PARTITION = -1;

  /**
   * The stored states with something to collect, among the rows through {@code lastKey}, or all.
   */
  private static final class Slice {
    final Map<Key, KeyState> states = new HashMap<>();
    final MetadataLimit metadata = new MetadataLimit();
    long rowCount;
    @Nullable Key lastKey;
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final Supplier<ExpiryTime> expiryTime;

  /** Each partition's watermark at the start of its last scan. */
  private final Int2LongMap scannedWatermarksMs = new Int2LongOpenHashMap();

  private int partitionIndex = NO_PARTITION;
  private KeyRange remaining = KeyRange.ALL;

  /** The key count at the start of the last step, less the keys that it removed. */
  private long lastKeyCount;

  public TombstoneCollector(
      StoreResources resources, KeyIndex index, Supplier<ExpiryTime> expiryTime) {
    this.expiryTime = expiryTime;
    this.resources = resources;
    this.index = index;
  }

  private long countDueKeys() {
    return index.summaries.values().stream().mapToLong(PartitionSummary::countDueKeys).sum();
  }

  /** Returns about the fraction of keys that are due while a scan runs, and 0 otherwise. */
  double getBacklog() {
    return partitionIndex == NO_PARTITION
        ? 0
        : Math.min(MAX_BACKLOG, (countDueKeys() + 1.0) / (index.getRowCount() + SMALL_KEY_COUNT));
  }

  /** Returns the partition with the highest fraction of due keys among those worth a scan. */
  private int selectPartition() {
    long dueKeyCount = countDueKeys();
    if (dueKeyCount == 0) {
      return NO_PARTITION;
    }
    boolean isDense = dueKeyCount * KEYS_PER_DUE_KEY >= resources.dueFraction * index.getRowCount();
    int selectedIndex = NO_PARTITION;
    double maxFraction = 0;
    for (int candidateIndex : index.listPartitionIndexes()) {
      PartitionSummary summary = index.summaries.get(candidateIndex);
      double fraction = (double) summary.countDueKeys() / Math.max(1, summary.getKeyCount());
      long lagMs =
          summary.getDueTimeMs()
              - Math.max(summary.getFirstDueTimeMs(), scannedWatermarksMs.get(candidateIndex));
      if (fraction > maxFraction
          && summary.getDueTimeMs() != scannedWatermarksMs.get(candidateIndex)
          && (isDense || lagMs >= index.getRowCount() / SPARSE_ROWS_PER_MS)) {

        maxFraction = fraction;
        selectedIndex = candidateIndex;
      }
    }
    return selectedIndex;
  }

  /** Advances the scan, or starts one; returns 0 if no partition is worth one. */
  public CompletableFuture<Long> runStep(long maxBytes) {
    return runStep(maxBytes, resources.backgroundReaders);
  }

  /** As {@link #runStep(long)}, with the index read on {@code readers}. */
  public CompletableFuture<Long> runStep(long maxBytes, IoExecutor readers) {
    if (partitionIndex == NO_PARTITION) {
      partitionIndex = selectPartition();
      if (partitionIndex == NO_PARTITION) {
        return CompletableFuture.completedFuture(0L);
      }
      remaining = KeyRange.ALL;
      lastKeyCount = index.getKeyCount();
      scannedWatermarksMs.put(partitionIndex, getSummary().getDueTimeMs());
    }
    int scannedIndex = partitionIndex;
    KeyRange range = remaining;
    long watermarkMs = getSummary().getDueTimeMs();
    long keyLimit =
        Math.min(MAX_KEY_LIMIT, Math.max(MIN_KEY_LIMIT, 2 * (index.getKeyCount() - lastKeyCount)));
    lastKeyCount = index.getKeyCount();
    long generation = index.cache.getDurableGeneration();
    return readers
        .call(() -> readSlice(scannedIndex, range, watermarkMs, maxBytes / BYTES_PER_ROW, keyLimit))
        .thenApply(
            slice -> {
              // A checkpoint may have moved keys past the read. The next step then reads again.
              if (index.cache.getDurableGeneration() == generation) {
                collectSlice(slice);
              }
              return (slice.rowCount + 1) * BYTES_PER_ROW;
            });
  }

  private PartitionSummary getSummary() {
    return index.getOrCreateSummary(partitionIndex);
  }

  /** Runs on a reader thread. */
  private Slice readSlice(
      int scannedIndex, KeyRange range, long watermarkMs, long maxRowCount, long keyLimit)
      throws IOException {
    var slice = new Slice();
    resources.database.scanStates(
        scannedIndex,
        range,
        row -> {
          slice.rowCount++;
          KeyState state = Rows.decodeState(row.value());
          if (state.getCollectionTimeMs() < watermarkMs) {
            slice.states.put(Rows.decodeStateKey(row.key()), state);
            slice.metadata.addState(state);
          }
          if (slice.rowCount >= maxRowCount
              || slice.states.size() >= keyLimit
              || slice.metadata.isReached()) {
            slice.lastKey = Rows.decodeStateKey(row.key());
          }
          return slice.lastKey == null;
        });
    return slice;
  }

  private void collectSlice(Slice slice) {
    Key cutKey =
        index.cache.copyDirtyStates(
            partitionIndex,
            remaining.endAt(slice.lastKey),
            PageLimit.ofKeyCount(Math.max(MIN_KEY_LIMIT, slice.states.size())),
            slice.states);
    // It may have been lowered during the read.
    long watermarkMs = getSummary().getCollectionWatermarkMs();
    long oldKeyCount = index.getKeyCount();
    slice.states.forEach(
        (key, state) -> collectKey(new PartitionKey(partitionIndex, key), state, watermarkMs));
    lastKeyCount -= oldKeyCount - index.getKeyCount();
    Key lastKey = cutKey == null ? slice.lastKey : cutKey;
    remaining = remaining.startAfter(lastKey);
    if (lastKey == null) {
      partitionIndex = NO_PARTITION;
    }
  }

  /** Not logged: no merge depends on a collection, so one that a crash undoes is only repeated. */
  private void collectKey(PartitionKey key, KeyState scannedState, long watermarkMs) {
    KeyState state = index.getCurrentState(key, scannedState);
    LongFunction<KeyState> collectAt =
        timeMs ->
            index.errors.collectState(
                key,
                state,
                expiryTime
                    .get()
                    .limitWatermark(
                        index.markFreedValues(state), timeMs, index::getStoredUptimeMs));
    index.pruneState(
        key,
        state,
        PurgeRule.collectOrPurge(collectAt, watermarkMs, getSummary().getPurgeTimeMs()));
  }
}
