package dev.weir.core.replication.pull;

import dev.weir.core.replication.scheduler.WorkClass;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * How {@link PartitionPuller#syncFrom} runs.
 *
 * @param minPlacementEpoch the sync fails unless the source has persisted this placement epoch
 *     before it describes its data
 * @param progressListener called after each page of keys has been compared and repaired
 * @param isCancelled polled before each page; true makes the sync fail
 * @param blocksQuorum whether the partition has no quorum until the sync ends
 */
public record PullOptions(
    WorkClass workClass,
    long minPlacementEpoch,
    PullGoal.Scope scope,
    Consumer<PullProgress> progressListener,
    BooleanSupplier isCancelled,
    boolean blocksQuorum) {

  public static PullOptions of(WorkClass workClass) {
    return new PullOptions(
        workClass, 0, PullGoal.Scope.ALL_BUCKETS, progress -> {}, () -> false, false);
  }

  public PullOptions withMinPlacementEpoch(long epoch) {
    return new PullOptions(workClass, epoch, scope, progressListener, isCancelled, blocksQuorum);
  }

  /** Covers the data below the watermark too, by key hash if it differs. */
  public PullOptions withLeafComparison() {
    return withScope(PullGoal.Scope.LEAVES);
  }

  /** Lists every key, and so also merges the metadata that no hash tree covers. */
  public PullOptions withAllKeys() {
    return withScope(PullGoal.Scope.ALL_KEYS);
  }

  PullOptions withScope(PullGoal.Scope newScope) {
    return new PullOptions(
        workClass, minPlacementEpoch, newScope, progressListener, isCancelled, blocksQuorum);
  }

  public PullOptions withProgressListener(Consumer<PullProgress> listener) {
    return new PullOptions(
        workClass, minPlacementEpoch, scope, listener, isCancelled, blocksQuorum);
  }

  public PullOptions withBlocksQuorum(boolean isBlocking) {
    return new PullOptions(
        workClass, minPlacementEpoch, scope, progressListener, isCancelled, isBlocking);
  }

  public PullOptions withCancellation(BooleanSupplier condition) {
    return new PullOptions(
        workClass, minPlacementEpoch, scope, progressListener, condition, blocksQuorum);
  }
}
