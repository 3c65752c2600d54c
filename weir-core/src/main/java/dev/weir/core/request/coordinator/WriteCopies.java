package dev.weir.core.request.coordinator;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.DotGenerator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the possible, expected and durable copies of a {@link WriteOperation}. */
final class WriteCopies {
  private final WriteOperation write;
  private final Dispatcher dispatcher;
  private final List<Attempt> attempts;

  /** The latest that a reply has named, so that no write waits for a view. */
  private ReplicaProtocol.@Nullable NewerHolders newerHolders;

  /** The requests sent, with any stamp, that no node has refused, and the client's earlier ones. */
  private int possibleCopyCount;

  WriteCopies(WriteOperation write, boolean hasEarlierCopy) {
    this.write = write;
    dispatcher = write.dispatcher;
    attempts = write.attempts;
    possibleCopyCount = hasEarlierCopy ? 1 : 0;
  }

  int getPossibleCopyCount() {
    return possibleCopyCount;
  }

  boolean hasPossibleCopy() {
    return possibleCopyCount > 0;
  }

  void addPossibleCopy() {
    possibleCopyCount++;
  }

  void removePossibleCopy() {
    possibleCopyCount--;
  }

  /** {@code isCurrent} is whether the copy counts towards the preferred quorum. */
  void recordDurableCopy(Attempt attempt, WriteReply reply, boolean isCurrent) {
    ReplicaProtocol.NewerHolders holders = reply.holders();
    if (holders != null
        && (newerHolders == null || holders.holderEpoch() > newerHolders.holderEpoch())) {
      newerHolders = holders;
      dispatcher.topology.onEpochMismatch(attempt.peer.getId());
    }
    attempt.fenceEpoch = reply.fenceEpoch();
    if (reply.fenceEpoch() > write.view.getEpoch()) {
      dispatcher.topology.onEpochMismatch(attempt.peer.getId());
    }
    attempt.result = isCurrent ? Attempt.Result.COUNTED : Attempt.Result.UNCOUNTED;
  }

  /** Returns whether a copy on {@code node} can be one of the two that acknowledge the write. */
  boolean isWitness(NodeId node) {
    return write.delta.isDotWitness(node)
        && !dispatcher.topology.isUnrecorded(node)
        && write.getLatestView().getHolders().countsCopy(write.placement.partitionIndex(), node)
        && !isExcludedByReply(node);
  }

  /**
   * A holder epoch rises only when a holder is dropped. A view that has reached it replaces the
   * reply's list, which lacks the nodes that have become holders since.
   */
  private boolean isExcludedByReply(NodeId node) {
    if (newerHolders == null || newerHolders.nodes().contains(node)) {
      return false;
    }
    Placement latest = write.getLatestView().getPlacement(write.placement.partitionIndex());
    return newerHolders.holderEpoch() > latest.formerHolders().viewEpoch();
  }

  /** A later write covers a refused dot, so no node may hold it, whatever the client was told. */
  DotGenerator.Outcome getDotOutcome() {
    if (hasTwoCopies()) {
      return DotGenerator.Outcome.STORED;
    }
    return possibleCopyCount == 0 ? DotGenerator.Outcome.REFUSED : DotGenerator.Outcome.UNKNOWN;
  }

  /**
   * Counts durable copies, and attempts on usable peers that were sent since {@code sinceNanos}.
   */
  int countExpectedCopies(long sinceNanos) {
    return countExpectedCopies(sinceNanos, /* needsWitness= */ true);
  }

  int countExpectedCopies(long sinceNanos, boolean needsWitness) {
    int count = 0;
    for (int i = 0; i < attempts.size(); i++) {
      Attempt attempt = attempts.get(i);
      if (needsWitness && !isWitness(attempt.peer.getId())) {
        continue;
      }
      boolean isExpected =
          attempt.isPending()
              && attempt.peer.isUsable()
              && (!attempt.isInFlight() || attempt.getSentNanos() - sinceNanos >= 0);
      count += attempt.isDurable() || isExpected ? 1 : 0;
    }
    return count;
  }

  boolean hasDurableCopy() {
    for (int i = 0; i < attempts.size(); i++) {
      if (attempts.get(i).isDurable()) {
        return true;
      }
    }
    return false;
  }

  List<Attempt> listDurableOwners() {
    return attempts.stream().filter(it -> it.isDurable() && write.isOwner(it)).toList();
  }

  long countDurableWitnesses() {
    return attempts.stream().filter(it -> it.isDurable() && isCountedCopy(it)).count();
  }

  boolean hasTwoCopies() {
    NodeId first = null;
    for (int i = 0; i < attempts.size(); i++) {
      NodeId node = attempts.get(i).peer.getId();
      if (attempts.get(i).isDurable() && isCountedCopy(attempts.get(i))) {
        if (first == null) {
          first = node;
        } else if (!sharesHost(first, node)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Only the latest view has the host of a member that has joined since the write's start. */
  boolean sharesHost(NodeId left, NodeId right) {
    ClusterView view =
        write.view.getMember(left) != null && write.view.getMember(right) != null
            ? write.view
            : write.getLatestView();
    return dispatcher.topology.sharesHost(view, left, right);
  }

  /** Uses the latest view, so that a write can finish once that has arrived. */
  private boolean isCountedCopy(Attempt attempt) {
    return attempt.fenceEpoch <= write.getLatestView().getEpoch()
        && isWitness(attempt.peer.getId());
  }
}
