package dev.weir.core.metadata;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes unjoined nodes known. An unjoined node greets its seeds, and the voters that they name,
 * once a second; every node remembers who has greeted it recently.
 */
final class Discovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
  private static final long GREETING_INTERVAL_MS = 1_000;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_UNJOINED_COUNT = 10_000;

  /** Bounds the greetings of a seed, which every node of a new cluster has contacted. */
  private static final int MAX_CONTACT_COUNT = 16;

  /** {@code epoch} is 0 if the responder is unjoined too. */
  record GreetingReply(long epoch, Standing standing, List<NodeDescriptor> voters) {}

  /** The responder greets its {@code contacts}, and is greeted by the {@code unjoined} nodes. */
  record Acquaintances(
      NodeDescriptor self,
      long epoch,
      List<NodeDescriptor> contacts,
      List<NodeDescriptor> unjoined) {
    List<NodeDescriptor> listNodes() {
      return Stream.concat(contacts.stream(), unjoined.stream()).toList();
    }
  }

  private record Sighting(NodeDescriptor node, long nanos) {}

  private static final RpcMethod<NodeDescriptor, GreetingReply> GREET =
      RpcMethod.ofJson(
          22, "greet", TrafficClass.CONTROL, NodeDescriptor.class, GreetingReply.class);
  static final RpcMethod<Boolean, Acquaintances> LIST_ACQUAINTANCES =
      RpcMethod.ofJson(23, "list nodes", TrafficClass.CONTROL, Boolean.class, Acquaintances.class);

  private final NodeContext context;
  private final ViewStore views;
  private final ViewGossip gossip;
  private final Map<NodeId, Sighting> unjoined = new TreeMap<>();
  private final Map<NodeId, NodeDescriptor> contacts = new LinkedHashMap<>();
  private List<NodeId> clusterVoters = List.of();
  private @Nullable String problem;

  Discovery(NodeContext context, ViewStore views, ViewGossip gossip) {
    this.context = context;
    this.views = views;
    this.gossip = gossip;
    context
        .rpc()
        .register(GREET, (sender, node) -> CompletableFuture.completedFuture(answerGreeting(node)));
    context
        .rpc()
        .register(
            LIST_ACQUAINTANCES,
            (sender, unused) -> CompletableFuture.completedFuture(listAcquaintances()));
    context.messenger().addPeerIdentifiedListener(this::onPeerIdentified);
  }

  void start() {
    context
        .loop()
        .scheduleRepeating(
            GREETING_INTERVAL_MS, () -> List.copyOf(contacts.keySet()).forEach(this::greetNode));
  }

  /** Returns, sorted by name, the running unjoined nodes that have greeted this one. */
  private List<NodeDescriptor> getUnjoinedNodes() {
    expireSightings();
    ClusterView view = views.getView();
    return unjoined.values().stream()
        .map(Sighting::node)
        .filter(node -> view == null || isJoinable(Standing.of(view, node)))
        .toList();
  }

  private static boolean isJoinable(Standing standing) {
    return standing == Standing.UNKNOWN || standing == Standing.ADDRESS_CONFLICT;
  }

  /** Returns the voters of the cluster that this unjoined node's seeds belong to, if any. */
  List<NodeId> getClusterVoters() {
    return clusterVoters;
  }

  /** Returns why this node cannot join, if it cannot. */
  @Nullable String getProblem() {
    return views.getView() == null ? problem : null;
  }

  private Acquaintances listAcquaintances() {
    return new Acquaintances(
        context.self(), views.getEpoch(), List.copyOf(contacts.values()), getUnjoinedNodes());
  }

  private void expireSightings() {
    long now = context.loop().getNanos();
    unjoined.values().removeIf(sighting -> now - sighting.nanos() > EXPIRY_NANOS);
  }

  private void onPeerIdentified(NodeDescriptor peer) {
    if (views.getView() == null && !peer.id().equals(context.selfId())) {
      if (contacts.size() < MAX_CONTACT_COUNT) {
        contacts.put(peer.id(), peer);
      }
      greetNode(peer.id());
    }
  }

  private GreetingReply answerGreeting(NodeDescriptor node) {
    if (unjoined.size() >= MAX_UNJOINED_COUNT) {
      expireSightings();
    } else {
      unjoined.put(node.id(), new Sighting(node, context.loop().getNanos()));
    }
    ClusterView view = views.getView();
    if (view == null) {
      return new GreetingReply(0, Standing.UNKNOWN, List.of());
    }
    List<NodeDescriptor> voters =
        view.getControl().voters().stream()
            .map(voter -> view.getMember(voter.node()))
            .filter(Objects::nonNull)
            .map(Member::descriptor)
            .toList();
    return new GreetingReply(view.getEpoch(), Standing.of(view, node), voters);
  }

  private void greetNode(NodeId node) {
    if (views.getView() != null) {
      contacts.clear();
      return;
    }
    Futures.handleOutcome(
        context.loop(),
        context.rpc().call(node, GREET, context.self(), GREETING_INTERVAL_MS),
        reply -> onGreetingReply(node, reply),
        failure -> LOGGER.debug("{}", failure.getMessage()));
  }

  private void onGreetingReply(NodeId responder, GreetingReply reply) {
    if (reply.epoch() == 0 || views.getView() != null) {
      return;
    }
    clusterVoters = reply.voters().stream().map(NodeDescriptor::id).toList();
    for (NodeDescriptor voter : reply.voters()) {
      if (!voter.id().equals(context.selfId()) && contacts.put(voter.id(), voter) == null) {
        context.network().registerAddress(voter);
        greetNode(voter.id());
      }
    }
    switch (reply.standing()) {
      case MEMBER -> gossip.onEpochAnnounced(responder, reply.epoch());
      case BANNED ->
          reportProblem("was removed from the cluster for good; start it under a new name");
      case ADDRESS_CONFLICT ->
          reportProblem(
              "is a member at another address, and this data directory is empty; if this process"
                  + " succeeds that one, run: weir node replace "
                  + context.selfId());
      case UNKNOWN -> problem = null;
    }
  }

  private void reportProblem(String predicate) {
    String message = "node " + context.selfId() + " " + predicate;
    if (!message.equals(problem)) {
      problem = message;
      LOGGER.error("{}", message);
    }
  }
}
