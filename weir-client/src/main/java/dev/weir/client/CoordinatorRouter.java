package dev.weir.client;

import dev.weir.protocol.Slots;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the node for each attempt. Event loop only. */
final class CoordinatorRouter {
  private final Function<InetSocketAddress, ServerNode> nodeFactory;
  private final Map<Endpoint, ServerNode> nodesByAddress = new HashMap<>();

  /** The values of {@code nodesByAddress}; appending is safe during an iteration by index. */
  private final List<ServerNode> nodes = new ArrayList<>();

  private final ReplicaGroup[] groupsBySlot = new ReplicaGroup[Slots.SLOT_COUNT];
  private ServerNode[] members = new ServerNode[0];
  private @Nullable ClientTopology topology;

  CoordinatorRouter(Function<InetSocketAddress, ServerNode> nodeFactory) {
    this.nodeFactory = nodeFactory;
  }

  List<ServerNode> getNodes() {
    return nodes;
  }

  ServerNode[] getReplicas(int slot) {
    return groupsBySlot[slot].replicas;
  }

  ReplicaGroup getGroup(int slot) {
    return groupsBySlot[slot];
  }

  /** Returns null for an address that is no replica of any slot. */
  @Nullable ServerNode findNode(Endpoint address) {
    return nodesByAddress.get(address);
  }

  /** Routes by {@code newTopology} and retires the idle nodes outside it. */
  void installTopology(ClientTopology newTopology) {
    if (newTopology != topology) {
      topology = newTopology;
      members = findNodes(newTopology.getNodes());

      for (int slot = 0; slot < Slots.SLOT_COUNT; slot++) {
        boolean isSameGroup =
            slot > 0
                && newTopology.getReplicas(slot).equals(newTopology.getReplicas(slot - 1))
                && newTopology.getFallbacks(slot).equals(newTopology.getFallbacks(slot - 1));
        groupsBySlot[slot] = isSameGroup ? groupsBySlot[slot - 1] : createGroup(newTopology, slot);
      }
    }
    Set<ServerNode> memberSet = Set.of(members);
    if (nodesByAddress.values().removeIf(node -> !memberSet.contains(node) && node.tryRetire())) {
      nodes.clear();
      nodes.addAll(nodesByAddress.values());
    }
  }

  /** The client has no connection to a fallback that is no replica of any slot. */
  private ReplicaGroup createGroup(ClientTopology newTopology, int slot) {
    List<ServerNode> memberList = List.of(members);
    ServerNode[] fallbacks =
        newTopology.getFallbacks(slot).stream()
            .map(nodesByAddress::get)
            .filter(node -> node != null && memberList.contains(node))
            .toArray(ServerNode[]::new);
    return new ReplicaGroup(
        findNodes(newTopology.getReplicas(slot)), fallbacks, System.nanoTime() - 1);
  }

  /** Returns the operation's replicas or explicit targets, in order of preference. */
  private ServerNode[] getCandidates(ClientOperation<?> operation) {
    return operation.slot == ClientOperation.NO_SLOT
        ? findNodes(operation.targets)
        : getReplicas(operation.slot);
  }

  /**
   * Returns the healthiest replica that {@code operation} has not tried, a healthier member if that
   * replica is unresponsive, or null if no node accepts requests. Among equally healthy replicas,
   * one that can send at once comes first. A node that reports itself unsuitable precedes only
   * unresponsive ones.
   *
   * <p>A cooling or full replica precedes a healthy member. That member would wait for the same
   * replicas, over connections with too little traffic to batch, which deepens an overload.
   */
  @Nullable ServerNode selectNode(ClientOperation<?> operation, long nowNanos) {
    ServerNode[] candidates = getCandidates(operation);
    ServerNode best = selectBest(null, candidates, 0, operation, nowNanos);
    if (operation.slot == ClientOperation.NO_SLOT
        || (best != null && best.getState(operation) != NodeHealth.State.UNRESPONSIVE)) {
      return best;
    }
    if (findFullNode(candidates, nowNanos) != null) {
      return best;
    }
    // Any node accepts any key. The offset spreads the failed ranges over the members.
    return selectBest(
        best, members, operation.slot * members.length / Slots.SLOT_COUNT, operation, nowNanos);
  }

