package dev.weir.storage;

import dev.weir.core.store.StoreStatus;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.maintenance.Maintenance;
import dev.weir.storage.maintenance.SegmentFileCheck;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.DeltaWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes the condition of a store. Event loop only. */
record StoreHealth(
    StoreResources resources,
    KeyIndex index,
    DiskSpace diskSpace,
    DeltaWriter writer,
    Checkpointer checkpointer,
    Maintenance maintenance,
    DataLossTracker dataLoss,
    SegmentFileCheck fileCheck) {
  private static final int READ_STALL_SECONDS = 20;

  /** Returns this node's share, so that the nodes of a disk never plan with the same bytes. */
  long getFreeDiskBytes() {
    return Math.max(0, diskSpace.getFreeBytes()) / resources.diskNodeCount;
  }

  long getClientQuotaBytes() {
    return Math.max(0, diskSpace.getQuotaBytes(SpaceUse.CLIENT_VALUE)) / resources.diskNodeCount;
  }

  StoreStatus getStatus() {
    return new StoreStatus(
        index.getKeyCount(),
        diskSpace.getUsedBytes(),
        getFreeDiskBytes(),
        resources.logWriter.getSyncCount(),
        dataLoss.getCorruptionCount(),
        TimeUnit.NANOSECONDS.toMillis(resources.logWriter.getOldestPendingNanos()),
        maintenance.getBacklog(),
        describeError(),
        resources.files.getReadErrors().getErrorCount(),
        resources.files.getReadErrors().getRecentError(),
        diskSpace.isLow(),
        describeFault(System.nanoTime()));
  }

  @Nullable String describeFault(long nowNanos) {
    if (resources.hasReadOlderThan(nowNanos - TimeUnit.SECONDS.toNanos(READ_STALL_SECONDS))) {
      return "has waited over " + READ_STALL_SECONDS + " s for a disk read";
    }
    if (!dataLoss.damagedSegmentIds.isEmpty()) {
      return "is checking the values of damagedSegmentCount=" + dataLoss.damagedSegmentIds.size();
    }
    if (fileCheck.getError() != null) {
      return "cannot check its segments: " + fileCheck.getError();
    }
    if (diskSpace.isLow()) {
      return null; // The lack of space explains the other failures, and is reported itself.
    }
    if (checkpointer.getError() != null) {
      return "cannot write a checkpoint: " + checkpointer.getError();
    }
    String measurementError = diskSpace.getMeasurementError();
    return measurementError == null ? null : "cannot measure its disk: " + measurementError;
  }

  private @Nullable String describeError() {
    long quotaBytes = diskSpace.getQuotaBytes(SpaceUse.CLIENT_VALUE);
    if (!diskSpace.hasQuota(SpaceUse.CLIENT_VALUE)) {
      return "%s: freeBytes=%d, missingBytes=%d"
          .formatted(
              StoreStatus.DISK_FULL_ERROR,
              Math.max(0, diskSpace.getFreeBytes()),
              Math.max(0, -quotaBytes));
    }
    if (writer.getDiskError() != null) {
      return writer.getDiskError();
    }
    return index.cache.isFull() ? describeFullCache() : null;
  }

  String describeFullCache() {
    String cause = checkpointer.getError();
    return "the state cache is full until a checkpoint finishes"
        + (cause == null ? "" : ": " + cause);
  }
}
