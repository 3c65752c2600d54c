package dev.weir.core.ring;

import dev.weir.core.net.NodeId;

/**
 * What a replica asks the metadata leader to record about its own copy of one partition. It is
 * idempotent, and has no effect in another placement epoch.
 *
 * @param claimToken 0 unless {@code kind} is {@link Kind#CLAIM}
 */
public record InSyncChange(Kind kind, int partitionIndex, long placementEpoch, long claimToken) {
  /** The steps of journal/in-sync-replicas.md that a replica starts. */
  public enum Kind {
    REPORT_SYNC,
    CLAIM,
    READMIT
  }

  public static InSyncChange of(Kind kind, Placement placement) {
    return new InSyncChange(kind, placement.partitionIndex(), placement.epoch(), 0);
  }

  public void applyTo(ViewEditor editor, NodeId replica) {
    Placement placement = editor.getPlacement(partitionIndex);
    if (placement.epoch() != placementEpoch) {
      return;
    }
    InSyncState state = placement.inSync();
    editor.setInSyncState(
        partitionIndex,
        switch (kind) {
          case REPORT_SYNC -> state.withSyncedReplica(replica);
          case CLAIM ->
              state.withClaim(
                  new InSyncState.Claim(replica, claimToken, editor.getBase().getEpoch() + 1));
          case READMIT -> state.withExcluded(null);
        });
  }
}
