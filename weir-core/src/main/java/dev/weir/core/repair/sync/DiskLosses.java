package dev.weir.core.repair.sync;

/**
 * What the members know of directories that have left service with data on them.
 *
 * @param latestLossMs no such directory holds a write with a higher horizon
 * @param isComplete false if a member has not answered, or has not verified its own disk
 */
public record DiskLosses(long latestLossMs, boolean isComplete) {}
