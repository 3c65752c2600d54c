package dev.weir.core.replication.catchup;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.LogPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which name conflicts of a running process are separate losses. Each peer reports a
 * conflict once, and a late report must not mark the repaired copies as lost again.
 *
 * <p>Thread ownership: the event loop.
 */
final class ConflictLosses {
  /** The lost processes that this one has first heard of since the last separate loss. */
  private final Set<Long> uncountedIncarnations = new HashSet<>();

  /** The peers that have answered since then, so that their next conflict is a later event. */
  private final Set<NodeId> answeredPeers = new HashSet<>();

  /** {@code positions} are those of processes for which the directory has recorded no loss. */
  void recordUnknownProcesses(List<LogPosition> positions) {
    positions.forEach(it -> uncountedIncarnations.add(it.incarnation()));
  }

  /** Reports an answer without a conflict. */
  void recordAnswer(NodeId peer) {
    answeredPeers.add(peer);
  }

  /**
   * Returns whether the conflict that {@code peer} reports is a separate loss.
   *
   * @param otherPosition that of the last other process that has reported to {@code peer}
   * @param hasLostPosition whether the answer has a lost position that was not recorded
   */
  boolean recordConflict(
      NodeId peer, @Nullable LogPosition otherPosition, boolean hasLostPosition) {
    boolean isSeparateLoss =
        (otherPosition != null && uncountedIncarnations.contains(otherPosition.incarnation()))
            || (hasLostPosition && answeredPeers.contains(peer));
    if (isSeparateLoss) {
      uncountedIncarnations.clear();
      answeredPeers.clear();
    }
    answeredPeers.add(peer);
    return isSeparateLoss;
  }
}