  boolean hasMemberOfCurrentRelease() {
    return Stream.of(members).anyMatch(ServerNode::isCurrentRelease);
  }

  /** As {@link #selectNode}, among all members that have {@link ServerNode#isCurrentRelease}. */
  @Nullable ServerNode selectMemberOfCurrentRelease(ClientOperation<?> operation, long nowNanos) {
    ServerNode[] candidates =
        Stream.of(members).filter(ServerNode::isCurrentRelease).toArray(ServerNode[]::new);
    return selectBest(null, candidates, Math.max(0, operation.slot), operation, nowNanos);
  }

  /** Falls back to a replica that {@link NodeHealth#mayBePaused}. */
  @Nullable ServerNode findResponsiveReplica(
      int slot, Predicate<ServerNode> filter, long nowNanos) {
    ServerNode paused = null;
    for (ServerNode node : getReplicas(slot)) {
      if (node.canAccept(nowNanos) && filter.test(node)) {
        if (node.health.getState() != NodeHealth.State.UNRESPONSIVE) {
          return node;
        }
        paused = paused == null && node.health.mayBePaused() ? node : paused;
      }
    }
    return paused;
  }

  /** Returns the reason why {@link #selectNode} found no node for a first attempt. */
  RefusedException getRefusal(ClientOperation<?> operation, long nowNanos) {
    ServerNode[] candidates = getCandidates(operation);
    ServerNode full = findFullNode(candidates, nowNanos);
    return (full == null ? candidates[0] : full).getRefusal();
  }

  private static @Nullable ServerNode findFullNode(ServerNode[] candidates, long nowNanos) {
    for (ServerNode node : candidates) {
      if (node.isFull(nowNanos) && node.health.getState() != NodeHealth.State.UNRESPONSIVE) {
        return node;
      }
    }
    return null;
  }

  private static @Nullable ServerNode selectBest(
      @Nullable ServerNode initial,
      ServerNode[] candidates,
      int offset,
      ClientOperation<?> operation,
      long nowNanos) {
    ServerNode best = initial;
    for (int index = 0; index < candidates.length; index++) {
      if (best != null
          && best.getState(operation) == NodeHealth.State.HEALTHY
          && !best.isUnsuitable()
          && !best.isBusy(operation.slot, nowNanos)) {
        break;
      }
      ServerNode node = candidates[(offset + index) % candidates.length];
      if ((best == null || isPreferable(node, best, operation, nowNanos))
          && !operation.hasTried(node)
          && node.canAccept(nowNanos)) {
        best = node;
      }
    }
    return best;
  }

  private static boolean isPreferable(
      ServerNode node, ServerNode other, ClientOperation<?> operation, long nowNanos) {
    if (node.isUnsuitable() != other.isUnsuitable()
        && node.getState(operation) != NodeHealth.State.UNRESPONSIVE
        && other.getState(operation) != NodeHealth.State.UNRESPONSIVE) {
      return other.isUnsuitable();
    }
    return node.getState(operation) == other.getState(operation)
        ? other.isBusy(operation.slot, nowNanos) && !node.isBusy(operation.slot, nowNanos)
        : node.getState(operation).isBetterThan(other.getState(operation));
  }

  private ServerNode[] findNodes(List<Endpoint> addresses) {
    return addresses.stream()
        .map(address -> nodesByAddress.computeIfAbsent(address, this::addNode))
        .toArray(ServerNode[]::new);
  }

  private ServerNode addNode(Endpoint endpoint) {
    ServerNode node = nodeFactory.apply(endpoint.address());
    nodes.add(node);
    return node;
  }
}
