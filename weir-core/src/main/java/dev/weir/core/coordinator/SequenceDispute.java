package dev.weir.core.coordinator;

import dev.weir.core.net.NodeId;
import dev.weir.core.replica.CopyEffect;
import dev.weir.core.ring.Placement;
import dev.weir.protocol.SupersededTerm;

/**
 * Counts the caught-up owners that have refused one stamp of a write for a higher sequence, while
 * another node may have stored it. Each mask is one for {@link Placement#isQuorum}.
 */
final class SequenceDispute {
  private final Placement placement;
  private int refusingMask;

  /** Each recent read of these owners had the higher sequence. */
  private int unreadMask;

  /** These owners gave the write's value to no recent read, and a copy changes no bound there. */
  private int unaffectedMask;

  /** These owners durably hold the write's marker, or one that outlasts it. */
  private int markerMask;

  private int markerRequestMask;
  private SupersededTerm term = SupersededTerm.PERMANENT;

  /** The write's age from which its holders may be asked again. It doubles each time. */
  private long nextResendAgeNanos;

  SequenceDispute(Placement placement) {
    this.placement = placement;
  }

  void recordRefusal(NodeId owner, CopyEffect effect, SupersededTerm ownerTerm) {
    int ownerBit = placement.getOwnerBit(owner);
    refusingMask |= ownerBit;
    unreadMask |= effect == CopyEffect.NONE ? ownerBit : 0;
    unaffectedMask |=
        effect == CopyEffect.NONE || effect == CopyEffect.CONCURRENT_READ ? ownerBit : 0;
    if (effect != CopyEffect.LATER_BOUND) {
      markerMask |= ownerBit;
      term = term.getShorterTerm(ownerTerm);
    }
  }

  void recordMarker(NodeId owner) {
    markerMask |= placement.getOwnerBit(owner);
  }

  /** Returns true once for each refusing owner that lacks the write's marker. */
  boolean tryRequestMarker(NodeId owner) {
    int ownerBit = placement.getOwnerBit(owner) & refusingMask & ~markerMask & ~markerRequestMask;
    markerRequestMask |= ownerBit;
    return ownerBit != 0;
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
    return isReplacedOnQuorum() && placement.isQuorum(markerMask);
  }

  /** Returns how long all refusing owners remember the higher sequence. */
  SupersededTerm getTerm() {
    return term;
  }
}
