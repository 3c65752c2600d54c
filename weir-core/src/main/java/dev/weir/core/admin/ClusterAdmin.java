package dev.weir.core.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.health.PeerHealth;
import dev.weir.core.hint.Handoff;
import dev.weir.core.metadata.ClusterOperations;
import dev.weir.core.metadata.Membership;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.repair.Repair;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Cluster-wide status and repair commands. Any node fans a command out to all members; a member
 * that does not answer in time is named in the result, and never fails or delays it further.
 *
 * <p>Thread ownership: the event loop.
 */
public final class ClusterAdmin {
  private static final long QUERY_TIMEOUT_MS = 1_500;
  private static final long MAX_HINT_WAIT_MS = 20_000;
  private static final long VIEW_SPREAD_MS = 1_000;
  private static final long MIN_VERIFY_MS = 5_000;

  private record ReportRequest() {}

  private record RepairRequest(boolean full) {}

  private record VerifyRequest(long timeoutMs) {}

  private record VerifyResponse(List<String> problems) {}

  private static final RpcMethod<ReportRequest, NodeReport> REPORT =
      RpcMethod.ofJson(90, "report", TrafficClass.CONTROL, ReportRequest.class, NodeReport.class);
  private static final RpcMethod<RepairRequest, NodeReport> START_REPAIR =
      RpcMethod.ofJson(
          91, "start-repair", TrafficClass.CONTROL, RepairRequest.class, NodeReport.class);
  private static final RpcMethod<VerifyRequest, VerifyResponse> VERIFY =
      RpcMethod.ofJson(
          92, "verify", TrafficClass.CONTROL, VerifyRequest.class, VerifyResponse.class);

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

  public ClusterAdmin(
      NodeContext context,
      Membership membership,
      ClusterOperations operations,
      PeerHealth health,
      Repair repair,
      Handoff handoff,
      Supplier<NodeActivity> activity) {
    this.context = context;
    this.topology = membership;
    this.operations = operations;
    this.repair = repair;
    this.inspector = new NodeInspector(context, membership, health, repair, handoff, activity);
  }

  public void start() {
    context
        .rpc()
        .register(REPORT, (sender, request) -> CompletableFuture.completedFuture(getNodeReport()));
    context
        .rpc()
        .register(
            START_REPAIR,
            (sender, request) -> {
              repair.startRepair(request.full());
              return CompletableFuture.completedFuture(getNodeReport());
            });
    context.rpc().register(VERIFY, (sender, request) -> verifyNode(request.timeoutMs()));
  }

  public NodeReport getNodeReport() {
    return inspector.createReport();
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
    var reports = collectReports(view);
    var transfers = operations.listTransfers();
    var quorum = operations.getQuorumStatus();
    return CompletableFuture.allOf(reports, transfers, quorum, unjoined)
        .thenApply(
            allDone ->
                // None of these blocks: allOf has completed.
                new HealthRules(view, reports.join().responses())
                    .evaluate(transfers.join(), quorum.join(), unjoined.join()));
  }

  public CompletableFuture<ClusterRepairStatus> getRepairStatus() {
    return FanOut.callMembers(
            context, topology.getView(), REPORT, new ReportRequest(), QUERY_TIMEOUT_MS)
        .thenApply(ClusterRepairStatus::sumReports);
  }

  /** Starts a repair on every reachable node, and returns their status just after that. */
  public CompletableFuture<ClusterRepairStatus> startRepair(boolean full) {
    return FanOut.callMembers(
            context, topology.getView(), START_REPAIR, new RepairRequest(full), QUERY_TIMEOUT_MS)
        .thenApply(ClusterRepairStatus::sumReports);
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
                    ? CompletableFuture.completedFuture(verification)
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
                                  : CompletableFuture.completedFuture(verification);
                            }));
  }

  private CompletableFuture<Verification> verifyView(ClusterView view, long timeoutMs) {
    // A node that is down decides the result; asking first avoids waiting timeoutMs for it.
    return collectReports(view)
        .thenCompose(
            reports ->
                reports.unreachableNodes().isEmpty()
                    ? FanOut.callMembers(
                            context, view, VERIFY, new VerifyRequest(timeoutMs), timeoutMs)
                        .thenApply(ClusterAdmin::listProblems)
                    : CompletableFuture.completedFuture(listErrors(reports)))
        .thenApply(Verification::of);
  }

  private CompletableFuture<FanOut<NodeReport>> collectReports(ClusterView view) {
    return FanOut.callMembers(context, view, REPORT, new ReportRequest(), QUERY_TIMEOUT_MS);
  }

  /** Hints come first: replicas can agree with each other and all lack a hinted write. */
  private CompletableFuture<VerifyResponse> verifyNode(long timeoutMs) {
    NodeId self = context.selfId();
    return inspector
        .waitForHintDelivery(Math.min(timeoutMs / 2, MAX_HINT_WAIT_MS))
        .thenCompose(
            hintedPartitions -> {
              List<String> problems = new ArrayList<>();
              if (!hintedPartitions.isEmpty()) {
                problems.add(self + " holds undelivered hints of partitions " + hintedPartitions);
              }
              return repair
                  .verify()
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

  private static List<String> listProblems(FanOut<VerifyResponse> fanOut) {
    List<String> problems = listErrors(fanOut);
    fanOut.responses().values().forEach(response -> problems.addAll(response.problems()));
    return problems;
  }

  private static List<String> listErrors(FanOut<?> fanOut) {
    List<String> errors = new ArrayList<>();
    fanOut.unreachableNodes().forEach(node -> errors.add(node + " did not answer in time"));
    return errors;
  }
}
