package dev.weir.core.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.context.NodeContext;
import dev.weir.core.health.Peer;
import dev.weir.core.health.PeerHealth;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the further nodes of a write, so that it succeeds whenever this node reaches any two
 * healthy members.
 *
 * <p>A peer is <em>responsive</em> if it has just made a write or a probe durable. A write without
 * two responsive nodes may go to any responsive member. If none is known, a search that all writes
 * share probes the tracked peers, and then the other members. Overloaded replicas stay responsive,
 * so this adds no work under overload.
 *
 * <p>Thread ownership: the event loop.
 */
final class FallbackSelector {
  private static final long REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(4);
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Bounds the new connections of a node while the whole cluster is stalled. */
  private static final int UNTRACKED_BATCH_SIZE = 128;

  private static final long UNTRACKED_BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);

  private final NodeId selfId;
  private final PeerHealth health;

  /** Usable peers come first. */
  private List<Peer> responsivePeers = List.of();

  private long nextRefreshNanos;
  private long nextProbeNanos;
  private long nextUntrackedBatchNanos;
  private long searchStartNanos;

  FallbackSelector(NodeContext context, PeerHealth health) {
    this.selfId = context.selfId();
    this.health = health;
    nextRefreshNanos =
        nextProbeNanos = nextUntrackedBatchNanos = searchStartNanos = context.loop().getNanos();
  }

  /** Returns how long a durable reply shows that its sender is responsive. */
  long getResponseTimeoutNanos() {
    return Math.max(PROBE_INTERVAL_NANOS, 3 * health.getMedianLatencyNanos());
  }

  /** Prefers usable nodes. A cooled one is still tried when it is the only way to two copies. */
  @Nullable Peer findNextPeer(WriteOperation write, long nowNanos) {
    Peer peer = findListedPeer(write, Peer::isUsable);
    if (peer == null) {
      peer = findResponsivePeer(write, nowNanos);
    }
    return peer != null ? peer : findListedPeer(write, unused -> true);
  }

  /** Returns null if {@code write} has two responsive nodes, or must wait for the search. */
  @Nullable Peer findResponsivePeer(WriteOperation write, long nowNanos) {
    List<NodeId> holders = new ArrayList<>(Placement.QUORUM_SIZE);
    Predicate<Peer> addsCopy =
        peer ->
            holders.isEmpty()
                || !write.dispatcher.topology.sharesHost(write.view, holders.get(0), peer.getId());
    for (Attempt attempt : write.attempts) {
      if ((WriteOperation.isDurable(attempt)
              || (attempt.isPending() && isResponsive(attempt.peer, nowNanos)))
          && write.isWitness(attempt.peer.getId())
          && addsCopy.test(attempt.peer)) {
        holders.add(attempt.peer.getId());
      }
    }
    if (holders.size() >= Placement.QUORUM_SIZE) {
      return null;
    }
    for (Peer peer : listResponsivePeers(nowNanos)) {
      if (addsCopy.test(peer)
          && acceptsWrite(write, peer.getId())
          && write.findAvailablePeer(peer.getId()) != null) {
        return peer;
      }
    }
    continueSearch(write.view, nowNanos);
    return null;
  }

  /** Returns whether a member that has no attempt of {@code write} may still prove responsive. */
  boolean hasUntriedMember(WriteOperation write) {
    return write.view.getMembers().stream()
        .map(Member::id)
        .anyMatch(
            node ->
                health.isUsable(node)
                    && acceptsWrite(write, node)
                    && write.attempts.stream()
                        .noneMatch(attempt -> attempt.peer.getId().equals(node)));
  }

  private @Nullable Peer findListedPeer(WriteOperation write, Predicate<Peer> filter) {
    List<NodeId> self = write.view.getMember(selfId) == null ? List.of() : List.of(selfId);
    for (List<NodeId> nodes :
        List.of(write.placement.replicas(), write.placement.fallbacks(), self)) {
      Peer peer = write.findFirstPeer(nodes, filter.and(it -> write.isWitness(it.getId())));
      if (peer != null) {
        return peer;
      }
    }
    return null;
  }

  private static boolean acceptsWrite(WriteOperation write, NodeId node) {
    return write.isWitness(node) && acceptsWrites(write.view, write.placement, node);
  }

  static boolean acceptsWrites(ClusterView view, Placement placement, NodeId node) {
    return view.acceptsHints(node) || (placement.isOwner(node) && !view.isBanned(node));
  }

  private boolean isResponsive(Peer peer, long nowNanos) {
    return peer.hasSampleSince(nowNanos - getResponseTimeoutNanos());
  }

  private List<Peer> listResponsivePeers(long nowNanos) {
    if (nowNanos - nextRefreshNanos >= 0) {
      nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
      responsivePeers =
          health.listTrackedPeers().stream()
              .filter(peer -> isResponsive(peer, nowNanos))
              .sorted(Comparator.comparing(peer -> !peer.isUsable()))
              .toList();
    }
    return responsivePeers;
  }

  private void continueSearch(ClusterView view, long nowNanos) {
    if (nowNanos - nextProbeNanos < 0) {
      return;
    }
    if (nowNanos - nextProbeNanos > PROBE_INTERVAL_NANOS / 2) {
      // No write has been waiting since the last probes.
      searchStartNanos = nowNanos;
    }
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    List<Peer> tracked = health.listTrackedPeers();
    tracked.stream().filter(Peer::isUsable).forEach(health::requestProbe);
    if (nowNanos - searchStartNanos >= 2 * getResponseTimeoutNanos()
        && nowNanos - nextUntrackedBatchNanos >= 0) {
      nextUntrackedBatchNanos = nowNanos + UNTRACKED_BATCH_INTERVAL_NANOS;
      Set<NodeId> trackedIds = tracked.stream().map(Peer::getId).collect(Collectors.toSet());
      view.getMembers().stream()
          .map(Member::id)
          .filter(node -> view.acceptsHints(node) && !trackedIds.contains(node))
          .limit(UNTRACKED_BATCH_SIZE)
          .forEach(node -> health.requestProbe(health.getPeer(node)));
    }
  }
}
