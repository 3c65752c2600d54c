package dev.weir.core.repair.catchup;

import dev.weir.core.net.NodeId;
import java.util.List;

/**
 * Two or more copies of a partition were lost before either was restored, so an acknowledged write
 * may have no copy left.
 *
 * @param nodes the replicas that lost their copies, sorted
 */
public record DataLoss(int partitionIndex, List<NodeId> nodes, long detectedAtMillis) {}
