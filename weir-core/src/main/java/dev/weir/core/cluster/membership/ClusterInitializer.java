package dev.weir.core.cluster.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;

import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ControlState;
import dev.weir.core.ring.HangFault;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.PlacementSolver;
import dev.weir.core.ring.ProtocolState;
import dev.weir.core.ring.RingOrder;
import dev.weir.core.ring.ViewCodec;
import dev.weir.core.ring.Voter;
import dev.weir.core.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forms a cluster. It collects the running nodes through the seeds, reserves every one of them, so
 * that two concurrent attempts cannot both succeed, and then publishes epoch 1.
 */
final class ClusterInitializer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterInitializer.class);
  private static final long DISCOVERY_TIMEOUT_MS = 60_000;

  /** Without an expected count: two announcement intervals, so that every running node is seen. */
  private static final long SETTLE_MS = 2_000;

  private static final long CALL_TIMEOUT_MS = 3_000;
  private static final long POLL_INTERVAL_MS = 100;
  private static final long JOIN_TIMEOUT_MS = 20_000;
  private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final RpcMethod<Boolean, Boolean> RESERVE =
      RpcMethod.ofJson(
          24,
          "reserve node",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Boolean.class,
          Boolean.class);

  private final NodeContext context;
  private final ViewStore views;
  private @Nullable NodeId reservedBy;
  private long reservedNanos;

  ClusterInitializer(NodeContext context, ViewStore views) {
    this.context = context;
    this.views = views;
    context
        .rpc()
        .register(
            RESERVE, (sender, unused) -> CompletableFuture.completedFuture(reserveFor(sender)));
  }

  private boolean reserveFor(NodeId initiator) {
    long now = context.loop().getNanos();
    boolean available =
        views.getView() == null
            && (reservedBy == null
                || reservedBy.equals(initiator)
                || now - reservedNanos > RESERVATION_NANOS);
    if (available) {
      reservedBy = initiator;
      views.isNewMember = true;
      reservedNanos = now;
    }
    return available;
  }

  CompletableFuture<OperationResult> initCluster(
      int expectedNodeCount, int partitionCount, boolean dryRun) {
    if (expectedNodeCount != 0 && expectedNodeCount < Placement.REPLICA_COUNT) {
      return ClusterOperationException.createFailedFuture(
          INVALID,
          "a cluster needs at least 3 nodes, but the expected node count is " + expectedNodeCount);
    }
    try {
      ClusterView.checkPartitionCount(partitionCount == 0 ? 1 : partitionCount);
    } catch (IllegalArgumentException e) {
      return ClusterOperationException.createFailedFuture(INVALID, String.valueOf(e.getMessage()));
    }
    return new Attempt(expectedNodeCount, partitionCount, dryRun).discoverNodes();
  }

  private final class Attempt {
    private final int expectedNodeCount;
    private final int requestedPartitionCount;
    private final boolean dryRun;
    private final long startNanos = context.loop().getNanos();
    private final Map<NodeId, Discovery.KnownNodes> responses = new TreeMap<>();

    Attempt(int expectedNodeCount, int requestedPartitionCount, boolean dryRun) {
      this.expectedNodeCount = expectedNodeCount;
      this.requestedPartitionCount = requestedPartitionCount;
      this.dryRun = dryRun;
    }

    CompletableFuture<OperationResult> discoverNodes() {
      responses.clear();
      Set<NodeId> visited = new HashSet<>(List.of(context.selfId()));
      return discoverFrom(context.selfId(), visited).thenCompose(unused -> evaluateNodes());
    }

    private CompletableFuture<Void> discoverFrom(NodeId node, Set<NodeId> visited) {
      var call = context.rpc().call(node, Discovery.LIST_KNOWN_NODES, true, CALL_TIMEOUT_MS);
      return Futures.toOptional(context.loop(), call)
          .thenCompose(
              response -> {
                List<CompletableFuture<Void>> branches = new ArrayList<>();
                response.ifPresent(found -> responses.put(node, found));
                for (var contact :
                    response.map(Discovery.KnownNodes::listNodes).orElse(List.of())) {
                  if (visited.add(contact.id())) {
                    context.network().registerAddress(contact);
                    branches.add(discoverFrom(contact.id(), visited));
                  }
                }
                return Futures.awaitAll(branches);
              });
    }

    private CompletableFuture<OperationResult> evaluateNodes() {
      for (Discovery.KnownNodes response : responses.values()) {
        if (response.epoch() > 0) {
          return CompletableFuture.completedFuture(
              describeExistingCluster(response.self().id(), response.epoch()));
        }
      }
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - startNanos);
      boolean complete = responses.size() >= Math.max(expectedNodeCount, Placement.REPLICA_COUNT);
      if (expectedNodeCount == 0
          ? elapsedMs < SETTLE_MS
          : !complete && elapsedMs < DISCOVERY_TIMEOUT_MS) {
        return context
            .loop()
            .delayMillis(POLL_INTERVAL_MS + responses.size())
            .thenCompose(unused -> discoverNodes());
      }
      if (!complete) {
        return ClusterOperationException.createFailedFuture(
            REFUSED,
            "found %d of the %d required nodes: %s; check that the others run and have --seeds"
                .formatted(
                    responses.size(),
                    Math.max(expectedNodeCount, Placement.REPLICA_COUNT),
                    responses.keySet()));
      }
      return planCluster(responses.values().stream().map(Discovery.KnownNodes::self).toList());
    }

    private ProtocolState selectProtocol() {
      int commonVersion =
          responses.values().stream()
              .mapToInt(Discovery.KnownNodes::protocolVersion)
              .reduce(ProtocolState.CURRENT.activeVersion(), Math::min);
      return ProtocolState.of(commonVersion);
    }

    private CompletableFuture<OperationResult> planCluster(List<NodeDescriptor> nodes) {
      int partitionCount =
          requestedPartitionCount > 0
              ? requestedPartitionCount
              : PlacementSolver.getDefaultPartitionCount(nodes.size());
      String summary =
          "a cluster of %d nodes with %d partitions".formatted(nodes.size(), partitionCount);
      if (dryRun) {
        return CompletableFuture.completedFuture(
            OperationResult.of(false, "would form " + summary + ": " + responses.keySet()));
      }
      var memberList = new MemberList(RingOrder.arrangeNodes(nodes), List.of());
      var control =
          new ControlState(VoterSelector.chooseInitialVoters(memberList), 1, HangFault.NONE)
              .withProtocol(selectProtocol());
      long clusterId = context.loop().getRandom().nextLong() | 1;
      return context
          .loop()
          .computeAsync(() -> PlacementSolver.forNewCluster(memberList, partitionCount).solve())
          .thenCompose(
              placements ->
                  reserveAndPublish(
                      new ClusterView(clusterId, 1, memberList, control, placements), summary));
    }
  }

  private static OperationResult describeExistingCluster(NodeId member, long epoch) {
    return OperationResult.of(
            false, "the cluster exists already: node " + member + " is a member at epoch " + epoch)
        .withEpoch(epoch);
  }

  private CompletableFuture<OperationResult> reserveAndPublish(ClusterView view, String summary) {
    List<NodeId> nodes = view.getMembers().stream().map(Member::id).toList();
    return context
        .rpc()
        .callAll(nodes, RESERVE, true, CALL_TIMEOUT_MS)
        .thenCompose(
            replies -> {
              if (views.getView() != null) {
                return CompletableFuture.completedFuture(
                    describeExistingCluster(context.selfId(), views.getEpoch()));
              }
              List<NodeId> missing =
                  nodes.stream().filter(node -> !replies.getOrDefault(node, false)).toList();
              if (!missing.isEmpty()) {
                return ClusterOperationException.createFailedFuture(
                    REFUSED,
                    "nodes "
                        + missing
                        + " did not answer or are reserved by another cluster init; retry in 15 s");
              }
              LOGGER.info("formed {}", summary);
              views.applyUpdates(List.of(ViewCodec.encodeSnapshot(view)));
              return awaitMembers(nodes, summary, context.loop().getNanos());
            });
  }

  private CompletableFuture<OperationResult> awaitMembers(
      List<NodeId> nodes, String summary, long startNanos) {
    return context
        .rpc()
        .callAll(nodes, LocalVoter.GET_STATUS, true, CALL_TIMEOUT_MS)
        .thenCompose(
            replies -> {
              List<NodeId> missing = new ArrayList<>(nodes);
              missing.removeIf(node -> hasJoined(node, replies.get(node)));
              long elapsedMs =
                  TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - startNanos);
              if (!missing.isEmpty() && elapsedMs < JOIN_TIMEOUT_MS) {
                return context
                    .loop()
                    .delayMillis(POLL_INTERVAL_MS)
                    .thenCompose(unused -> awaitMembers(missing, summary, startNanos));
              }
              String note =
                  missing.isEmpty() ? "" : "; nodes " + missing + " have not confirmed yet";
              return CompletableFuture.completedFuture(
                  OperationResult.of(true, "formed " + summary + note).withEpoch(1));
            });
  }

  /** The first start of the metadata log needs every voter, so init waits for that too. */
  private boolean hasJoined(NodeId node, LocalVoter.@Nullable Status status) {
    List<Voter> voters = Objects.requireNonNull(views.getView()).getControl().voters();
    return status != null
        && status.durableEpoch() > 0
        && (status.role() != null || voters.stream().noneMatch(voter -> voter.node().equals(node)));
  }
}
