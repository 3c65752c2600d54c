package dev.weir.core.replication.hint;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.PullCursor;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The handoff progress of one partition at one placement epoch. Nothing here is durable. */
final class HintedPartition {
  /** This node's changes ended at {@code cursor} at some time after {@code nanos}. */
  record Mark(long nanos, PullCursor cursor) {}

  private static final class Progress {
    /** The cursor of the owner's last answer. */
    PullCursor cursor = PullCursor.START;

    /** The oldest mark that it has not passed. A slow owner never passes the newest one. */
    @Nullable Mark pendingMark;

    /** It has every hint that the partition had at this time. */
    @Nullable Long deliveredNanos;
  }

  final int index;
  final Placement placement;

  /** The nodes that must all confirm a hint before it is deleted. */
  final List<NodeId> owners;

  private final Map<NodeId, Progress> progressByOwner = new HashMap<>();

  /** The hints of this time must be delivered, even if that cannot free them. */
  private long dueNanos;

  private List<NodeId> unresponsiveOwners = List.of();

  /** The cursor of the last deletion. */
  PullCursor removedCursor = PullCursor.START;

  @Nullable Long lastRoundNanos;
  boolean isRoundRunning;
  boolean hasLastRoundAskedAllOwners;
  boolean isRemoving;

  /** Whether a {@link HeldHintScan} is running, or has ended recently. */
  boolean hasRecentHeldScan;

  HintedPartition(Placement placement, Topology topology, long nowNanos) {
    this.placement = placement;
    index = placement.partitionIndex();
    owners = listRequiredOwners(placement, topology);
    dueNanos = nowNanos;
  }

  /**
   * An overdue owner pulls the writes from the others on its return, if those are a quorum on 2
   * hosts.
   */
  static List<NodeId> listRequiredOwners(Placement placement, Topology topology) {
    ClusterView view = Objects.requireNonNull(topology.getView());
    // Before the fence, the target's final sync from the replicas will include the hint.
    List<NodeId> allOwners = placement.listQuorumMembers();
    List<NodeId> presentOwners =
        allOwners.stream().filter(node -> !view.getOverdueNodes().contains(node)).toList();
    List<NodeId> holders =
        presentOwners.stream()
            .filter(node -> !view.getHolders().isWithdrawn(placement, node))
            .toList();
    return placement.isQuorum(holders.stream().mapToInt(placement::getOwnerBit).sum())
            && holders.stream().anyMatch(node -> !topology.sharesHost(view, node, holders.get(0)))
        ? presentOwners
        : allOwners;
  }

  private Progress getProgress(NodeId owner) {
    return progressByOwner.computeIfAbsent(owner, unused -> new Progress());
  }

  /** Returns whether {@code owner} has every hint that the partition had at {@code nanos}. */
  boolean hasDeliveredSince(NodeId owner, long nanos) {
    Long deliveredNanos = getProgress(owner).deliveredNanos;
    return deliveredNanos != null && deliveredNanos - nanos > 0;
  }

  boolean hasDeliveredSince(List<NodeId> nodes, long nanos) {
    return nodes.stream().allMatch(owner -> hasDeliveredSince(owner, nanos));
  }

  boolean hasQuorumSince(long nanos) {
    return placement.isQuorum(
        owners.stream()
            .filter(owner -> hasDeliveredSince(owner, nanos))
            .mapToInt(placement::getOwnerBit)
            .sum());
  }

  boolean hasDueDelivery() {
    return !hasQuorumSince(dueNanos);
  }

  void requestDelivery(long nanos) {
    dueNanos = nanos - dueNanos > 0 ? nanos : dueNanos;
  }

  /** A spare copy waits while exactly one owner is unresponsive: the others were sent the write. */
  void recordHint(boolean isSpare, long nowNanos) {
    if (!isSpare || unresponsiveOwners.size() != 1) {
      requestDelivery(nowNanos);
    }
  }

  /** An owner that fails may have stored the only other copy of a write with a spare copy. */
  void updateUnresponsiveOwners(Predicate<NodeId> isResponsive, long nowNanos) {
    List<NodeId> current = owners.stream().filter(isResponsive.negate()).toList();
    if (!unresponsiveOwners.containsAll(current)) {
      requestDelivery(nowNanos);
    }
    unresponsiveOwners = current;
  }

  /** Returns whether a round of all owners could free more hints than the last deletion. */
  boolean canFreeHints(Predicate<NodeId> isAvailable) {
    return owners.stream().allMatch(isAvailable)
        && unresponsiveOwners.stream()
            .noneMatch(owner -> removedCursor.hasPassed(getProgress(owner).cursor));
  }

  /**
   * Returns the owners that a round asks to pull. A responsive owner is spared the round unless a
   * delivery is due, or its answer can free hints.
   */
  List<NodeId> selectTargets(Predicate<NodeId> isAvailable) {
    boolean canFreeHints = canFreeHints(isAvailable);
    return owners.stream()
        .filter(isAvailable)
        .filter(
            owner ->
                canFreeHints
                    || unresponsiveOwners.contains(owner)
                    || !hasDeliveredSince(owner, dueNanos))
        .toList();
  }

  /** Records the answer of {@code owner} in the round that began at {@code mark}. */
  void recordAnswer(NodeId owner, Mark mark, PullCursor cursor) {
    Progress progress = getProgress(owner);
    Mark pending = progress.pendingMark;
    progress.cursor = cursor;
    if (cursor.hasPassed(mark.cursor())) {
      progress.deliveredNanos = mark.nanos();
      progress.pendingMark = null;
    } else if (pending == null || !mark.cursor().hasPassed(pending.cursor())) {
      progress.pendingMark = mark;
    } else if (cursor.hasPassed(pending.cursor())) {
      progress.deliveredNanos = pending.nanos();
      progress.pendingMark = mark;
    }
  }

  /**
   * Returns the cursor in the tree {@code treeId} that the last answers of all owners have passed.
   */
  PullCursor getCommonCursor(long treeId) {
    return new PullCursor(
        treeId,
        owners.stream()
            .mapToLong(owner -> getProgress(owner).cursor.getSequenceIn(treeId))
            .min()
            .orElseThrow());
  }
}
