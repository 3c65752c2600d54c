package dev.weir.core.request.coordinator;

import static dev.weir.core.ring.Placement.QUORUM_SIZE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a partition's {@link DotQuorum}: all nodes that may store its writes and answer in time.
 * A node with a stalled disk answers too, so no subset of them would do.
 *
 * <p>Thread ownership: the event loop.
 */
final class DotQuorumSelector {
  private final Dispatcher dispatcher;
  private final PeerHealth health;
  private final NodeId selfId;
  private final LocalDiskCheck localDisk;
  private final Runnable sessionListener;
  private final Map<NodeId, TokenSession> sessions = new HashMap<>();

  /**
   * Half of the request timeout. Leaving a witness out restarts a write's confirmation, so a lower
   * bound would restart it until its deadline when all peers are slow.
   */
  private final long maxHedgeDelayNanos;

  /** {@code sessionListener} runs when a session has failed, has a new id, or cannot store. */
  DotQuorumSelector(Dispatcher dispatcher, Runnable sessionListener) {
    this.dispatcher = dispatcher;
    this.health = dispatcher.health;
    this.selfId = dispatcher.context.selfId();
    this.localDisk = new LocalDiskCheck(dispatcher.context);
    this.sessionListener = sessionListener;
    this.maxHedgeDelayNanos =
        MILLISECONDS.toNanos(dispatcher.context.settings().get(Coordinator.TIMEOUT_MS)) / 2;
  }

  /** Returns null while a write must wait for a session to open. */
  @Nullable DotQuorum selectWitnesses(ClusterView view, Placement placement, long nowNanos) {
    List<NodeId> holders = dispatcher.fallbacks.listHolders(view, placement.partitionIndex());
    List<NodeId> nodes = selectNodes(view, placement, holders, nowNanos);
    if (!spansTwoHosts(view, nodes) || !nodes.stream().allMatch(this::isReady)) {
      return null;
    }
    return new DotQuorum(
        nodes, nodes.stream().filter(node -> !node.equals(selfId)).map(this::getSession).toList());
  }

  /** Includes slow nodes only if the others lack a quorum of replicas, a spare, or two copies. */
  private List<NodeId> selectNodes(
      ClusterView view, Placement placement, List<NodeId> candidates, long nowNanos) {
    List<NodeId> nodes = filterResponding(candidates, node -> false, nowNanos);
    List<NodeId> usableNodes = filterUsable(nodes);
    if (usableNodes.stream().filter(this::canStore).count() <= QUORUM_SIZE
        || !placement.isQuorum(usableNodes.stream().mapToInt(placement::getOwnerBit).sum())) {
      nodes =
          filterResponding(
              candidates,
              node -> health.isUsable(node) && (placement.isOwner(node) || isReady(node)),
              nowNanos);
    }
    return spansTwoHosts(view, filterUsable(nodes))
        ? nodes
        : filterResponding(candidates, this::isReady, nowNanos);
  }

  /** Also opens the sessions that {@code candidates} lack. */
  private List<NodeId> filterResponding(
      List<NodeId> candidates, Predicate<NodeId> mayBeSlow, long nowNanos) {
    return candidates.stream()
        .filter(node -> node.equals(selfId) || checkSession(node, mayBeSlow, nowNanos))
        .toList();
  }

  private boolean checkSession(NodeId node, Predicate<NodeId> mayBeSlow, long nowNanos) {
    long hedgeDelayNanos = dispatcher.getHedgeDelayNanos(maxHedgeDelayNanos);
    TokenSession session = getSession(node);
    session.refreshState(hedgeDelayNanos, nowNanos);
    return (health.isReachable(node) && session.isFasterThan(hedgeDelayNanos, nowNanos))
        || (mayBeSlow.test(node) && session.isResponding(nowNanos));
  }

  private boolean isReady(NodeId node) {
    return node.equals(selfId) || getSession(node).isOpen();
  }

  boolean canStore(NodeId node) {
    return node.equals(selfId) ? localDisk.canStore() : getSession(node).canStore();
  }

  private List<NodeId> filterUsable(List<NodeId> nodes) {
    return nodes.stream().filter(health::isUsable).toList();
  }

  private boolean spansTwoHosts(ClusterView view, List<NodeId> nodes) {
    return nodes.stream()
        .skip(1)
        .anyMatch(node -> !dispatcher.topology.sharesHost(view, nodes.get(0), node));
  }

  private TokenSession getSession(NodeId node) {
    return sessions.computeIfAbsent(
        node, unused -> new TokenSession(dispatcher.context, node, sessionListener));
  }
}
