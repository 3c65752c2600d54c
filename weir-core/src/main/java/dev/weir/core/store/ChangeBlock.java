package dev.weir.core.store;

/**
 * Describes a sealed block of a {@link ChangeLog}.
 *
 * @param number consecutive, also across processes
 * @param startChecksum the {@link ChangePosition#checksum} at offset 0
 * @param startStampMs at least the stamp of every change before this block
 * @param endStampMs the {@code startStampMs} of the next block
 * @param sealedUptimeMs the uptime of all processes of the log when the block was sealed
 */
public record ChangeBlock(
    long number,
    long runId,
    int contentBytes,
    int startChecksum,
    long startStampMs,
    long endStampMs,
    long sealedUptimeMs) {}
