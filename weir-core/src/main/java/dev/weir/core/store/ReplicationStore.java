package dev.weir.core.store;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.StateParts;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Store} that compares, lists and copies the keys of a partition. */
public interface ReplicationStore extends DataStore {
  /** {@link #scanByTime} reads all keys of each period of this width that its range touches. */
  long TIME_INDEX_WIDTH_MS = 16_384;

  /** The most deltas for one {@link #applyRepairs}, which is about 1 ms of work. */
  int REPAIR_PAGE_KEY_COUNT = 256;

  /**
   * As {@link #apply} with {@link Origin#REPAIR}, for a page of one or more deltas. After {@link
   * ApplyResult#FAILED}, any of them may be stored.
   */
  default void applyRepairs(
      int partitionIndex, List<KeyEntry> deltas, Origin origin, Consumer<ApplyResult> callback) {
    List<ApplyResult> results = new ArrayList<>();
    for (KeyEntry delta : deltas) {
      apply(
          partitionIndex,
          delta.key(),
          delta.state(),
          origin,
          result -> {
            results.add(result);
            if (results.size() == deltas.size()) {
              boolean isDurable = results.stream().allMatch(ApplyResult.DURABLE::equals);
              callback.accept(isDurable ? ApplyResult.DURABLE : ApplyResult.FAILED);
            }
          });
    }
  }

  /**
   * Loads values without delaying client reads, for {@code keys} up to the {@link MetadataLimit}.
   *
   * @param selector gets the current states of {@code keys}, as {@link #read} finds them but
   *     without values, and returns a prefix of them, whole or in part, for the result. It may run
   *     again.
   */
  CompletableFuture<List<KeyState>> readStates(
      int partitionIndex, List<Key> keys, UnaryOperator<List<KeyState>> selector);

  /**
   * As {@link #readStates}, for entries that a scan of this store has listed. It may use the listed
   * states, which need no lookup.
   */
  default CompletableFuture<List<KeyState>> loadValues(
      int partitionIndex, List<KeyEntry> entries, UnaryOperator<List<KeyState>> selector) {
    return readStates(partitionIndex, entries.stream().map(KeyEntry::key).toList(), selector);
  }

  /** Answers {@code request} with at most {@link ValueBudget#MAX_PART_BYTES} of values. */
  default CompletableFuture<KeyState> readPart(int partitionIndex, PartRequest request) {
    KeyState[] source = {KeyState.EMPTY};
    return readStates(
            partitionIndex,
            List.of(request.key()),
            states -> {
              source[0] = states.get(0).toMetadata();
              return List.of(request.selectValues(states.get(0), ValueBudget.MAX_PART_BYTES));
            })
        .thenApply(loaded -> StateParts.attachValues(source[0], loaded.get(0)::findVersion));
  }

  /** As {@link #readStates}, without loading the values. */
  CompletableFuture<List<KeyState>> readMetadata(int partitionIndex, List<Key> keys);

  /**
   * Passes the metadata of all {@code keys} to {@code visitor}, in order and with their indexes.
   */
  default CompletableFuture<Void> visitMetadata(
      EventLoop loop, int partitionIndex, List<Key> keys, ObjIntConsumer<KeyState> visitor) {
    int[] next = {0};
    return Futures.repeatUntilDone(
        loop,
        () ->
            readMetadata(
                    partitionIndex,
                    keys.subList(next[0], Math.min(keys.size(), next[0] + REPAIR_PAGE_KEY_COUNT)))
                .thenApply(
                    states -> {
                      states.forEach(state -> visitor.accept(state, next[0]++));
                      return next[0] == keys.size();
                    }));
  }

  /**
   * Announces that repair will bring the partition to about {@code keyCount} keys, and its
   * watermark to {@code watermarkMs}. It changes the cost of operations, and none of their results.
   */
  default void prepareFill(int partitionIndex, long keyCount, long watermarkMs) {}

  /**
   * Lists, in {@link Key} order, up to {@code limit} keys whose unsigned order hash is from {@code
   * firstHash} to {@code lastHash}, inclusive. (0, -1) is the whole partition. A cursor is the
   * bytes of the key after which the scan continues.
   */
  default CompletableFuture<ScanPage> scanByHash(
      int partitionIndex, long firstHash, long lastHash, byte @Nullable [] cursor, int limit) {
    return scanByHash(partitionIndex, firstHash, lastHash, cursor, limit, Set.of())
        .thenApply(ScanPage::requireComplete);
  }

  /**
   * May omit the live entries of {@code skippedRunIds}, and others with a {@link
   * ScanPage#readError}.
   */
  CompletableFuture<ScanPage> scanByHash(
      int partitionIndex,
      long firstHash,
      long lastHash,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds);

  /**
   * Lists about {@code limit} keys that have a version stamped from {@code fromMs} (inclusive) to
   * {@code toMs} (exclusive), at a cost that follows the writes in that range. A key that has such
   * a version throughout the scan appears at least once, unless the version is below the watermark.
   */
  default CompletableFuture<ScanPage> scanByTime(
      int partitionIndex, long fromMs, long toMs, byte @Nullable [] cursor, int limit) {
    return scanByTime(partitionIndex, fromMs, toMs, cursor, limit, Set.of())
        .thenApply(ScanPage::requireComplete);
  }

  /**
   * May omit the live entries of {@code skippedRunIds}, and others with a {@link
   * ScanPage#readError}.
   */
  CompletableFuture<ScanPage> scanByTime(
      int partitionIndex,
      long fromMs,
      long toMs,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds);

  RunStore getRuns();

  /**
   * Calls {@code reader} with the partition's live tree, on the event loop. The tree is empty for
   * an unknown partition. {@code reader} is short.
   */
  <T> CompletableFuture<T> readTree(int partitionIndex, Function<HashTree, T> reader);

  /** Returns the end of the latest time bucket of all partitions, or 0. It reads no disk. */
  long getEndStampMs();

  /**
   * Advances a rebuild of the partition's tree from the stored data by up to about {@code keyLimit}
   * keys, starting one if none is running. The last step replaces the tree in service only if their
   * terms differ, so that peers keep their cursors.
   *
   * @return whether the rebuild finished
   */
  CompletableFuture<Boolean> rebuildTreeStep(int partitionIndex, int keyLimit);

  /**
   * Forgets each key whose state still equals the entry's. A crash may undo this.
   *
   * @return the number of keys removed
   */
  CompletableFuture<Integer> removeIfUnchanged(int partitionIndex, List<KeyEntry> entries);

  /** Returns, in ascending order, the partitions with a key as of the last completed operation. */
  List<Integer> getPartitionsWithData();

  /** Returns the partition's key count as of the last completed operation. */
  long getKeyCount(int partitionIndex);

  /** Returns the partition's watermark, which is 0 until one is set. */
  long getWatermarkMs(int partitionIndex);

  /**
   * Sets the watermark, higher or lower, for all later applies. The future completes when it is
   * durable; only then may the store call {@link KeyState#collect} with it.
   */
  CompletableFuture<Void> setWatermarkMs(int partitionIndex, long watermarkMs);
}
