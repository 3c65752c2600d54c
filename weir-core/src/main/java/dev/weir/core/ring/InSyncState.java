package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which replicas of one partition count for quorums. See journal/in-sync-replicas.md.
 *
 * <p>Invariant: while the newest placement has a complete exclusion, both other replicas have
 * stored every {@code OK} write.
 *
 * @param excluded the replica that gives no vote in this placement epoch
 * @param syncedReplicas those of the other two that have synced from each other since the exclusion
 * @param claims the latest one of each replica that has made any
 */
public record InSyncState(
    @Nullable NodeId excluded, List<NodeId> syncedReplicas, List<Claim> claims) {
  public static final InSyncState FULL = new InSyncState(null, List.of(), List.of());

  /**
   * Announces that a process catches up without the excluded replica. Any other process with the
   * name {@code replica} stops counting when it sees this.
   *
   * @param token random, so the claimant knows that a view with it is newer than its request
   * @param viewEpoch that of the first view with this claim
   */
  public record Claim(NodeId replica, long token, long viewEpoch) {}

  public InSyncState {
    syncedReplicas = List.copyOf(syncedReplicas);
    claims = List.copyOf(claims);
  }

  public boolean isExcluded(NodeId node) {
    return excluded != null && excluded.equals(node);
  }

  public boolean isExclusionComplete() {
    return syncedReplicas.size() == Placement.QUORUM_SIZE;
  }

  public Optional<Claim> findClaim(NodeId replica) {
    return claims.stream().filter(claim -> claim.replica().equals(replica)).findFirst();
  }

  /** Starts the exclusion of {@code replica}, or ends the current one if it is null. */
  public InSyncState withExcluded(@Nullable NodeId replica) {
    return new InSyncState(replica, List.of(), claims);
  }

  public InSyncState withSyncedReplica(NodeId replica) {
    return new InSyncState(
        excluded,
        Stream.concat(syncedReplicas.stream(), Stream.of(replica)).distinct().toList(),
        claims);
  }

  /** A repeated token changes nothing. */
  public InSyncState withClaim(Claim claim) {
    if (findClaim(claim.replica()).filter(old -> old.token() == claim.token()).isPresent()) {
      return this;
    }
    Stream<Claim> others = claims.stream().filter(old -> !old.replica().equals(claim.replica()));
    return new InSyncState(
        excluded, syncedReplicas, Stream.concat(others, Stream.of(claim)).toList());
  }

  /**
   * Both syncs of an exclusion must be from one epoch. A complete one survives a transfer, whose
   * target has synced the earlier writes and was in every fenced quorum.
   */
  InSyncState toNextEpoch(List<NodeId> replicas) {
    boolean keepsExclusion = excluded != null && replicas.contains(excluded);
    return new InSyncState(
        keepsExclusion ? excluded : null,
        keepsExclusion && isExclusionComplete()
            ? replicas.stream().filter(replica -> !isExcluded(replica)).toList()
            : List.of(),
        claims.stream().filter(claim -> replicas.contains(claim.replica())).toList());
  }
}
