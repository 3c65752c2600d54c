package dev.weir.core.repair.sync;

import dev.weir.core.scheduler.WorkClass;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * How {@link PartitionSync#syncFrom} runs.
 *
 * @param minPlacementEpoch the sync fails unless the source has persisted this placement epoch
 *     before it describes its data
 * @param comparesLeaves whether to cover the data below the watermark too, by key hash if it
 *     differs
 * @param progressListener called after each page of keys has been compared and repaired
 * @param isCancelled polled before each page; true makes the sync fail
 */
public record SyncOptions(
    WorkClass workClass,
    long minPlacementEpoch,
    boolean comparesLeaves,
    Consumer<SyncProgress> progressListener,
    BooleanSupplier isCancelled) {

  public static SyncOptions of(WorkClass workClass) {
    return new SyncOptions(workClass, 0, false, progress -> {}, () -> false);
  }

  public SyncOptions withMinPlacementEpoch(long epoch) {
    return new SyncOptions(workClass, epoch, comparesLeaves, progressListener, isCancelled);
  }

  public SyncOptions withLeafComparison() {
    return new SyncOptions(workClass, minPlacementEpoch, true, progressListener, isCancelled);
  }

  public SyncOptions withProgressListener(Consumer<SyncProgress> listener) {
    return new SyncOptions(workClass, minPlacementEpoch, comparesLeaves, listener, isCancelled);
  }

  public SyncOptions withCancellation(BooleanSupplier condition) {
    return new SyncOptions(
        workClass, minPlacementEpoch, comparesLeaves, progressListener, condition);
  }
}
