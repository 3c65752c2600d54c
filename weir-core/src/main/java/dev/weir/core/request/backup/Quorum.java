package dev.weir.core.request.backup;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.List;

/** Collects the replies and failures for one page. */
final class Quorum {
  private final Placement placement;
  private final List<String> failures = new ArrayList<>();
  private int ownerMask;
  private int uncountedReplyCount;
  private boolean needsAllReplies;

  Quorum(Placement placement) {
    this.placement = placement;
  }

  void recordSuccess(NodeId node) {
    ownerMask |= placement.getOwnerBit(node);
  }

  void recordRead(NodeId node, boolean needsAllReplicas) {
    if (needsAllReplicas) {
      uncountedReplyCount++;
    } else {
      recordSuccess(node);
    }
  }

  void recordFailure(Throwable failure) {
    failures.add(String.valueOf(failure.getMessage()));
  }

  /** From now on, only the replies of all replicas are a quorum. */
  void requireAllReplies() {
    needsAllReplies = true;
  }

  boolean isReached() {
    boolean hasAllReplies =
        Integer.bitCount(ownerMask) + uncountedReplyCount >= placement.replicas().size();
    return placement.isQuorum(ownerMask)
        ? hasAllReplies || !needsAllReplies
        : hasAllReplies && !placement.isFenced();
  }

  void requireReached() {
    if (!isReached()) {
      throw new OperationException(
          "no quorum of %s for partitionIndex=%d: %s"
              .formatted(
                  placement.replicas(), placement.partitionIndex(), String.join("; ", failures)));
    }
  }
}
