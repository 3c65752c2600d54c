package dev.weir.core.replication.catchup;

import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.InSyncState.Claim;
import dev.weir.core.ring.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * The {@link Claim}s in this node's name. Its own prove that its view is no older than its disk's
 * loss. Those of another process show that the process may have acknowledged writes.
 *
 * <p>Thread ownership: the event loop.
 */
final class CatchUpClaims {
  private final RepairContext context;
  private final Map<Integer, InSyncChange> requestsByPartition = new HashMap<>();
  private long checkedEpoch;

  CatchUpClaims(RepairContext context, long checkedEpoch) {
    this.context = context;
    this.checkedEpoch = checkedEpoch;
  }

  /** Returns the view epoch of the latest claim that {@link #checkNewClaims} has seen. */
  long getCheckedEpoch() {
    return checkedEpoch;
  }

  /**
   * Passes each partition with a new claim of another process to {@code conflictListener}, and
   * returns whether {@link #getCheckedEpoch} has risen.
   */
  boolean checkNewClaims(IntConsumer conflictListener) {
    long previousEpoch = checkedEpoch;
    for (int partitionIndex : context.getOwnedPartitions()) {
      Claim claim = findClaim(context.getPlacement(partitionIndex)).orElse(null);
      if (claim != null && claim.viewEpoch() > previousEpoch) {
        checkedEpoch = Math.max(checkedEpoch, claim.viewEpoch());
        InSyncChange request = requestsByPartition.get(partitionIndex);
        if (request == null || request.claimToken() != claim.token()) {
          conflictListener.accept(partitionIndex);
        }
      }
    }
    return checkedEpoch > previousEpoch;
  }

  /**
   * Returns whether this process has the latest claim, from this epoch, and requests one if not.
   */
  boolean tryClaim(Placement placement) {
    if (findRequest(placement).isEmpty()) {
      requestsByPartition.put(
          placement.partitionIndex(),
          new InSyncChange(
              InSyncChange.Kind.CLAIM,
              placement.partitionIndex(),
              placement.epoch(),
              context.loop().getRandom().nextLong()));
    }
    return findPendingRequest(placement).isEmpty();
  }

  Optional<InSyncChange> findPendingRequest(Placement placement) {
    return findRequest(placement)
        .filter(
            request ->
                findClaim(placement).filter(it -> it.token() == request.claimToken()).isEmpty());
  }

  /** A claim proves nothing about a loss that follows it. */
  void discardClaim(int partitionIndex) {
    requestsByPartition.remove(partitionIndex);
  }

  private Optional<InSyncChange> findRequest(Placement placement) {
    return Optional.ofNullable(requestsByPartition.get(placement.partitionIndex()))
        .filter(request -> request.placementEpoch() == placement.epoch());
  }

  private Optional<Claim> findClaim(Placement placement) {
    return placement.inSync().findClaim(context.node().selfId());
  }
}
