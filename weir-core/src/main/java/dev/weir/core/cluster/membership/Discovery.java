package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.runtime.Futures;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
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
 * they name, once a second; every node remembers the recent announcements. A process at an
 * unrecorded address counts as unjoined.
 */
final class Discovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
  private static final long ANNOUNCE_INTERVAL_MS = 1_000;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_UNJOINED_COUNT = 10_000;

  /** Bounds the announcements of a seed, which every node of a new cluster has contacted. */
  private static final int MAX_CONTACT_COUNT = 16;

  /**
   * @param epoch 0 if the responder is unjoined too
   * @param movedVoters announced under a voter's name at an unrecorded address
   */
  record AnnounceReply(
      long epoch,
      JoinStatus joinStatus,
      List<NodeDescriptor> voters,
      List<NodeDescriptor> movedVoters) {}

  /**
   * The responder announces itself to its {@code contacts}, and hears from the {@code unjoined}
   * nodes.
   *
   * @param protocolVersion the highest that the responder speaks
   */
  record KnownNodes(
      NodeDescriptor self,
      long epoch,
      List<NodeDescriptor> contacts,
      List<NodeDescriptor> unjoined,
      int protocolVersion) {
    List<NodeDescriptor> listNodes() {
      return Stream.concat(contacts.stream(), unjoined.stream()).toList();
    }
  }

  private record Announcement(NodeDescriptor node, long nanos) {}

  static final RpcMethod<NodeDescriptor, AnnounceReply> ANNOUNCE =
      RpcMethod.ofJson(
          22,
          "announce node",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          NodeDescriptor.class,
          AnnounceReply.class);
  static final RpcMethod<Boolean, KnownNodes> LIST_KNOWN_NODES =
      RpcMethod.ofJson(
          23,
          "list nodes",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Boolean.class,
          KnownNodes.class);

  private final NodeContext context;
  private final ViewStore views;
  private final ViewGossip gossip;
  private final Map<NodeId, Announcement> unjoined = new TreeMap<>();
  private final Map<NodeId, NodeDescriptor> contacts = new LinkedHashMap<>();
  private final Set<NodeId> unawareResponders = new HashSet<>();

  /**
   * The voters that this process dials at their announced addresses instead of the recorded ones.
   */
  private final Map<NodeId, Announcement> redirectedVoters = new TreeMap<>();

  private List<NodeId> clusterVoters = List.of();
  private @Nullable String problem;

  /** See {@link Membership#awaitUnusableName}. */
  final CompletableFuture<Void> unusableName = new CompletableFuture<>();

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
    context.loop().scheduleRepeating(ANNOUNCE_INTERVAL_MS, this::runRound);
  }

  private void runRound() {
    ClusterView view = views.getView();
    Set<NodeId> recipients = new LinkedHashSet<>(contacts.keySet());
    if (view != null) {
      expireRedirects(view);
      view.getControl().voters().forEach(voter -> recipients.add(voter.node()));
    }
    recipients.forEach(this::announceTo);
  }

  private boolean isUnjoined() {
    ClusterView view = views.getView();
    return view == null
        || (view.hasAddressConflict(context.self()) && isJoinable(view, context.self()));
  }

  boolean hasAnnounced(NodeDescriptor node) {
    Announcement announcement = unjoined.get(node.id());
    return announcement != null
        && announcement.node().hasSameNameAndAddress(node)
        && !isExpired(announcement);
  }

  /**
   * Returns, sorted by name, the running unjoined nodes that have announced themselves to this one.
   */
  private List<NodeDescriptor> getUnjoinedNodes() {
    expireAnnouncements();
    ClusterView view = views.getView();
    return unjoined.values().stream()
        .map(Announcement::node)
        .filter(node -> view == null || isJoinable(view, node))
        .toList();
  }

  /** A banned voter can have a successor, whose report lets a rebooted voter recover. */
  private static boolean isJoinable(ClusterView view, NodeDescriptor node) {
    return switch (JoinStatus.of(view, node)) {
      case UNKNOWN, ADDRESS_CONFLICT -> true;
      case BANNED -> view.getControl().isVoter(node.id());
      case MEMBER -> false;
    };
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
        context.self(),
        views.getEpoch(),
        List.copyOf(contacts.values()),
        getUnjoinedNodes(),
        context.network().getProtocolVersions().max());
  }

  private void expireAnnouncements() {
    unjoined.values().removeIf(this::isExpired);
  }

  private boolean isExpired(Announcement announcement) {
    return context.loop().getNanos() - announcement.nanos() > EXPIRY_NANOS;
  }

  /** Voters that have moved together must reach each other before any address can be recorded. */
  private void redirectVoters(ClusterView view, List<NodeDescriptor> movedVoters) {
    for (NodeDescriptor voter : movedVoters) {
      if (!voter.id().equals(context.selfId()) && view.hasAddressConflict(voter)) {
        redirectedVoters.put(voter.id(), new Announcement(voter, context.loop().getNanos()));
        context.network().registerAddress(voter);
      }
    }
  }

  private void expireRedirects(ClusterView view) {
    for (Announcement redirect :
        redirectedVoters.values().stream().filter(this::isExpired).toList()) {
      redirectedVoters.remove(redirect.node().id());
      Member member = view.getMember(redirect.node().id());
      if (member != null) {
        context.network().registerAddress(member.descriptor());
      }
    }
  }

  private void onPeerIdentified(NodeDescriptor peer) {
    if (isUnjoined() && !peer.id().equals(context.selfId())) {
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
      return new AnnounceReply(0, JoinStatus.UNKNOWN, List.of(), List.of());
    }
    List<NodeDescriptor> voters =
        view.getControl().voters().stream()
            .map(voter -> view.getMember(voter.node()))
            .filter(Objects::nonNull)
            .map(Member::descriptor)
            .toList();
    List<NodeDescriptor> movedVoters =
        voters.stream()
            .map(voter -> unjoined.get(voter.id()))
            .filter(Objects::nonNull)
            .map(Announcement::node)
            .filter(voter -> hasAnnounced(voter) && view.hasAddressConflict(voter))
            .toList();
    return new AnnounceReply(view.getEpoch(), JoinStatus.of(view, node), voters, movedVoters);
  }

  private void announceTo(NodeId node) {
    if (!isUnjoined()) {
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
    ClusterView view = views.getView();
    if (view != null) {
      redirectVoters(view, reply.movedVoters());
    }
    if (reply.epoch() == 0 || view != null) {
      return;
    }
    clusterVoters = reply.voters().stream().map(NodeDescriptor::id).toList();
    for (NodeDescriptor voter : reply.voters()) {
      if (!voter.id().equals(context.selfId()) && contacts.put(voter.id(), voter) == null) {
        context.network().registerAddress(voter);
        announceTo(voter.id());
      }
    }
    switch (reply.joinStatus().allowsJoining(views.isAppointed)
        ? JoinStatus.MEMBER
        : reply.joinStatus()) {
      case MEMBER -> gossip.onEpochAnnounced(responder, reply.epoch());
      case BANNED -> {
        reportProblem("was removed from the cluster for good; start it under a new name");
        if (!clusterVoters.contains(context.selfId())) {
          unusableName.complete(null);
        }
      }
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
