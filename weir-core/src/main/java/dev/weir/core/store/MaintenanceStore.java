package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Store} that reports its condition, reclaims space and handles damage. */
public interface MaintenanceStore {
  /** Describes the latest bug of the last 10 minutes that failed one key, or returns null. */
  default @Nullable String findRecentKeyError() {
    return null;
  }

  /** Returns the partition's purge time, which is 0 until this process sets one. */
  long getPurgeTimeMs(int partitionIndex);

  /** Lets the store drop the keys that {@link KeyState#collect} empties at {@code timeMs}. */
  void setPurgeTimeMs(int partitionIndex, long timeMs);

  /** Gives the store the cluster's time, about once a second. It may be lower than the last one. */
  void setExpiryTime(ExpiryTime time);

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
