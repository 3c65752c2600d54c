package dev.weir.core.store;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Store} that serves client writes and reads. */
public interface DataStore {
  /**
   * Applies {@code delta}, whose values are loaded, as {@link WriteRule} decides. {@link
   * ApplyResult#DURABLE} follows the sync, also for a duplicate whose original was not yet synced.
   * Applies of one origin to one key take effect in call order.
   */
  void apply(
      int partitionIndex, Key key, KeyState delta, Origin origin, Consumer<ApplyResult> callback);

  /**
   * As {@link #apply} for each record of {@code batch} in order, which must not be empty. Runs
   * {@code onCompletion} in a later task, when every record has its result.
   */
  void applyBatch(WriteBatch batch, Runnable onCompletion);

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
   * As {@link ReplicationStore#readStates}, with the priority of {@link #readRange}. The keys can
   * be in any partitions. The states, and all changes that the change log had at the call, are
   * durable when the future completes.
   *
   * @param partitionIndexes the partition of each key
   */
  CompletableFuture<List<KeyState>> readDurableStates(
      int[] partitionIndexes, List<Key> keys, UnaryOperator<List<KeyState>> selector);

  /** Lists each apply that changed a state. Collection and removals have no entry. */
  ChangeLog getChangeLog();

  /**
   * Completes when every apply called before it has finished and is durable. It always performs at
   * least one disk sync.
   */
  CompletableFuture<Void> sync();

  /** As {@link #sync}, but need not wait for repairs, so it takes as long as a client's write. */
  default CompletableFuture<Void> syncClientWrites() {
    return sync();
  }

  /** Tells the store how reads count lags and downtime, so that a key's limits agree with them. */
  void setReadTime(ReadTime time);

  /**
   * Returns the part of {@link MaintenanceStore#getFreeDiskBytes} that clients' values may still
   * take.
   */
  long getClientQuotaBytes();
}
