package dev.weir.core.replication;

import dev.weir.core.runtime.WorkProgress;
import org.jspecify.annotations.Nullable;

/**
 * One node's repair state. Totals count from the start of the process.
 *
 * @param running whether a repair that an operator started is in progress
 * @param keysScanned keys compared with another node's, or read by a tree rebuild
 * @param keysRepaired keys fetched from another node, by exchange, catch-up, handoff or transfer
 * @param bytesReceived value bytes of those keys
 * @param bytesSent value bytes that other nodes fetched from this one
 * @param pendingPartitionCount partitions that the running repair has not finished
 * @param failedPartitionCount partitions that the latest repair gave up on
 * @param notCaughtUpPartitionCount owned partitions that do not count for reads yet
 * @param divergentBucketCount time buckets that are known to differ from a peer's
 * @param oldestWatermarkMillis the least watermark of the owned partitions; 0 if one has none
 * @param watermarkLagMillis its age on the stamp clock; normally under a quarter of the grace
 *     period plus 2 minutes
 * @param progress of the latest repair, in partitions
 * @param lastError why the latest of its failed partitions failed
 * @param catchUp in keys; null unless the node lacks writes or does not count for reads
 */
public record RepairStatus(
    boolean running,
    long treesRebuilt,
    long keysRepaired,
    long keysScanned,
    long bytesReceived,
    long bytesSent,
    long pendingPartitionCount,
    long failedPartitionCount,
    long notCaughtUpPartitionCount,
    long divergentBucketCount,
    long oldestWatermarkMillis,
    long watermarkLagMillis,
    WorkProgress progress,
    @Nullable String lastError,
    @Nullable WorkProgress catchUp) {}
