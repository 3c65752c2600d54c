package dev.weir.core.request.quorum;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.OperationException;
import java.util.List;

/**
 * Counts the replies of one partition in one placement epoch. They suffice if the caught-up copies
 * are a quorum, or if all replicas have answered and the partition is not moving.
 */
public final class Quorum {
  private final Placement placement;

  // Masks of Placement.getOwnerBit.
  private int caughtUpMask;
  private int answeredMask;

  public Quorum(Placement placement) {
    this.placement = placement;
  }

  /** A reply with {@code needsAllReplicas} comes from a copy that is not caught up. */
  public void addReply(NodeId node, boolean needsAllReplicas) {
    caughtUpMask |= needsAllReplicas ? 0 : placement.getOwnerBit(node);
    answeredMask |= placement.getOwnerBit(node);
  }

  public void removeReply(NodeId node) {
    caughtUpMask &= ~placement.getOwnerBit(node);
    answeredMask &= ~placement.getOwnerBit(node);
  }

  public boolean hasReply(NodeId node) {
    return (answeredMask & placement.getOwnerBit(node)) != 0;
  }

  public boolean isReached() {
    return placement.isQuorum(caughtUpMask) || (hasAllReplicas() && !placement.isFenced());
  }

  public boolean hasAllReplicas() {
    return placement.replicas().stream().allMatch(this::hasReply);
  }

  /** Returns whether caught-up replies of {@code nodes} would complete this quorum. */
  public boolean isReachedWith(List<NodeId> nodes) {
    int mask = caughtUpMask;
    for (NodeId node : nodes) {
      mask |= placement.getOwnerBit(node);
    }
    return placement.isQuorum(mask);
  }

  /** Throws {@link OperationException} with the {@code failures} of the calls. */
  public void requireReached(List<String> failures) {
    if (!isReached()) {
      throw createError(failures);
    }
  }

  public OperationException createError(List<String> failures) {
    return new OperationException(
        "no quorum of %s for partitionIndex=%d: %s"
            .formatted(
                placement.replicas(), placement.partitionIndex(), String.join("; ", failures)));
  }
}
