package dev.weir.storage.maintenance;

import dev.weir.storage.index.SortedRuns;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.StoreResources;
import java.util.concurrent.CompletableFuture;

/**
 * Compacts the index while the disk is nearly full. RocksDB's own compactions ignore the free
 * space, and wait for more garbage than a full disk can hold. Event loop only.
 */
public final class IndexCompactor {
  private final StoreResources resources;
  private final DiskSpace diskSpace;
  private boolean isAutomatic = true;
  private boolean isBusy;

  /** The ingested bytes before the last compaction. The first one is due at once. */
  private long compactedBytes = Long.MIN_VALUE;

  public IndexCompactor(StoreResources resources, DiskSpace diskSpace) {
    this.resources = resources;
    this.diskSpace = diskSpace;
  }

  public void startIfDue() {
    if (isBusy) {
      return;
    }
    long ingestedBytes = resources.database.getIngestedBytes();
    CompletableFuture<Void> step;
    if (isAutomatic ? !diskSpace.hasQuota(SpaceUse.CLIENT_VALUE) : !diskSpace.isLow()) {
      boolean isEnabled = !isAutomatic;
      step =
          resources
              .checkpointThread
              .run(() -> resources.database.setAutomaticCompaction(isEnabled))
              .thenRun(() -> isAutomatic = isEnabled);
    } else if (!isAutomatic
        && diskSpace.hasQuota(SpaceUse.COMPACTION)
        && ingestedBytes >= compactedBytes + diskSpace.getReclamationBatchBytes()) {
      long maxBytes = diskSpace.getQuotaBytes(SpaceUse.COMPACTION);
      step =
          resources
              .compactionThread
              .call(() -> resources.database.selectNewestRuns(maxBytes))
              .thenCompose(runs -> compactRuns(runs, ingestedBytes));
    } else {
      return;
    }
    isBusy = true;
    step.whenComplete(
        (unused, failure) -> {
          isBusy = false;
          if (failure != null) {
            resources.translateFailure(failure); // The next tick tries again.
          }
        });
  }

  /** After a partial compaction the whole one stays due, since only it drops the oldest rows. */
  private CompletableFuture<Void> compactRuns(SortedRuns runs, long ingestedBytes) {
    if (!runs.isWholeIndex() && runs.newerBytes() < diskSpace.getReclamationBatchBytes() / 2) {
      return CompletableFuture.completedFuture(null);
    }
    return diskSpace
        .reserveForCompaction(runs.byteCount())
        .thenCompose(
            unused -> resources.compactionThread.run(() -> resources.database.compactRuns(runs)))
        .whenComplete(
            (unused, failure) -> {
              diskSpace.finishCompaction();
              if (failure == null && runs.isWholeIndex()) {
                compactedBytes = ingestedBytes;
              }
            });
  }
}
