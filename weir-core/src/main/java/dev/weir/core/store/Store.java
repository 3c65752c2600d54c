package dev.weir.core.store;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A node's durable key states, by partition. Data in a partition that the node does not own is a
 * hint; the store treats both alike.
 *
 * <p>Every read, scan and tree read reflects all applies that completed before it was called. It
 * may also reflect later ones that are not durable yet: {@link #sync} waits for those.
 *
 * <p>Thread ownership: the event loop. No method blocks. Callbacks and futures complete on the
 * loop, in a later task; futures fail only with {@link StoreException}.
 */
public interface Store {
  /** {@link #scanByTime} reads all keys of each period of this width that its range touches. */
  long TIME_INDEX_WIDTH_MS = 16_384;

  /** The most deltas for one {@link #applyRepairs}, which is about 1 ms of work. */
  int REPAIR_PAGE_KEY_COUNT = 256;

  /**
   * Applies {@code delta}, whose values are loaded, as {@link WriteRule} decides. {@link
   * ApplyResult#DURABLE} follows the sync, also for a duplicate whose original was not yet synced.
   * Applies of one origin to one key take effect in call order.
   */
  void apply(
      int partitionIndex, Key key, KeyState delta, Origin origin, Consumer<ApplyResult> callback);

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

  /** Every method that loads values reserves them here, and fails if they do not fit. */
  ValueBudget getValueBudget();

  /**
   * Reads a state for a client, with the values that {@code isSelected} accepts, or with none if
   * those exceed {@code maxValueBytes}. A version whose bytes may be freed is {@code EXPIRED}. The
   * callback gets {@link KeyState#EMPTY} for an absent key, and null on failure.
   */
  void read(
      int partitionIndex,
      Key key,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Consumer<@Nullable KeyState> callback);

  default void read(
      int partitionIndex, Key key, long maxValueBytes, Consumer<@Nullable KeyState> callback) {
    read(partitionIndex, key, maxValueBytes, version -> true, callback);
  }

  default void read(int partitionIndex, Key key, Consumer<@Nullable KeyState> callback) {
    read(partitionIndex, key, Long.MAX_VALUE, callback);
  }

  /**
   * Reads the first page of {@code range} for a client, without delaying writes or {@link #read}.
   * It has the values that are live at the limit's time, unless {@link PageLimit#isOversized} holds
   * for their state. With a {@link KeyRange#tagKey} or a filter, it may omit a key whose only write
   * has expired and is below the watermark. {@code limit} may count keys that the filter removes.
   */
  CompletableFuture<KeyPage> readRange(int partitionIndex, KeyRange range, PageLimit limit);

  /**
   * As {@link #readStates}, with the priority of {@link #readRange}. The keys can be in any
   * partitions. The states, and all changes that the change log had at the call, are durable when
   * the future completes.
   *
   * @param partitionIndexes the partition of each key
   */
  CompletableFuture<List<KeyState>> readDurableStates(
      int[] partitionIndexes, List<Key> keys, UnaryOperator<List<KeyState>> selector);

  /** Lists each apply that changed a state. Collection and removals have no entry. */
  ChangeLog getChangeLog();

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

  /** Returns the indexes of those {@code entries} whose keys are absent, as far as memory shows. */
  BitSet findAbsentKeys(int partitionIndex, List<KeyEntry> entries);

  /**
   * Completes when every apply called before it has finished and is durable. It always performs at
   * least one disk sync.
   */
  CompletableFuture<Void> sync();

  /** As {@link #sync}, but need not wait for repairs, so it takes as long as a client's write. */
  default CompletableFuture<Void> syncClientWrites() {
    return sync();
  }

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

  /** Describes the latest bug of the last 10 minutes that failed one key, or returns null. */
  default @Nullable String findRecentKeyError() {
    return null;
  }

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

  /** Returns the partition's purge time, which is 0 until this process sets one. */
  long getPurgeTimeMs(int partitionIndex);

  /** Lets the store drop the keys that {@link KeyState#collect} empties at {@code timeMs}. */
  void setPurgeTimeMs(int partitionIndex, long timeMs);

  /** Gives the store the cluster's time, about once a second. It may be lower than the last one. */
  void setExpiryTime(ExpiryTime time);

  /** Tells the store how reads count lags and downtime, so that a key's limits agree with them. */
  void setReadTime(ReadTime time);

  /**
   * Does about {@code maxBytes} of garbage collection and other deferrable work.
   *
   * @return the bytes processed, which is 0 if there was nothing to do
   */
  CompletableFuture<Long> runMaintenance(long maxBytes);

  /**
   * Returns the position found at start, before this process raised the incarnation. If recovery
   * lost data in unknown partitions, this is {@link LogPosition#EMPTY} and all watermarks are 0.
   */
  LogPosition getRecoveredPosition();

  LogPosition getDurablePosition();

  /** Reads stored bytes from the device, past the store's caches. */
  CompletableFuture<Void> probeDevice();

  /**
   * Registers a listener for corruption. The store has then dropped the damaged keys of that
   * partition and set its watermark to 0. The listener runs before any read shows the loss. A
   * restart either detects the loss again or reports it through {@link #getRecoveredPosition}.
   */
  default void addDataLossListener(IntConsumer listener) {
    addCorruptionListener((partitionIndex, previous) -> listener.accept(partitionIndex));
  }

  /** As {@link #addDataLossListener}, with the damaged key where that is known. */
  void addCorruptionListener(CorruptionListener listener);

  /**
   * Stops reporting the losses so far to later processes. The caller has repaired them, and all
   * state that records them is durable.
   */
  void confirmRepair();

  /** Returns a snapshot. It is cheap enough to call every few milliseconds. */
  StoreStatus getStatus();

  /**
   * Returns {@link StoreStatus#maintenanceBacklog} without the work that only makes reads cheaper
   * or data smaller. Recovery yields to this backlog alone.
   */
  default double getUrgentBacklog() {
    return getStatus().maintenanceBacklog();
  }

  /** As {@link StoreStatus#diskBytes}, but cheap enough for the write path. */
  default long getDiskBytes() {
    return getStatus().diskBytes();
  }

  /** As {@link StoreStatus#freeDiskBytes}, but cheap enough for the write path. */
  default long getFreeDiskBytes() {
    return getStatus().freeDiskBytes();
  }

  /** Returns the part of {@link #getFreeDiskBytes} that clients' values may still take. */
  long getClientQuotaBytes();

  /**
   * {@code isCatchingUp} tells whether this node needs the missing writes of a partition for its
   * reads. Repairs of such a partition may use more of a full disk than client writes.
   */
  default void setCatchUpCheck(IntPredicate isCatchingUp) {}

  /** {@code source} replaces the values that this store cannot read. */
  default void setValueSource(ValueSource source) {}

  /**
   * Starts passing to {@code sink} the writes that an earlier start could not read, if they have
   * become readable. The store does not merge them itself.
   */
  default void offerSkippedWrites(SkippedWriteSink sink) {}

  /** Returns whether the store retains writes that a start has skipped and that are not merged. */
  default boolean hasSkippedWrites() {
    return false;
  }

  /**
   * {@code lossRisks} lists the reasons why this store may hold the last copy of a write. It gives
   * up unreadable data while there is none.
   */
  default void setLossRisks(Supplier<CompletableFuture<List<String>>> lossRisks) {}

  /**
   * {@code copyLagMs} returns a lag: other disks hold all that this store had that long before the
   * call. Despite loss risks, the store gives up unreadable data that is older. {@link
   * Long#MAX_VALUE} proves nothing.
   */
  default void setCopyLagQuery(Supplier<CompletableFuture<Long>> copyLagMs) {}
}
