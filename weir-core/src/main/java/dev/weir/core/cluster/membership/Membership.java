package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.Topology;
import dev.weir.core.ring.Voter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's membership: its persisted view, the gossip that keeps it current, and discovery while
 * it has none. It serves the view with no metadata quorum, from the moment it is constructed.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Membership implements Topology {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);

  /** Whether this node belongs to a cluster. */
  public enum State {
    UNJOINED,
    MEMBER,
    REMOVED
  }

  /** {@code problem} is a misconfiguration that needs an operator. */
  public record Status(State state, @Nullable String problem, long epoch, long durableEpoch) {}

  private final NodeContext context;
  private final ViewStore views;
  private final ViewGossip gossip;
  private final Discovery discovery;
  private final AddressGuard addressGuard;
  private final DirectoryMembership directory;
  private final PresentHosts presentHosts = new PresentHosts();
  private final Set<NodeId> foreignNodes = new TreeSet<>();
  private MemberList registeredMemberList = new MemberList(List.of(), List.of());

  /** Throws {@link IllegalArgumentException} if the data directory belongs to another node. */
  public Membership(NodeContext context) {
    this.context = context;
    this.views = new ViewStore(context);
    this.addressGuard = new AddressGuard(context);
    this.gossip = new ViewGossip(context, views, addressGuard);
    this.discovery = new Discovery(context, views, gossip);
    addressGuard.installFilters(discovery::hasAnnounced);
    presentHosts.recordProcess(context.self());
    context.messenger().addPeerIdentifiedListener(presentHosts::recordProcess);
    views.addListener(this::configureNetwork);
    views.addListener(this::followProtocol);
    UpgradeTracker.serveReports(context, views);
    context.messenger().addForeignFrameListener(this::onForeignFrame);
    configureNetwork();
    followProtocol();
    this.directory = new DirectoryMembership(context, this);
  }

  public void start() {
    gossip.start();
    discovery.start();
  }

  @Override
  public @Nullable ClusterView getView() {
    return views.getView();
  }

  @Override
  public @Nullable ClusterView getDurableView() {
    return views.getDurableView();
  }

  @Override
  public void addListener(Runnable listener) {
    views.addListener(listener);
  }

  @Override
  public boolean isReplayingViews() {
    return gossip.isReplayingViews();
  }

  @Override
  public void onEpochMismatch(NodeId peer) {
    gossip.onEpochMismatch(peer);
  }

  public Status getStatus() {
    ClusterView view = getView();
    State state =
        view == null
            ? State.UNJOINED
            : view.isBanned(context.selfId()) ? State.REMOVED : State.MEMBER;
    String problem =
        isSurroundedByForeignNodes()
            ? describeForeignCluster()
            : view == null ? discovery.getProblem() : addressGuard.getProblem();
    return new Status(state, problem, views.getEpoch(), views.getDurableEpoch());
  }

  /**
   * Completes if this directory has never joined and its name is banned. A banned voter's name
   * stays usable, since the recovery of the metadata log can need it.
   */
  public CompletableFuture<Void> awaitUnusableName() {
    return discovery.unusableName;
  }

  /** Returns whether no earlier process was a member under this node's name. */
  public boolean isNewMember() {
    return views.isNewMember;
  }

  @Override
  public boolean sharesHost(ClusterView view, NodeId left, NodeId right) {
    ClusterView latest = Objects.requireNonNull(getView());
    return view.sharesHost(left, right) || presentHosts.sharesHost(latest, left, right);
  }

  @Override
  public boolean isUnrecorded(NodeId node) {
    return addressGuard.isUnrecorded(node)
        || (addressGuard.getProblem() != null && node.equals(context.selfId()));
  }

  /**
   * Returns the members that can acknowledge a request with this one, as of the last view in which
   * this directory was the member.
   */
  public List<NodeDescriptor> listLastKnownPeers() {
    return directory.listPeers();
  }

  DirectoryMembership getDirectory() {
    return directory;
  }

  ViewStore getViewStore() {
    return views;
  }

  void onEpochLearned(NodeId node, long epoch) {
    gossip.onEpochAnnounced(node, Math.max(epoch, views.getEpoch()));
  }

  List<NodeId> listVoters() {
    ClusterView view = getView();
    return view == null
        ? discovery.getClusterVoters()
        : view.getControl().voters().stream().map(Voter::node).toList();
  }

  private void configureNetwork() {
    ClusterView view = getView();
    addressGuard.followView(view);
    if (view == null || view.getMemberList().equals(registeredMemberList)) {
      return;
    }
    context.messenger().setClusterId(view.getClusterId());
    for (Member member : view.getMembers()) {
      Member previous = registeredMemberList.getMember(member.id());
      if (previous == null || !previous.descriptor().hasSameNameAndAddress(member.descriptor())) {
        context.network().registerAddress(member.descriptor());
      }
    }
    if (view.isBanned(context.selfId()) && !registeredMemberList.isBanned(context.selfId())) {
      LOGGER.warn("node {} has been removed from the cluster for good", context.selfId());
    }
    registeredMemberList = view.getMemberList();
  }

  private void followProtocol() {
    ClusterView view = getView();
    if (view == null) {
      return;
    }
    context.network().requireProtocolVersion(view.getControl().protocol().requiredVersion());
  }

  private void onForeignFrame(NodeId sender, long clusterId) {
    if (foreignNodes.add(sender)) {
      LOGGER.error(
          "refusing node {}: it belongs to cluster {}, and this node to cluster {}",
          sender,
          Long.toHexString(clusterId),
          Long.toHexString(context.messenger().getClusterId()));
      // Tells the sender, which would otherwise see only silence.
      gossip.onEpochMismatch(sender);
    }
  }

  /** It proves no wrong directory: the seeds may be outdated, and the own cluster still down. */
  public boolean isSurroundedByForeignNodes() {
    return !foreignNodes.isEmpty() && !gossip.hasHeardFromCluster();
  }

  private String describeForeignCluster() {
    return ("the data directory of node %s belongs to another cluster than nodes %s;"
            + " check --seeds and --data-dir, and start the other members")
        .formatted(context.selfId(), foreignNodes);
  }
}
