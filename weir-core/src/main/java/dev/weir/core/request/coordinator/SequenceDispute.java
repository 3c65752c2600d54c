package dev.weir.core.request.coordinator;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.PriorAttemptOutcome;
import dev.weir.core.request.replica.ReplicaProtocol.WriteReply;
import dev.weir.core.ring.Placement;
import dev.weir.protocol.SupersededTerm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Counts the caught-up owners that have refused one stamp of a write for a higher sequence, while
 * another node may have stored it. Each mask is one for {@link Placement#isQuorum}.
 */
final class SequenceDispute {
  private final Placement placement;

  /** Also has the refusals of owners that are not caught up. */
  private final Map<Attempt, WriteReply> refusals = new LinkedHashMap<>();

  private int refusingMask;

  /** Each recent read of these owners had the higher sequence. */
  private int unreadMask;

  /** These owners gave the write's value to no recent read, and a copy changes no bound there. */
  private int unaffectedMask;

  /** These owners durably hold the write's entry, or one that outlasts it. */
  private int entryMask;

  private int entryRequestMask;
  private SupersededTerm term = SupersededTerm.PERMANENT;

  /** The write's age from which its holders may be asked again. It doubles each time. */
  private long nextResendAgeNanos;

  SequenceDispute(Placement placement) {
    this.placement = placement;
  }

  void recordRefusal(Attempt attempt, WriteReply reply, boolean isCaughtUp) {
    refusals.put(attempt, reply);
    if (!isCaughtUp) {
      return;
    }
    PriorAttemptOutcome effect = reply.effect();
    int ownerBit = placement.getOwnerBit(attempt.peer.getId());
    refusingMask |= ownerBit;
    unreadMask |= effect == PriorAttemptOutcome.NONE ? ownerBit : 0;
    unaffectedMask |=
        effect == PriorAttemptOutcome.NONE || effect == PriorAttemptOutcome.CONCURRENT_READ
            ? ownerBit
            : 0;
    if (effect != PriorAttemptOutcome.LATER_BOUND) {
      entryMask |= ownerBit;
      term = term.getShorterTerm(reply.result().term());
    }
  }

  void recordEntry(NodeId owner) {
    entryMask |= placement.getOwnerBit(owner);
  }

  /** Returns each refusing owner that may lack the write's entry, once. */
  List<NodeId> startEntryRequests() {
    List<NodeId> owners = new ArrayList<>();
    for (Attempt attempt : refusals.keySet()) {
      int ownerBit = placement.getOwnerBit(attempt.peer.getId()) & ~entryMask & ~entryRequestMask;
      if (ownerBit != 0) {
        entryRequestMask |= ownerBit;
        owners.add(attempt.peer.getId());
      }
    }
    return owners;
  }

  boolean isAwaitingEntry() {
    return (entryRequestMask & ~entryMask) != 0;
  }

  boolean isRefused(Attempt attempt) {
    return refusals.containsKey(attempt);
  }

  /** Visits the owners that have the state that the write and then the higher one would leave. */
  void forEachMergedRefusal(BiConsumer<Attempt, WriteReply> action) {
    refusals.forEach(
        (attempt, reply) -> {
          if ((entryMask & placement.getOwnerBit(attempt.peer.getId())) != 0) {
            action.accept(attempt, reply);
          }
        });
  }

  boolean tryStartResend(long ageNanos) {
    if (ageNanos < nextResendAgeNanos) {
      return false;
    }
    nextResendAgeNanos = 2 * ageNanos + 1;
    return true;
  }

  /** Returns whether no quorum read that starts now can return the write. */
  boolean isReplacedOnQuorum() {
    return placement.isQuorum(refusingMask);
  }

  /**
   * Returns whether no quorum read returns the write: each one includes an owner that had the
   * higher sequence, or no owner has given it the value and all have replaced it.
   */
  boolean isWithoutEffect() {
    return placement.isQuorum(unreadMask)
        || placement.listQuorumMembers().stream()
            .allMatch(owner -> (unaffectedMask & placement.getOwnerBit(owner)) != 0);
  }

  /** Returns whether the refusals of the remaining owners can lead to {@link #isWithoutEffect}. */
  boolean mayBeWithoutEffect() {
    return unaffectedMask == refusingMask;
  }

  /** Returns whether a quorum has the state that the write and then the higher one would leave. */
  boolean isMergedOnQuorum() {
    return placement.isQuorum(refusingMask & entryMask);
  }

  /** Returns how long all refusing owners remember the higher sequence. */
  SupersededTerm getTerm() {
    return term;
  }
}
