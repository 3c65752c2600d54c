package dev.weir.core.repair.sync;

/**
 * A completed sync.
 *
 * @param wasSourceCaughtUp whether the source counted for reads when the sync began
 * @param sourcePlacementEpoch the source's durable placement epoch throughout the sync
 */
public record SyncResult(boolean wasSourceCaughtUp, long sourcePlacementEpoch) {}
