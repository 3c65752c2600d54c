package dev.weir.core.backup;

import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.TransferState;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts the replies for one page: 2 of the replicas and, in a fenced transfer, 2 of the next. */
final class Quorum {
  private static final int QUORUM_SIZE = Placement.REPLICA_COUNT / 2 + 1;

  private final Placement placement;
  private final Set<NodeId> countedNodes = new HashSet<>();
  private final List<String> failures = new ArrayList<>();

  Quorum(Placement placement) {
    this.placement = placement;
  }

  static boolean isFenced(Placement placement) {
    return placement.transfer() != null
        && placement.requireTransfer().state() == TransferState.FENCED;
  }

  long getEpoch() {
    return placement.epoch();
  }

  void recordSuccess(NodeId node) {
    countedNodes.add(node);
  }

  void recordFailure(Throwable failure) {
    failures.add(String.valueOf(failure.getMessage()));
  }

  boolean isReached() {
    return hasMajorityOf(placement.replicas())
        && (!isFenced(placement) || hasMajorityOf(placement.getNextReplicas()));
  }

  void requireReached() {
    if (!isReached()) {
      throw new OperationException(
          "no quorum of %s for partitionIndex=%d: %s"
              .formatted(
                  placement.replicas(), placement.partitionIndex(), String.join("; ", failures)));
    }
  }

  private boolean hasMajorityOf(List<NodeId> replicas) {
    return replicas.stream().filter(countedNodes::contains).count() >= QUORUM_SIZE;
  }
}
