package dev.weir.core.metadata;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.runtime.Futures;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes unjoined nodes known. An unjoined node announces itself to its seeds, and the voters that
 * they name, once a second; every node remembers the recent announcements.
 */
final class Discovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
  private static final long ANNOUNCE_INTERVAL_MS = 1_000;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_UNJOINED_COUNT = 10_000;

  /** Bounds the announcements of a seed, which every node of a new cluster has contacted. */
  private static final int MAX_CONTACT_COUNT = 16;

  /** {@code epoch} is 0 if the responder is unjoined too. */
  record AnnounceReply(long epoch, JoinStatus joinStatus, List<NodeDescriptor> voters) {}

  /**
   * The responder announces itself to its {@code contacts}, and hears from the {@code unjoined}
   * nodes.
   */
  record KnownNodes(
      NodeDescriptor self,
      long epoch,
      List<NodeDescriptor> contacts,
      List<NodeDescriptor> unjoined) {
    List<NodeDescriptor> listNodes() {
      return Stream.concat(contacts.stream(), unjoined.stream()).toList();
    }
  }

  private record Announcement(NodeDescriptor node, long nanos) {}

  static final RpcMethod<NodeDescriptor, AnnounceReply> ANNOUNCE =
      RpcMethod.ofJson(
          22, "announce node", TrafficClass.CONTROL, NodeDescriptor.class, AnnounceReply.class);
  static final RpcMethod<Boolean, KnownNodes> LIST_KNOWN_NODES =
      RpcMethod.ofJson(23, "list nodes", TrafficClass.CONTROL, Boolean.class, KnownNodes.class);

  private final NodeContext context;
  private final ViewStore views;
  private final ViewGossip gossip;
  private final Map<NodeId, Announcement> unjoined = new TreeMap<>();
  private final Map<NodeId, NodeDescriptor> contacts = new LinkedHashMap<>();
  private final Set<NodeId> unawareResponders = new HashSet<>();
  private List<NodeId> clusterVoters = List.of();
  private @Nullable String problem;

  Discovery(NodeContext context, ViewStore views, ViewGossip gossip) {
    this.context = context;
    this.views = views;
    this.gossip = gossip;
    context
        .rpc()
        .register(
            ANNOUNCE,
            (sender, node) -> CompletableFuture.completedFuture(handleAnnouncement(node)));
    context
        .rpc()
        .register(
            LIST_KNOWN_NODES,
            (sender, unused) -> CompletableFuture.completedFuture(listKnownNodes()));
    context.messenger().addPeerIdentifiedListener(this::onPeerIdentified);
  }

  void start() {
    context
        .loop()
        .scheduleRepeating(
            ANNOUNCE_INTERVAL_MS, () -> List.copyOf(contacts.keySet()).forEach(this::announceTo));
  }

  /**
   * Returns, sorted by name, the running unjoined nodes that have announced themselves to this one.
   */
  private List<NodeDescriptor> getUnjoinedNodes() {
    expireAnnouncements();
    ClusterView view = views.getView();
    return unjoined.values().stream()
        .map(Announcement::node)
        .filter(node -> view == null || isJoinable(JoinStatus.of(view, node)))
        .toList();
  }

  private static boolean isJoinable(JoinStatus joinStatus) {
    return joinStatus == JoinStatus.UNKNOWN || joinStatus == JoinStatus.ADDRESS_CONFLICT;
  }

  /** Returns the voters of the cluster that this unjoined node's seeds belong to, if any. */
  List<NodeId> getClusterVoters() {
    return clusterVoters;
  }

  /** Returns why this node cannot join, if it cannot. */
  @Nullable String getProblem() {
    return views.getView() == null ? problem : null;
  }

  private KnownNodes listKnownNodes() {
    return new KnownNodes(
        context.self(), views.getEpoch(), List.copyOf(contacts.values()), getUnjoinedNodes());
  }

  private void expireAnnouncements() {
    long now = context.loop().getNanos();
    unjoined.values().removeIf(announcement -> now - announcement.nanos() > EXPIRY_NANOS);
  }

  private void onPeerIdentified(NodeDescriptor peer) {
    if (views.getView() == null && !peer.id().equals(context.selfId())) {
      if (contacts.size() < MAX_CONTACT_COUNT) {
        contacts.put(peer.id(), peer);
      }
      announceTo(peer.id());
    }
  }

  private AnnounceReply handleAnnouncement(NodeDescriptor node) {
    if (unjoined.size() >= MAX_UNJOINED_COUNT) {
      expireAnnouncements();
    } else {
      unjoined.put(node.id(), new Announcement(node, context.loop().getNanos()));
    }
    ClusterView view = views.getView();
    if (view == null) {
      return new AnnounceReply(0, JoinStatus.UNKNOWN, List.of());
    }
    List<NodeDescriptor> voters =
        view.getControl().voters().stream()
            .map(voter -> view.getMember(voter.node()))
            .filter(Objects::nonNull)
            .map(Member::descriptor)
            .toList();
    return new AnnounceReply(view.getEpoch(), JoinStatus.of(view, node), voters);
  }

  private void announceTo(NodeId node) {
    if (views.getView() != null) {
      contacts.clear();
      return;
    }
    Futures.handleOutcome(
        context.loop(),
        context.rpc().call(node, ANNOUNCE, context.self(), ANNOUNCE_INTERVAL_MS),
        reply -> onAnnounceReply(node, reply),
        failure -> LOGGER.debug("{}", failure.getMessage()));
  }

  private void onAnnounceReply(NodeId responder, AnnounceReply reply) {
    if (reply.epoch() == 0 || views.getView() != null) {
      return;
    }
    clusterVoters = reply.voters().stream().map(NodeDescriptor::id).toList();
    for (NodeDescriptor voter : reply.voters()) {
      if (!voter.id().equals(context.selfId()) && contacts.put(voter.id(), voter) == null) {
        context.network().registerAddress(voter);
        announceTo(voter.id());
      }
    }
    switch (reply.joinStatus()) {
      case MEMBER -> gossip.onEpochAnnounced(responder, reply.epoch());
      case BANNED ->
          reportProblem("was removed from the cluster for good; start it under a new name");
      case ADDRESS_CONFLICT ->
          reportProblem(
              "is a member at another address, and this data directory is empty; if this process"
                  + " succeeds that one, run: weir node replace "
                  + context.selfId());
      case UNKNOWN -> {
        problem = null;
        // A single responder may have a view from before this node was added.
        unawareResponders.add(responder);
        views.isNewMember |=
            2 * clusterVoters.stream().filter(unawareResponders::contains).count()
                > clusterVoters.size();
      }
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
