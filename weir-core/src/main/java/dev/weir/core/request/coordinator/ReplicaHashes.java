package dev.weir.core.request.coordinator;

import dev.weir.core.request.replica.ReplicaAckIssuer;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.protocol.direct.Recipients;
import org.jspecify.annotations.Nullable;

/** Caches the node hashes of each partition's replicas. Thread ownership: the event loop. */
final class ReplicaHashes {
  /** Stands for a replica that is no member. A frame's hashes have 32 bits. */
  private static final long UNKNOWN_HASH = Long.MIN_VALUE;

  private @Nullable ClusterView cachedView;
  private long[][] hashesByPartition = {};

  /** Returns whether {@link Recipients#replicaHashes} lists every replica of a partition. */
  @SuppressWarnings("ReferenceEquality") // Views are immutable.
  boolean hasAllReplicas(ClusterView view, int partitionIndex, long[] recipientHashes) {
    if (view != cachedView) {
      cachedView = view;
      hashesByPartition = new long[view.getPartitionCount()][];
    }
    if (hashesByPartition[partitionIndex] == null) {
      hashesByPartition[partitionIndex] = computeHashes(view, partitionIndex);
    }
    for (long hash : hashesByPartition[partitionIndex]) {
      if (!DirectForwarding.containsHash(recipientHashes, hash)) {
        return false;
      }
    }
    return true;
  }

  private static long[] computeHashes(ClusterView view, int partitionIndex) {
    return view.getPlacement(partitionIndex).replicas().stream()
        .mapToLong(
            replica -> {
              Member member = view.getMember(replica);
              return member == null ? UNKNOWN_HASH : ReplicaAckIssuer.hashNode(member.descriptor());
            })
        .toArray();
  }
}
