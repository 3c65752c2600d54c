package dev.weir.core.replication.pull;

/**
 * A completed sync.
 *
 * @param wasSourceOwner false for a holder of hints
 * @param wasSourceCaughtUp whether the source counted for reads when the sync began
 * @param wasSourceCopyLost whether the source was then restoring data that its disk may have lost
 * @param sourcePlacementEpoch the source's durable placement epoch throughout the sync
 * @param startNanos when the sync began, on the event loop's clock
 */
public record PullResult(
    boolean wasSourceOwner,
    boolean wasSourceCaughtUp,
    boolean wasSourceCopyLost,
    long sourcePlacementEpoch,
    long startNanos) {}
