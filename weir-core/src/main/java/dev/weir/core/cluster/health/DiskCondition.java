package dev.weir.core.cluster.health;

import dev.weir.core.context.NodeContext;
import dev.weir.core.store.StoreStatus;

/**
 * The one assessment of a node's disk. The status, {@code can-stop}, the readiness probe, the data
 * loss check, exclusions, absences and the choice of voters all derive from it.
 */
public enum DiskCondition {
  WORKING,
  /** Appends are refused for lack of space, and the stored data is readable. */
  FULL,
  /** Appends may succeed, but reads fail or block, or the store knows of damage. */
  UNRELIABLE,
  /** A sync has been pending for {@link #STALLED_SYNC_MS}. */
  STALLED,
  /** Appends fail. */
  FAILED;

  private static final long STALLED_SYNC_MS = 5_000;

  public static DiskCondition of(StoreStatus store) {
    if (store.error() != null && !store.hasFullDisk()) {
      return FAILED;
    }
    if (store.oldestPendingSyncMs() >= STALLED_SYNC_MS) {
      return STALLED;
    }
    if (store.recentReadError() != null || store.fault() != null) {
      return UNRELIABLE;
    }
    return store.hasFullDisk() ? FULL : WORKING;
  }

  /** Returns the store's status, with a failed write of a blob as its fault. */
  public static StoreStatus readStatus(NodeContext context) {
    StoreStatus status = context.store().getStatus();
    String blobError = context.blobs().getError();
    return blobError == null || status.diskLow() ? status : status.withFault(blobError);
  }

  /** Returns whether the disk can be relied on as a copy of what it has stored. */
  public boolean holdsCopies() {
    return this == WORKING || this == FULL;
  }

  /** Returns whether syncs complete. One unreadable sector is no reason to give up a vote. */
  public boolean completesSyncs() {
    return this != STALLED && this != FAILED;
  }
}
