package dev.weir.core.repair.sync;

import dev.weir.core.scheduler.WorkClass;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * How {@link PartitionSync#syncFrom} runs.
 *
 * @param minPlacementEpoch the sync fails unless the source has persisted this placement epoch
 *     before it describes its data
 * @param progressListener called after each page of keys has been compared and repaired
 * @param isCancelled polled before each page; true makes the sync fail
 * @param blocksQuorum whether the partition has no quorum until the sync ends
 */
public record SyncOptions(
    WorkClass workClass,
    long minPlacementEpoch,
    SyncGoal.Scope scope,
    Consumer<SyncProgress> progressListener,
    BooleanSupplier isCancelled,
    boolean blocksQuorum) {

  public static SyncOptions of(WorkClass workClass) {
    return new SyncOptions(
        workClass, 0, SyncGoal.Scope.ALL_BUCKETS, progress -> {}, () -> false, false);
  }

  public SyncOptions withMinPlacementEpoch(long epoch) {
    return new SyncOptions(workClass, epoch, scope, progressListener, isCancelled, blocksQuorum);
  }

  /** Covers the data below the watermark too, by key hash if it differs. */
  public SyncOptions withLeafComparison() {
    return withScope(SyncGoal.Scope.LEAVES);
  }

  /** Lists every key, and so also merges the metadata that no hash tree covers. */
  public SyncOptions withAllKeys() {
    return withScope(SyncGoal.Scope.ALL_KEYS);
  }

  private SyncOptions withScope(SyncGoal.Scope newScope) {
    return new SyncOptions(
        workClass, minPlacementEpoch, newScope, progressListener, isCancelled, blocksQuorum);
  }

  public SyncOptions withProgressListener(Consumer<SyncProgress> listener) {
    return new SyncOptions(
        workClass, minPlacementEpoch, scope, listener, isCancelled, blocksQuorum);
  }

  public SyncOptions withBlocksQuorum(boolean isBlocking) {
    return new SyncOptions(
        workClass, minPlacementEpoch, scope, progressListener, isCancelled, isBlocking);
  }

  public SyncOptions withCancellation(BooleanSupplier condition) {
    return new SyncOptions(
        workClass, minPlacementEpoch, scope, progressListener, condition, blocksQuorum);
  }
}
