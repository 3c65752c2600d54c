package dev.weir.sim.random;

import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.SimulatedNetwork;
import dev.weir.sim.runtime.SimulatedNetwork.Conditions;
import dev.weir.sim.runtime.SimulatedNetwork.FrameFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Draws network faults. Each method returns the action that ends its fault. */
final class NetworkFaults {
  /** Ring announcements, ring pulls and Raft. */
  private static final List<Integer> VIEW_MESSAGE_IDS = List.of(20, 21 + 128, 25);

  private static final int RING_COMMAND_ID = 28;

  private static final int HINT_OFFER_ID = 80;

  /** Requests for values, and offers of hints. */
  private static final List<Integer> REPAIR_MESSAGE_IDS = List.of(54, HINT_OFFER_ID);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final List<FrameFilter> filters = new ArrayList<>();
  private final Map<List<NodeId>, Integer> faultCountsByLink = new HashMap<>();
  private final List<NodeId> lossyReceivers = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    this.random = cluster.getSimulator().getRandom().split();
  }

  /** Returns whether both nodes get each other's messages, apart from ring changes and repair. */
  boolean isLinkHealthy(NodeId left, NodeId right) {
    return !network.isBlocked(left, right)
        && !network.isBlocked(right, left)
        && !lossyReceivers.contains(left)
        && !lossyReceivers.contains(right)
        && network.getConditions().equals(Conditions.HEALTHY);
  }

  boolean dropsMessages() {
    return !filters.isEmpty();
  }

  /** Cuts {@code nodes} off from the others, but not from each other. */
  Runnable isolateNodes(List<NodeId> nodes) {
    return blockLinks((sender, receiver) -> nodes.contains(sender) != nodes.contains(receiver));
  }

  /** Splits the cluster at random, with {@code left} and {@code right} on different sides. */
  Runnable separateNodes(NodeId left, NodeId right) {
    List<NodeId> side = new ArrayList<>(drawNodes(2));
    side.add(left);
    side.remove(right);
    return isolateNodes(side);
  }

  Runnable splitCluster(boolean isTwoWay) {
    List<NodeId> side = drawNodes(2);
    return blockLinks(
        (sender, receiver) ->
            side.contains(sender) != side.contains(receiver)
                && (isTwoWay || side.contains(sender)));
  }

  Runnable blockRandomLinks() {
    return blockLinks((sender, receiver) -> !sender.equals(receiver) && random.nextInt(4) == 0);
  }

  Runnable blockViews(NodeId node) {
    List<NodeId> receivers = new ArrayList<>(drawNodes(6));
    receivers.add(node);
    return dropMessages(receivers, VIEW_MESSAGE_IDS);
  }

  Runnable blockRepair() {
    return dropMessages(listAddresses(), REPAIR_MESSAGE_IDS);
  }

  Runnable blockRepairOfSomeNodes() {
    return dropMessages(drawNodes(2), REPAIR_MESSAGE_IDS);
  }

  Runnable blockHandoff() {
    return dropMessages(listAddresses(), List.of(HINT_OFFER_ID));
  }

  Runnable delayRingCommands(NodeId node, long delayMs) {
    network.delayFrames(node, RING_COMMAND_ID, delayMs);
    return () -> network.delayFrames(node, RING_COMMAND_ID, 0);
  }

  Runnable dropRandomMessageTypes() {
    List<NodeId> receivers = drawNodes(2);
    lossyReceivers.addAll(receivers);
    Runnable removeFilter =
        dropMessages(
            receivers,
            IntStream.range(0, 256).filter(id -> random.nextInt(6) == 0).boxed().toList());
    return () -> {
      removeFilter.run();
      receivers.forEach(lossyReceivers::remove);
    };
  }

  Runnable degradeLinks() {
    network.setConditions(
        new Conditions(
            random.nextDouble(0.3),
            random.nextDouble(0.2),
            random.nextDouble(0.5),
            1L << random.nextInt(13)));
    return () -> network.setConditions(Conditions.HEALTHY);
  }

  private Runnable dropMessages(List<NodeId> receivers, List<Integer> messageIds) {
    cluster.getSimulator().trace(() -> "drop messages " + messageIds + " to " + receivers);
    return addFilter(
        (sender, receiver, id) -> !receivers.contains(receiver) || !messageIds.contains(id));
  }

  private Runnable addFilter(FrameFilter filter) {
    filters.add(filter);
    network.setFrameFilter(
        (sender, receiver, id) ->
            filters.stream().allMatch(each -> each.isDelivered(sender, receiver, id)));
    return () -> filters.remove(filter);
  }

  private Runnable blockLinks(BiPredicate<NodeId, NodeId> isBlocked) {
    List<List<NodeId>> links = new ArrayList<>();
    for (NodeId sender : listAddresses()) {
      for (NodeId receiver : listAddresses()) {
        if (isBlocked.test(sender, receiver)) {
          network.blockLink(sender, receiver);
          links.add(List.of(sender, receiver));
        }
      }
    }
    cluster.getSimulator().trace(() -> "block links " + links);
    links.forEach(link -> faultCountsByLink.merge(link, 1, Integer::sum));
    return () -> links.forEach(this::releaseLink);
  }

  private void releaseLink(List<NodeId> link) {
    if (faultCountsByLink.merge(link, -1, Integer::sum) == 0) {
      network.unblockLink(link.get(0), link.get(1));
    }
  }

  private List<NodeId> listAddresses() {
    return cluster.getHostsAndClones().stream().map(SimulatedHost::getAddress).toList();
  }

  /** Selects each node with probability {@code 1 / inverseProbability}. */
  private List<NodeId> drawNodes(int inverseProbability) {
    return listAddresses().stream()
        .filter(node -> random.nextInt(inverseProbability) == 0)
        .toList();
  }
}
