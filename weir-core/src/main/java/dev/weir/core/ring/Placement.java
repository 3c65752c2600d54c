package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owners of one partition.
 *
 * @param epoch rises when a transfer is fenced, committed or aborted, an owner changes its address,
 *     or a replica is excluded, withdrawn or readmitted, and at no other time
 * @param replicas the preferred replicas; during a transfer, the old set. Clients route to the
 *     first. After a forced removal, one may be banned until its transfer commits.
 * @param fallbacks nodes that take hints, in order of preference; never a replica or the target
 */
public record Placement(
    int partitionIndex,
    long epoch,
    List<NodeId> replicas,
    List<NodeId> fallbacks,
    @Nullable Transfer transfer,
    InSyncState inSync,
    FormerHolders formerHolders) {
  public static final int REPLICA_COUNT = 3;
  public static final int QUORUM_SIZE = REPLICA_COUNT / 2 + 1;

  private static final int TARGET_BIT = 1 << REPLICA_COUNT;

  public Placement {
    replicas = List.copyOf(replicas);
    fallbacks = List.copyOf(fallbacks);
  }

  /** Creates a placement in which all replicas count. */
  public Placement(
      int partitionIndex,
      long epoch,
      List<NodeId> replicas,
      List<NodeId> fallbacks,
      @Nullable Transfer transfer) {
    this(
        partitionIndex, epoch, replicas, fallbacks, transfer, InSyncState.FULL, FormerHolders.NONE);
  }

  Placement withFormerHolders(FormerHolders newFormerHolders) {
    return new Placement(
        partitionIndex, epoch, replicas, fallbacks, transfer, inSync, newFormerHolders);
  }

  Placement toNextEpoch() {
    return new Placement(
        partitionIndex,
        epoch + 1,
        replicas,
        fallbacks,
        transfer,
        inSync.toNextEpoch(replicas),
        formerHolders);
  }

  public boolean isReplica(NodeId node) {
    return findReplicaIndex(node) >= 0;
  }

  public boolean isTransferTarget(NodeId node) {
    return transfer != null && transfer.target().equals(node);
  }

  /** Returns the transfer of a placement that is known to have one. */
  public Transfer requireTransfer() {
    return Objects.requireNonNull(transfer);
  }

  /** Returns whether {@code node} is a replica or the transfer target. Any other holds hints. */
  public boolean isOwner(NodeId node) {
    return isReplica(node) || isTransferTarget(node);
  }

  boolean namesNode(NodeId node) {
    return isOwner(node) || fallbacks.contains(node) || formerHolders.nodes().contains(node);
  }

  public boolean isFenced() {
    return transfer != null && transfer.state() == TransferState.FENCED;
  }

  /**
   * Returns the bit of {@code node} in a mask for {@link #isQuorum}, or 0 unless it is an owner.
   */
  public int getOwnerBit(NodeId node) {
    int index = findReplicaIndex(node);
    if (index >= 0) {
      return 1 << index;
    }
    return isTransferTarget(node) ? TARGET_BIT : 0;
  }

  /**
   * Returns whether {@code ownerMask} includes 2 of the replicas and, in a fenced transfer, 2 of
   * the next replicas.
   */
  public boolean isQuorum(int ownerMask) {
    return Integer.bitCount(ownerMask & ~TARGET_BIT) >= QUORUM_SIZE
        && (!isFenced()
            || Integer.bitCount(ownerMask & ~getOwnerBit(requireTransfer().source()))
                >= QUORUM_SIZE);
  }

  /** Returns the nodes that count for {@link #isQuorum}. */
  public List<NodeId> listQuorumMembers() {
    return isFenced()
        ? Stream.concat(replicas.stream(), Stream.of(requireTransfer().target())).toList()
        : replicas;
  }

  /** Returns the replica set that holds once the transfer, if there is one, has committed. */
  public List<NodeId> getNextReplicas() {
    Transfer current = transfer;
    if (current == null) {
      return replicas;
    }
    return replicas.stream()
        .map(replica -> replica.equals(current.source()) ? current.target() : replica)
        .toList();
  }

  /** Avoids {@code List.indexOf}, whose call of {@code equals} is megamorphic on the write path. */
  private int findReplicaIndex(NodeId node) {
    for (int index = 0; index < replicas.size(); index++) {
      if (replicas.get(index).name().equals(node.name())) {
        return index;
      }
    }
    return -1;
  }
}
