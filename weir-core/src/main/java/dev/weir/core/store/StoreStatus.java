package dev.weir.core.store;

import org.jspecify.annotations.Nullable;

/**
 * A store's condition.
 *
 * @param oldestPendingSyncMs age of the oldest append that is not yet durable, or 0
 * @param maintenanceBacklog 0 with nothing to do; 1 when writes are about to suffer for it
 * @param error why appends fail now, or null
 * @param recentReadError the latest failed disk read of the last 30 s, or null
 * @param diskLow whether the values of hints and repair are refused for lack of space
 * @param fault why the disk is no reliable copy although appends may succeed, or null
 */
public record StoreStatus(
    long keyCount,
    long diskBytes,
    long freeDiskBytes,
    long syncCount,
    long corruptionCount,
    long oldestPendingSyncMs,
    double maintenanceBacklog,
    @Nullable String error,
    long readErrorCount,
    @Nullable String recentReadError,
    boolean diskLow,
    @Nullable String fault) {
  /** Part of {@code error} while appends are refused for lack of space. */
  public static final String DISK_FULL_ERROR = "disk is full";

  public boolean hasFullDisk() {
    return error != null && error.contains(DISK_FULL_ERROR);
  }

  public StoreStatus withFault(String newFault) {
    return new StoreStatus(
        keyCount,
        diskBytes,
        freeDiskBytes,
        syncCount,
        corruptionCount,
        oldestPendingSyncMs,
        maintenanceBacklog,
        error,
        readErrorCount,
        recentReadError,
        diskLow,
        newFault);
  }
}
