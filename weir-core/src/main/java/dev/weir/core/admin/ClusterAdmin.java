package dev.weir.core.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.cluster.dataloss.DataLossSummary;
import dev.weir.core.cluster.dataloss.LastCopyTracker;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.Membership;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.cluster.relay.FanOut;
import dev.weir.core.cluster.relay.FanOut.Command;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.Repair;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cluster-wide status and repair commands. Any node runs a command on all members; a member that
 * does not answer in time is named in the result, and never fails it.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClusterAdmin {
  private static final long QUERY_TIMEOUT_MS = 5_000;
  private static final long READY_TIMEOUT_MS = 20_000;
  private static final long READY_POLL_INTERVAL_MS = 100;
  private static final long MAX_HINT_WAIT_MS = 20_000;
  private static final long VIEW_SPREAD_MS = 1_000;
  private static final long MIN_VERIFY_MS = 5_000;

  private record NoArgument() {}

  private record AcknowledgeResponse(List<DataLoss> losses) {}

  private record RepairRequest(boolean full) {}

  private record VerifyRequest(long timeoutMs) {}

  private record VerifyResponse(List<String> problems) {}

  private static final Command<NoArgument, NodeReport> REPORT =
      Command.ofJson("report", NoArgument.class, NodeReport.class);
  private static final Command<NoArgument, Boolean> IS_READY =
      Command.ofJson("is-ready", NoArgument.class, Boolean.class);
  private static final Command<NoArgument, AcknowledgeResponse> ACKNOWLEDGE_LOSS =
      Command.ofJson("acknowledge-loss", NoArgument.class, AcknowledgeResponse.class);
  private static final Command<RepairRequest, NodeReport> START_REPAIR =
      Command.ofJson("start-repair", RepairRequest.class, NodeReport.class);
  private static final Command<VerifyRequest, VerifyResponse> VERIFY =
      Command.ofJson("verify", VerifyRequest.class, VerifyResponse.class);

  /** The records of {@code unreachableNodes} remain, and are reported when those nodes return. */
  public record LossAcknowledgement(List<DataLoss> dataLosses, List<NodeId> unreachableNodes) {}

  /** {@code problems} is empty exactly when all replicas agree. */
  public record Verification(boolean consistent, List<String> problems) {
    static Verification of(List<String> problems) {
      return new Verification(problems.isEmpty(), problems);
    }
  }

  private final NodeContext context;
  private final Topology topology;
  private final ClusterOperations operations;
  private final Repair repair;
  private final NodeInspector inspector;
  private final FanOut fanOut;

  public ClusterAdmin(
      NodeContext context,
      Membership membership,
      ClusterOperations operations,
      PeerHealth health,
      Repair repair,
      Handoff handoff,
      FanOut fanOut,
      LastCopyTracker lastCopies,
      ActivityMonitor activity) {
    this.context = context;
    this.topology = membership;
    this.operations = operations;
    this.repair = repair;
    this.fanOut = fanOut;
    this.inspector =
        new NodeInspector(context, membership, health, repair, handoff, lastCopies, activity);
  }

  public void start() {
    fanOut.start();
    fanOut.registerCommand(REPORT, unused -> completedFuture(getNodeReport()));
    fanOut.registerCommand(IS_READY, unused -> completedFuture(inspector.isReady()));
    fanOut.registerCommand(
        ACKNOWLEDGE_LOSS,
        unused ->
            repair
                .getCatchUp()
                .getLossRecords()
                .acknowledgeLosses()
                .thenApply(AcknowledgeResponse::new));
    fanOut.registerCommand(
        START_REPAIR,
        request -> {
          repair.startRepair(request.full());
          return completedFuture(getNodeReport());
        });
    fanOut.registerCommand(VERIFY, request -> verifyNode(request.timeoutMs()));
  }

  /**
   * Encodes and decodes {@code report}, on any thread. The first time takes about 60 ms of
   * reflection, for which a process's first status request would otherwise block the event loop.
   */
  public static void warmUpCodec(NodeReport report) {
    REPORT.resultCodec().fromBytes(REPORT.resultCodec().toBytes(report));
  }

  /** As {@link ClusterOperations#initCluster}, and then waits until writes reach their replicas. */
  public CompletableFuture<OperationResult> initCluster(
      int expectedNodeCount, int partitionCount, boolean dryRun) {
    return operations
        .initCluster(expectedNodeCount, partitionCount, dryRun)
        .thenCompose(
            result ->
                result.changed()
                    ? waitUntilReady(result, context.loop().getNanos())
                    : completedFuture(result));
  }

  private CompletableFuture<OperationResult> waitUntilReady(
      OperationResult formed, long startNanos) {
    return fanOut
        .callMembers(topology.getView(), IS_READY, new NoArgument(), QUERY_TIMEOUT_MS)
        .thenCompose(
            result -> {
              long readyCount = result.responses().values().stream().filter(ready -> ready).count();
              int nodeCount = result.responses().size() + result.unreachableNodes().size();
              if (readyCount == nodeCount) {
                return completedFuture(formed);
              }
              if (NANOSECONDS.toMillis(context.loop().getNanos() - startNanos) > READY_TIMEOUT_MS) {
                String message =
                    "%s; %d nodes are not in full service yet, see `weir status`"
                        .formatted(formed.message(), nodeCount - readyCount);
                return completedFuture(
                    new OperationResult(true, formed.epoch(), message, List.of()));
              }
              return context
                  .loop()
                  .delayMillis(READY_POLL_INTERVAL_MS + nodeCount)
                  .thenCompose(elapsed -> waitUntilReady(formed, startNanos));
            });
  }

  /** Deletes the reachable nodes' records of data loss. */
  public CompletableFuture<LossAcknowledgement> acknowledgeDataLoss() {
    return fanOut
        .callMembers(topology.getView(), ACKNOWLEDGE_LOSS, new NoArgument(), QUERY_TIMEOUT_MS)
        .thenApply(
            result ->
                new LossAcknowledgement(
                    DataLossSummary.mergeRecords(
                            result.responses().values().stream()
                                .flatMap(it -> it.losses().stream()))
                        .losses(),
                    result.unreachableNodes()));
  }

  public NodeReport getNodeReport() {
    return inspector.createReport();
  }

  /** {@code source} runs on the event loop, for each report. */
  public void setCredentialSource(Supplier<CredentialStatus> source) {
    inspector.setCredentialSource(source);
  }

  public CompletableFuture<ClusterStatus> getClusterStatus() {
    CompletableFuture<List<String>> unjoined =
        operations
            .listDiscoveredNodes()
            .thenApply(nodes -> nodes.stream().map(node -> node.id().name()).toList());
    ClusterView view = topology.getView();
    if (view == null) {
      return unjoined.thenApply(
          names -> HealthRules.describeUnjoined(context.self(), getNodeReport(), names));
    }
    long startMillis = context.clock().getMillis();
    var reports = collectReports(view);
    var transfers = operations.listTransfers();
    var quorum = operations.getQuorumStatus();
    return CompletableFuture.allOf(reports, transfers, quorum, unjoined)
        .thenApply(
            allDone ->
                // None of these blocks: allOf has completed. The quorum's status has waited for the
                // leader's view, which may lack a copy that the first one has.
                new HealthRules(
                        requireNonNull(topology.getView()),
                        reports.join().responses(),
                        reports.join().failedNodes())
                    .evaluateStatus(
                        context.self(),
                        startMillis,
                        transfers.join(),
                        quorum.join(),
                        unjoined.join(),
                        context.stamps().getMillis()));
  }

  public CompletableFuture<ClusterRepairStatus> getRepairStatus() {
    return collectReports(topology.getView())
        .thenCombine(operations.getQuorumStatus(), ClusterRepairStatus::sumReports);
  }

  /** Starts a repair on every reachable node, and returns their status just after that. */
  public CompletableFuture<ClusterRepairStatus> startRepair(boolean full) {
    return fanOut
        .callMembers(topology.getView(), START_REPAIR, new RepairRequest(full), QUERY_TIMEOUT_MS)
        .thenCombine(operations.getQuorumStatus(), ClusterRepairStatus::sumReports);
  }

  /**
   * Checks that all replicas agree on everything written before this call. A ring change voids the
   * comparisons of the partitions that it moves, so a failed check is repeated in the newer view.
   */
  public CompletableFuture<Verification> verifyReplicas(ClusterView view, long timeoutMs) {
    long startNanos = context.loop().getNanos();
    return verifyView(view, timeoutMs)
        .thenCompose(
            verification ->
                verification.consistent()
                    ? completedFuture(verification)
                    : context
                        .loop()
                        .delayMillis(VIEW_SPREAD_MS)
                        .thenCompose(
                            elapsed -> {
                              ClusterView latest = requireNonNull(topology.getView());
                              long remainingMs =
                                  timeoutMs
                                      - NANOSECONDS.toMillis(
                                          context.loop().getNanos() - startNanos);
                              return latest.getEpoch() > view.getEpoch()
                                      && remainingMs > MIN_VERIFY_MS
                                  ? verifyReplicas(latest, remainingMs)
                                  : completedFuture(verification);
                            }));
  }

  private CompletableFuture<Verification> verifyView(ClusterView view, long timeoutMs) {
    // A node that is down decides the result; asking first avoids waiting timeoutMs for it.
    Set<NodeId> fencedNodes = view.getFences().fencedNodes();
    return collectReports(view)
        .thenApply(reports -> reports.omitNodes(fencedNodes))
        .thenCompose(
            reports ->
                reports.unreachableNodes().isEmpty()
                    ? fanOut
                        .callMembers(view, VERIFY, new VerifyRequest(timeoutMs), timeoutMs)
                        .thenApply(result -> listProblems(result.omitNodes(fencedNodes)))
                    : completedFuture(listErrors(reports)))
        .thenApply(Verification::of);
  }

  private CompletableFuture<FanOut.Result<NodeReport>> collectReports(@Nullable ClusterView view) {
    return fanOut.callMembers(view, REPORT, new NoArgument(), QUERY_TIMEOUT_MS);
  }

  /** Hints come first: replicas can agree with each other and all lack a hinted write. */
  private CompletableFuture<VerifyResponse> verifyNode(long timeoutMs) {
    NodeId self = context.selfId();
    return inspector
        .waitForHintDelivery(Math.min(timeoutMs / 2, MAX_HINT_WAIT_MS))
        .thenCompose(
            isDelivered -> {
              List<String> problems = new ArrayList<>();
              if (!isDelivered) {
                problems.add(self + " holds undelivered hints");
              }
              return repair
                  .verifyReplicas()
                  .thenApply(
                      result -> {
                        for (var failure : result.failures()) {
                          problems.add(
                              "partition %d, %s against %s: %s"
                                  .formatted(
                                      failure.partitionIndex(),
                                      self,
                                      failure.peer(),
                                      failure.reason()));
                        }
                        return new VerifyResponse(problems);
                      });
            });
  }

  private static List<String> listProblems(FanOut.Result<VerifyResponse> result) {
    List<String> problems = listErrors(result);
    result.responses().values().forEach(response -> problems.addAll(response.problems()));
    return problems;
  }

  private static List<String> listErrors(FanOut.Result<?> result) {
    List<String> errors = new ArrayList<>();
    result.unreachableNodes().forEach(node -> errors.add(node + " did not answer in time"));
    return errors;
  }
}
