package dev.weir.core.cluster.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.NOT_JOINED;

import dev.weir.core.cluster.absence.MemberPoll;
import dev.weir.core.cluster.transfer.TransferLog;
import dev.weir.core.cluster.transfer.TransferMonitor;
import dev.weir.core.cluster.transfer.TransferPlanner;
import dev.weir.core.cluster.transfer.TransferStatus;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.HangFault;
import dev.weir.core.ring.InSyncChange;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.TransferState;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.Setting;
import dev.weir.core.user.User;
import dev.weir.core.user.UserChange;
import io.microraft.RaftRole;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator commands on membership, transfers and users. They work on any node, are idempotent,
 * and fail with {@link ClusterOperationException}.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClusterOperations implements TransferLog {
  public static final List<Setting<?>> SETTINGS =
      List.of(TransferPlanner.STALL_TIMEOUT_MS, TransferPlanner.CONCURRENCY, Absence.TIMEOUT_MS);

  private static final long QUERY_TIMEOUT_MS = 1_500;
  private static final long DISCOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long HOST_DISCOVERY_INTERVAL_MS = 3_000;

  /** Covers the restart of nodes that have just found their names banned. */
  private static final int MAX_EMPTY_HOST_ROUND_COUNT = 4;

  private static final long DISCOVERY_POLL_INTERVAL_MS = 100;
  private static final long UNUSED_TRANSFER_ID = 0;

  private final NodeContext context;
  private final Membership membership;
  private final ClusterInitializer initializer;
  private final TransferMonitor monitor;
  private final CommandServer server;
  private final CommandClient client;
  private final SuccessorAdmission admission;
  private final DescriptorPublisher publisher;

  public ClusterOperations(
      NodeContext context, Membership membership, DataLossCheck lossCheck, MemberPoll poll) {
    this.context = context;
    this.membership = membership;
    this.initializer = new ClusterInitializer(context, membership.getViewStore());
    this.monitor = new TransferMonitor(context, membership);
    this.server = new CommandServer(context, membership.getViewStore(), monitor, lossCheck, poll);
    this.client = new CommandClient(context, membership);
    this.publisher = new DescriptorPublisher(context, membership, client);
    this.admission = new SuccessorAdmission(context, membership, client, lossCheck);
  }

  public void start() {
    monitor.start();
    server.start();
    publisher.start();
  }

  /**
   * Forms the first ring from the running nodes, unless one of them is in a cluster already.
   *
   * @param expectedNodeCount waits up to 60 s for this many nodes; 0 takes those that run now
   * @param partitionCount a power of two, or 0 for the default
   */
  public CompletableFuture<OperationResult> initCluster(
      int expectedNodeCount, int partitionCount, boolean dryRun) {
    return initializer.initCluster(expectedNodeCount, partitionCount, dryRun);
  }

  public CompletableFuture<OperationResult> addNodes(List<NodeId> nodes, boolean dryRun) {
    return addNodes(nodes, ChangeFlags.of(false, false, dryRun));
  }

  /** Joins running nodes, and completes once their first transfers are in the view. */
  public CompletableFuture<OperationResult> addNodes(List<NodeId> nodes, ChangeFlags flags) {
    return resolveNodes(nodes, context.loop().getNanos())
        .thenCompose(
            descriptors -> client.sendCommand(new MetadataCommand.AddNodes(descriptors, flags)));
  }

  /** Joins the running nodes of the hosts in one update. */
  public CompletableFuture<OperationResult> addHosts(List<String> hostIds, ChangeFlags flags) {
    return resolveHosts(hostIds)
        .thenCompose(nodes -> client.sendCommand(new MetadataCommand.AddNodes(nodes, flags)));
  }

  private CompletableFuture<List<NodeDescriptor>> resolveHosts(List<String> hostIds) {
    return resolveHosts(hostIds, -1, MAX_EMPTY_HOST_ROUND_COUNT);
  }

  /** The nodes of a host start together, so their list is taken once it has stopped growing. */
  private CompletableFuture<List<NodeDescriptor>> resolveHosts(
      List<String> hostIds, int previousCount, int remainingRoundCount) {
    return collectDiscoveredNodes(membership.listVoters())
        .thenCompose(
            known -> {
              ClusterView view = membership.getView();
              if (view != null) {
                view.getMembers().forEach(member -> known.put(member.id(), member.descriptor()));
                known.keySet().removeIf(view::isBanned);
              }
              List<NodeDescriptor> nodes =
                  hostIds.stream()
                      .distinct()
                      .flatMap(id -> Hosts.selectNodes(known.values(), id).stream())
                      .toList();
              List<String> emptyHostIds =
                  hostIds.stream()
                      .filter(id -> Hosts.selectNodes(known.values(), id).isEmpty())
                      .toList();
              if (nodes.size() > previousCount
                  || (!emptyHostIds.isEmpty() && remainingRoundCount > 0)) {
                return context
                    .loop()
                    .delayMillis(HOST_DISCOVERY_INTERVAL_MS)
                    .thenCompose(
                        unused -> resolveHosts(hostIds, nodes.size(), remainingRoundCount - 1));
              }
              if (!emptyHostIds.isEmpty()) {
                throw new ClusterOperationException(
                    INVALID,
                    "no node that can join runs on host '"
                        + emptyHostIds.get(0)
                        + "'; start `weir host run` there with --seeds and empty directories");
              }
              return CompletableFuture.completedFuture(nodes);
            });
  }

  /** As {@link #removeNodes}, for all nodes of the hosts. */
  public CompletableFuture<OperationResult> removeHosts(List<String> hostIds, ChangeFlags flags) {
    return listRespondingNodes(listKnownMembers(hostIds), flags)
        .thenCompose(
            responding ->
                client.sendCommand(new MetadataCommand.RemoveHosts(hostIds, responding, flags)));
  }

  /** This node's view may be outdated, so the leader decides which hosts exist. */
  private List<NodeId> listKnownMembers(List<String> hostIds) {
    ClusterView view = membership.getView();
    return view == null
        ? List.of()
        : view.getMembers().stream()
            .filter(it -> hostIds.contains(view.getHostId(it)))
            .map(Member::id)
            .toList();
  }

  /** Starts the removal of all {@code nodes} in one update. */
  public CompletableFuture<OperationResult> removeNodes(List<NodeId> nodes, ChangeFlags flags) {
    return listRespondingNodes(nodes, flags)
        .thenCompose(
            responding ->
                client.sendCommand(new MetadataCommand.RemoveNodes(nodes, responding, flags)));
  }

  private CompletableFuture<List<NodeId>> listRespondingNodes(
      List<NodeId> nodes, ChangeFlags flags) {
    ClusterView view = membership.getView();
    return flags.force() || view == null
        ? CompletableFuture.completedFuture(List.of())
        : monitor.listRespondingNodes(
            nodes.stream().filter(it -> view.getMember(it) != null && !view.isBanned(it)).toList());
  }

  /** Moves the partitions of {@code nodes} to as many unjoined nodes, in one update. */
  public CompletableFuture<OperationResult> replaceNodes(
      List<NodeId> nodes, List<NodeId> replacements, ChangeFlags flags) {
    long distinctCount = Stream.concat(nodes.stream(), replacements.stream()).distinct().count();
    if (nodes.size() != replacements.size() || distinctCount != 2L * nodes.size()) {
      return ClusterOperationException.createFailedFuture(
          INVALID,
          "each of %s needs one replacement, and all names must differ, but got %s"
              .formatted(nodes, replacements));
    }
    return resolveNodes(replacements, context.loop().getNanos())
        .thenCompose(found -> sendReplacement(nodes, found, flags));
  }

  /** As {@link #replaceNodes}, for all nodes of the hosts. Their numbers of nodes may differ. */
  public CompletableFuture<OperationResult> replaceHosts(
      List<String> hostIds, List<String> newHostIds, ChangeFlags flags) {
    long distinctCount = Stream.concat(hostIds.stream(), newHostIds.stream()).distinct().count();
    if (hostIds.size() != newHostIds.size() || distinctCount != 2L * hostIds.size()) {
      return ClusterOperationException.createFailedFuture(
          INVALID,
          "each of %s needs one replacement, and all ids must differ, but got %s"
              .formatted(hostIds, newHostIds));
    }
    return resolveHosts(newHostIds)
        .thenCompose(
            found -> {
              ClusterView view = membership.getView();
              if (view == null) {
                throw new ClusterOperationException(
                    NOT_JOINED, "node " + context.selfId() + " is no member; use another --host");
              }
              return sendReplacement(Hosts.requireMemberIds(view, hostIds), found, flags);
            });
  }

  private CompletableFuture<OperationResult> sendReplacement(
      List<NodeId> nodes, List<NodeDescriptor> replacements, ChangeFlags flags) {
    return listRespondingNodes(nodes, flags)
        .thenCompose(
            responding ->
                client.sendCommand(
                    new MetadataCommand.ReplaceNodes(nodes, replacements, responding, flags)));
  }

  /** Starts a removal, which is finished when the view no longer lists {@code node}. */
  public CompletableFuture<OperationResult> removeNode(NodeId node, boolean force, boolean dryRun) {
    return removeNode(node, force, false, dryRun);
  }

  /** With {@code acceptDataLoss}, a forced removal skips the {@link DataLossCheck}. */
  public CompletableFuture<OperationResult> removeNode(
      NodeId node, boolean force, boolean acceptDataLoss, boolean dryRun) {
    return removeNodes(List.of(node), ChangeFlags.of(force, acceptDataLoss, dryRun));
  }

  /**
   * Moves the partitions of {@code node} to an unjoined node.
   *
   * @param replacement null for the unjoined node of the same name
   */
  public CompletableFuture<OperationResult> replaceNode(
      NodeId node, @Nullable NodeId replacement, boolean dryRun) {
    return replaceNode(node, replacement, false, dryRun);
  }

  /** With {@code acceptDataLoss}, the replacement skips the {@link DataLossCheck}. */
  public CompletableFuture<OperationResult> replaceNode(
      NodeId node, @Nullable NodeId replacement, boolean acceptDataLoss, boolean dryRun) {
    Function<NodeDescriptor, MetadataCommand.ReplaceNode> createCommand =
        successor -> new MetadataCommand.ReplaceNode(node, successor, acceptDataLoss, dryRun);
    if (replacement != null && !replacement.equals(node)) {
      return replaceNodes(
          List.of(node), List.of(replacement), ChangeFlags.of(false, acceptDataLoss, dryRun));
    }
    return collectDiscoveredNodes(membership.listVoters())
        .thenCompose(
            discovered -> {
              NodeDescriptor successor = discovered.get(node);
              return successor == null
                  ? confirmNoSuccessorNeeded(node)
                  : getQuorumStatus()
                      .thenCompose(
                          quorum ->
                              admission.admitSuccessor(
                                  createCommand.apply(successor), quorum, discovered.keySet()));
            });
  }

  /** Answers the repetition of a replacement that has taken effect, and fails otherwise. */
  private CompletableFuture<OperationResult> confirmNoSuccessorNeeded(NodeId node) {
    return Futures.toOptional(
            context.loop(),
            context.rpc().call(node, Discovery.LIST_KNOWN_NODES, true, QUERY_TIMEOUT_MS))
        .thenApply(
            reply -> {
              ClusterView view = membership.getView();
              if (view != null && view.isBanned(node)) {
                return OperationResult.of(false, "node " + node + " is removed already")
                    .withEpoch(view.getEpoch());
              }
              if (view != null
                  && reply.isPresent()
                  && JoinStatus.of(view, reply.get().self()) == JoinStatus.MEMBER) {
                return OperationResult.of(
                        false,
                        "node "
                            + node
                            + " runs at its recorded address already; to replace it by another node, add --with NEW_NAME")
                    .withEpoch(view.getEpoch());
              }
              throw new ClusterOperationException(
                  INVALID,
                  "no unjoined process is named "
                      + node
                      + "; start one with --seeds, or name another node with --with NEW_NAME");
            });
  }

  public CompletableFuture<OperationResult> abortTransfer(long transferId, boolean dryRun) {
    return client.sendCommand(new MetadataCommand.AbortTransfer(transferId, dryRun));
  }

  /**
   * Lets a transfer complete without its source. It has completed when its id is no longer listed.
   */
  public CompletableFuture<OperationResult> forceTransfer(long transferId, boolean dryRun) {
    return client.sendCommand(new MetadataCommand.ForceTransfer(transferId, dryRun));
  }

  @Override
  public CompletableFuture<OperationResult> advanceTransfer(
      long transferId, TransferState finished) {
    return client.sendCommand(new MetadataCommand.AdvanceTransfer(transferId, finished));
  }

  @Override
  public CompletableFuture<Long> readCommittedEpoch() {
    return advanceTransfer(UNUSED_TRANSFER_ID, TransferState.COPYING)
        .thenApply(OperationResult::epoch);
  }

  /**
   * Injects a fault: up to {@code count} transfers, running or later ones, hang halfway through
   * their copy. The caller checks that fault injection is enabled.
   *
   * @param node restricts the fault to transfers to or from this node, which need not exist yet
   */
  public CompletableFuture<OperationResult> hangTransfers(@Nullable NodeId node, int count) {
    if (count < 1) {
      return ClusterOperationException.createFailedFuture(
          INVALID, "the number of transfers to hang must be positive, but is " + count);
    }
    return client.sendCommand(
        new MetadataCommand.SetHangFault(new HangFault(node, count, List.of())));
  }

  public CompletableFuture<OperationResult> healTransfers() {
    return client.sendCommand(new MetadataCommand.SetHangFault(HangFault.NONE));
  }

  public CompletableFuture<OperationResult> addUser(User user) {
    return client.sendCommand(new MetadataCommand.AddUser(user));
  }

  public CompletableFuture<OperationResult> updateUser(String name, UserChange change) {
    return client.sendCommand(new MetadataCommand.UpdateUser(name, change));
  }

  public CompletableFuture<OperationResult> removeUser(String name) {
    return client.sendCommand(new MetadataCommand.RemoveUser(name));
  }

  public CompletableFuture<OperationResult> raiseLossEpoch(long minLossEpoch) {
    return client.sendCommand(new MetadataCommand.RaiseLossEpoch(minLossEpoch));
  }

  public CompletableFuture<OperationResult> changeInSyncReplicas(List<InSyncChange> changes) {
    return client.sendCommand(new MetadataCommand.ChangeInSyncReplicas(context.selfId(), changes));
  }

  /** Needs no metadata quorum. */
  public CompletableFuture<List<TransferStatus>> listTransfers() {
    return monitor.listTransfers();
  }

  /** Lists, by name, the running nodes that have not joined. Needs no metadata quorum. */
  public CompletableFuture<List<NodeDescriptor>> listDiscoveredNodes() {
    return collectDiscoveredNodes(membership.listVoters())
        .thenApply(nodes -> List.copyOf(nodes.values()));
  }

  private CompletableFuture<Map<NodeId, NodeDescriptor>> collectDiscoveredNodes(
      List<NodeId> voters) {
    Set<NodeId> nodes = new TreeSet<>(voters);
    nodes.add(context.selfId());
    return context
        .rpc()
        .callAll(nodes, Discovery.LIST_KNOWN_NODES, true, QUERY_TIMEOUT_MS)
        .thenApply(
            responses -> {
              Map<NodeId, NodeDescriptor> discovered = new TreeMap<>();
              for (Discovery.KnownNodes response : responses.values()) {
                response.unjoined().forEach(node -> discovered.put(node.id(), node));
                if (response.epoch() == 0 && response.self().equals(context.self())) {
                  discovered.put(context.selfId(), context.self());
                }
              }
              return discovered;
            });
  }

  /**
   * Finds the descriptors of members and unjoined nodes, and waits briefly for one that is
   * starting.
   */
  private CompletableFuture<List<NodeDescriptor>> resolveNodes(
      List<NodeId> nodes, long startNanos) {
    return collectDiscoveredNodes(membership.listVoters())
        .thenCompose(
            known -> {
              ClusterView view = membership.getView();
              if (view != null) {
                view.getMembers().forEach(member -> known.put(member.id(), member.descriptor()));
                nodes.forEach(node -> MembershipCommands.checkNotBanned(view, node));
              }
              List<NodeId> missing =
                  nodes.stream().filter(node -> !known.containsKey(node)).toList();
              if (missing.isEmpty()) {
                return CompletableFuture.completedFuture(nodes.stream().map(known::get).toList());
              }
              if (context.loop().getNanos() - startNanos > DISCOVERY_TIMEOUT_NANOS) {
                throw new ClusterOperationException(
                    INVALID,
                    "no running node is named "
                        + missing.get(0)
                        + "; start it with an empty directory and --seeds");
              }
              return context
                  .loop()
                  .delayMillis(DISCOVERY_POLL_INTERVAL_MS)
                  .thenCompose(unused -> resolveNodes(nodes, startNanos));
            });
  }

  /** Afterwards, this node's view is normally as new as the leader's answer. */
  public CompletableFuture<QuorumStatus> getQuorumStatus() {
    List<NodeId> voters = membership.listVoters();
    var statusCalls = context.rpc().callAll(voters, LocalVoter.GET_STATUS, true, QUERY_TIMEOUT_MS);
    return context
        .rpc()
        .callAll(voters, CommandServer.GET_BACKLOG, true, QUERY_TIMEOUT_MS)
        .thenCompose(
            backlogs -> {
              var leader =
                  backlogs.entrySet().stream()
                      .max(Comparator.comparingLong(it -> it.getValue().epoch()));
              long epoch =
                  membership.getView() == null
                      ? 0
                      : leader.map(it -> it.getValue().epoch()).orElse(0L);
              return statusCalls.thenCombine(
                  client.awaitEpoch(epoch),
                  (statuses, unused) ->
                      new QuorumStatus(
                          leader.isPresent(),
                          leader.isEmpty() && isElecting(voters, statuses),
                          leader.map(it -> it.getKey().name()).orElse(null),
                          describeVoters(voters, statuses),
                          leader.map(it -> it.getValue().pendingMoveCount()).orElse(-1),
                          leader.map(it -> it.getValue().rebalance()).orElse(null)));
            });
  }

  private static boolean isElecting(List<NodeId> voters, Map<NodeId, LocalVoter.Status> statuses) {
    long learnerCount =
        statuses.values().stream().filter(status -> status.role() == RaftRole.LEARNER).count();
    long electorCount =
        statuses.values().stream()
            .filter(status -> status.role() != RaftRole.LEARNER && status.hasRecentLeader())
            .count();
    return 2 * electorCount > voters.size() - learnerCount;
  }

  private static List<QuorumStatus.VoterStatus> describeVoters(
      List<NodeId> voters, Map<NodeId, LocalVoter.Status> statuses) {
    return voters.stream()
        .map(voter -> new QuorumStatus.VoterStatus(voter.name(), formatRole(statuses.get(voter))))
        .toList();
  }

  private static String formatRole(LocalVoter.@Nullable Status status) {
    if (status == null) {
      return "unreachable";
    }
    return status.role() == null ? "recovering" : status.role().name().toLowerCase(Locale.ROOT);
  }
}
