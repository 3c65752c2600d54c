package dev.weir.server.health;

import dev.weir.core.Node;
import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Derives the node's {@link Readiness} from evidence; see journal/health-answers.md.
 *
 * <p>Invariant: the node is ready only if two holders of one partition have recently reported a
 * sync to it. They can acknowledge its writes, so lost read quorums do not make a node unready.
 *
 * <p>Thread ownership: the event loop only.
 */
public final class ReadinessMonitor implements HealthSource {
  private static final long TICK_MS = 100;

  /** Exceeds the 2 s between the probes of an idle peer, so a healthy cluster needs no others. */
  private static final long FRESH_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  /** The time for the replication peers to answer first, as after a start or a pause. */
  private static final int SEARCH_DELAY_TICK_COUNT = 3;

  private static final int PROBES_PER_TICK = 16;

  private final Node node;
  private final NodeContext context;
  private final PeerHealth health;
  private final BooleanSupplier isDraining;
  private final BooleanSupplier hasRecentRefusal;
  private final Predicate<NodeId> isPortClosed;

  /** Leaves one request timeout for renewing evidence that is no longer fresh. */
  private final long maxSyncAgeNanos;

  private long staleTickCount;
  private int nextMemberIndex;

  public ReadinessMonitor(
      Node node,
      BooleanSupplier isDraining,
      BooleanSupplier hasRecentRefusal,
      Predicate<NodeId> isPortClosed) {
    this.isPortClosed = isPortClosed;
    this.node = node;
    this.isDraining = isDraining;
    this.hasRecentRefusal = hasRecentRefusal;
    context = node.getContext();
    health = node.getHealth();
    maxSyncAgeNanos =
        FRESH_SYNC_NANOS
            + TimeUnit.MILLISECONDS.toNanos(context.settings().get(Coordinator.TIMEOUT_MS));
    context.loop().scheduleRepeating(TICK_MS, this::renewEvidence);
  }

  @Override
  public Readiness getReadiness() {
    ClusterView view = node.getTopology().getView();
    if (isDraining.getAsBoolean()) {
      return Readiness.DRAINING;
    }
    if (view == null) {
      return Readiness.NOT_JOINED;
    }
    if (hasDeparted()) {
      return Readiness.DEPARTED;
    }
    if (node.getTopology().isSurroundedByForeignNodes()
        || (hasRecentRefusal.getAsBoolean()
            && view.getPeers(context.selfId()).stream().noneMatch(health::isReachable))) {
      return Readiness.REFUSED;
    }
    return hasWriteQuorum(view, maxSyncAgeNanos) ? Readiness.READY : Readiness.NO_WRITE_QUORUM;
  }

  /** A leaving node counts once it is empty, so that no request is in flight at its ban. */
  @Override
  public boolean hasDeparted() {
    ClusterView view = node.getTopology().getView();
    NodeId selfId = context.selfId();
    return view != null
        && (view.isBanned(selfId)
            || (view.getMemberList().isLeaving(selfId)
                && view.getOwnedPartitions(selfId).isEmpty()
                && context.store().getPartitionsWithData().isEmpty()));
  }

  @Override
  public boolean isDraining() {
    return isDraining.getAsBoolean();
  }

  @Override
  public boolean isUsable(NodeId id) {
    return health.isUsableForClients(id)
        && !(isDraining.getAsBoolean() && id.equals(context.selfId()));
  }

  @Override
  public boolean isResponding(NodeId id) {
    return listSyncedNodes(maxSyncAgeNanos).contains(id);
  }

  @Override
  public boolean mayBePartitioned(NodeId id) {
    return !health.isReachable(id) && !isPortClosed.test(id);
  }

  private List<NodeId> listSyncedNodes(long maxAgeNanos) {
    long sinceNanos = context.loop().getNanos() - maxAgeNanos;
    return health.listTrackedPeers().stream()
        .filter(peer -> peer.hasSampleSince(sinceNanos))
        .map(Peer::getId)
        .toList();
  }

  private boolean hasWriteQuorum(ClusterView view, long maxAgeNanos) {
    List<NodeId> ids =
        listSyncedNodes(maxAgeNanos).stream().filter(id -> storesWrites(view, id)).toList();
    return ids.stream()
        .anyMatch(
            id ->
                view.getHolders().findListingPlacements(id).stream()
                    .anyMatch(placement -> canAcknowledgeWrite(view, placement, ids)));
  }

  private boolean canAcknowledgeWrite(ClusterView view, Placement placement, List<NodeId> ids) {
    List<NodeId> holders =
        ids.stream()
            .filter(id -> view.getHolders().countsCopy(placement.partitionIndex(), id))
            .toList();
    return holders.stream()
        .skip(1)
        .anyMatch(id -> !node.getTopology().sharesHost(view, holders.get(0), id));
  }

  private static boolean storesWrites(ClusterView view, NodeId id) {
    return view.acceptsHints(id) || (!view.isBanned(id) && !view.getOwnedPartitions(id).isEmpty());
  }

  /**
   * {@link PeerHealth} probes only the replication peers. If they give no quorum, this asks the
   * other members, because a node that a load balancer avoids gets no evidence from writes.
   */
  private void renewEvidence() {
    ClusterView view = node.getTopology().getView();
    if (view == null || hasDeparted() || hasWriteQuorum(view, FRESH_SYNC_NANOS)) {
      staleTickCount = 0;
      return;
    }
    if (++staleTickCount <= SEARCH_DELAY_TICK_COUNT) {
      return;
    }
    Set<NodeId> targetIds = new HashSet<>(listSyncedNodes(maxSyncAgeNanos));
    List<Member> members = view.getMembers();
    for (int count = 0; count < Math.min(PROBES_PER_TICK, members.size()); count++) {
      nextMemberIndex = (nextMemberIndex + 1) % members.size();
      targetIds.add(members.get(nextMemberIndex).id());
    }
    members.stream()
        .map(Member::id)
        .filter(id -> targetIds.contains(id) && storesWrites(view, id))
        .forEach(id -> health.requestProbe(health.getPeer(id)));
  }
}
