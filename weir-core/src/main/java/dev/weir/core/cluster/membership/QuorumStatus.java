package dev.weir.core.cluster.membership;

import dev.weir.core.runtime.WorkProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of the metadata log, as seen from one node.
 *
 * @param available whether a leader answered, so that the ring can change
 * @param electing whether no leader answered, but a majority of the voters had one within 10 s
 * @param pendingMoveCount replica moves left, started or not; -1 if no leader knows yet
 * @param rebalance the progress of those moves under the present leader, or null without any
 */
public record QuorumStatus(
    boolean available,
    boolean electing,
    @Nullable String leader,
    List<VoterStatus> voters,
    int pendingMoveCount,
    @Nullable WorkProgress rebalance) {
  /** {@code role} is leader, follower, candidate, learner, recovering or unreachable. */
  public record VoterStatus(String name, String role) {}
}
