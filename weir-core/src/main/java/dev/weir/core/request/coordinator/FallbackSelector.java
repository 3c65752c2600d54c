package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the further nodes of a write, so that it succeeds whenever this node reaches any two
 * healthy {@link dev.weir.core.ring.Holders}.
 *
 * <p>A peer is <em>responsive</em> if it has just made a write or a probe durable. A write without
 * two responsive nodes goes to a responsive holder at once. If none is known, the holders are
 * probed. Overloaded replicas stay responsive, so this adds no work under overload.
 *
 * <p>Thread ownership: the event loop.
 */
final class FallbackSelector {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final PeerHealth health;

  /** Those probed in the interval that ends at {@link #nextProbeNanos}. */
  private final Set<NodeId> probedNodes = new HashSet<>();

  private long nextProbeNanos;

  FallbackSelector(NodeContext context, PeerHealth health) {

    this.health = health;
    nextProbeNanos = context.loop().getNanos();
  }

  /** Returns how long a durable reply shows that its sender is responsive. */
  long getResponseTimeoutNanos() {
    return Math.max(PROBE_INTERVAL_NANOS, 3 * health.getMedianLatencyNanos());
  }

  /** Prefers usable nodes. A cooled one is still tried when it is the only way to two copies. */
  @Nullable Peer findNextPeer(WriteOperation write) {
    List<NodeId> candidates = listCandidates(write);
    Peer peer = write.findFirstPeer(candidates, Peer::isUsable);
    return peer != null ? peer : write.findFirstPeer(candidates, unused -> true);
  }

  /** Returns null if {@code write} has two responsive nodes, or must wait for the probes. */
  @Nullable Peer findResponsivePeer(WriteOperation write, long nowNanos) {
    List<NodeId> holders = new ArrayList<>(Placement.QUORUM_SIZE);
    Predicate<Peer> addsCopy =
        peer -> holders.isEmpty() || !write.copies.sharesHost(holders.get(0), peer.getId());
    for (Attempt attempt : write.attempts) {
      if ((attempt.isDurable() || (attempt.isPending() && isResponsive(attempt.peer, nowNanos)))
          && write.copies.isWitness(attempt.peer.getId())
          && addsCopy.test(attempt.peer)) {
        holders.add(attempt.peer.getId());
      }
    }
    if (holders.size() >= Placement.QUORUM_SIZE) {
      return null;
    }
    List<NodeId> candidates = listCandidates(write);
    Peer responsive =
        write.findFirstPeer(candidates, addsCopy.and(peer -> isResponsive(peer, nowNanos)));
    if (responsive == null) {
      probeNodes(candidates, nowNanos);
    }
    return responsive;
  }

  /** Returns whether a holder that has no attempt of {@code write} may still take one. */
  boolean hasUntriedHolder(WriteOperation write) {
    return listCandidates(write).stream()
        .anyMatch(
            node ->
                health.isUsable(node)
                    && write.attempts.stream()
                        .noneMatch(attempt -> attempt.peer.getId().equals(node)));
  }

  private List<NodeId> listCandidates(WriteOperation write) {
    return listHolders(write.getLatestView(), write.placement.partitionIndex()).stream()
        .filter(write.copies::isWitness)
        .toList();
  }

  List<NodeId> listHolders(ClusterView view, int partitionIndex) {
    return view.getHolders().listHolders(view.getPlacement(partitionIndex));
  }

  private boolean isResponsive(Peer peer, long nowNanos) {
    return peer.hasSampleSince(nowNanos - getResponseTimeoutNanos());
  }

  private void probeNodes(List<NodeId> nodes, long nowNanos) {
    if (nowNanos - nextProbeNanos >= 0) {
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
      probedNodes.clear();
    }
    for (NodeId node : nodes) {
      if (health.isUsable(node) && probedNodes.add(node)) {
        health.requestProbe(health.getPeer(node));
      }
    }
  }
}
