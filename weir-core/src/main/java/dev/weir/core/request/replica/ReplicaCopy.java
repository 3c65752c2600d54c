package dev.weir.core.request.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.KeyState;
import java.util.List;

/**
 * One replica's state of a key, in a quorum.
 *
 * @param watermarkMs a watermark to which the copy was complete throughout the read
 */
public record ReplicaCopy(NodeId node, KeyState state, long watermarkMs) {
  /** Returns a watermark to which the merge of {@code copies} is complete. */
  public static long getWatermarkMs(List<ReplicaCopy> copies) {
    return copies.stream().mapToLong(ReplicaCopy::watermarkMs).max().orElse(0);
  }
}
