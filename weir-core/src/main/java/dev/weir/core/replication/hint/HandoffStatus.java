package dev.weir.core.replication.hint;

import dev.weir.core.net.NodeId;
import java.util.List;

/**
 * A node's hint backlog, and its progress since the process started.
 *
 * @param hintCount keys held in partitions that the node does not own
 * @param removedCount hints deleted after all owners had confirmed them
 * @param failures of the owners for which hints are kept, and to which offers failed recently
 */
public record HandoffStatus(
    long hintCount,
    int partitionCount,
    long removedCount,
    long failedOfferCount,
    List<Failure> failures) {

  /** A series of failed offers to {@code node} with {@code ageMs} from its first to its last. */
  public record Failure(NodeId node, long ageMs, String lastError) {}
}
