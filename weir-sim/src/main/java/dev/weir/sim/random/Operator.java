package dev.weir.sim.random;

import dev.weir.core.Node;
import dev.weir.core.admin.ClusterStatus.HealthCheck;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.cluster.membership.ChangeFlags;
import dev.weir.core.cluster.membership.ClusterOperationException;
import dev.weir.core.cluster.membership.ClusterOperationException.Code;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.HangFault;
import dev.weir.core.ring.MemberState;
import dev.weir.core.runtime.OperationException;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Issues operator commands through random nodes, and repeats those that must take effect. */
final class Operator {
  private static final long RETRY_INTERVAL_MS = 1_000;

  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * These outlast a fault by a fixed time, and would hide a check of the copies that ends too soon.
   */
  private static final Set<HealthCode> IGNORED_CODES =
      Set.of(HealthCode.WRITES_FAILING, HealthCode.READS_FAILING, HealthCode.CLOCK_SKEW);

  private record Goal(String description, BooleanSupplier isReached) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Counters counters;
  private final LossReports lossReports;
  private final List<Goal> goals = new ArrayList<>();
  private boolean isHangExpected;

  Operator(SimulatedCluster cluster, Counters counters, LossReports lossReports) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.counters = counters;
    this.lossReports = lossReports;
    simulator.scheduleMillis(RETRY_INTERVAL_MS, this::healUnexpectedHangs);
  }

  void addNode(NodeId node) {
    repeatUntil(
        () -> cluster.getView().getMember(node) != null || cluster.getView().isBanned(node),
        "add node",
        target -> target.getOperations().addNodes(List.of(node), createFlags(false, false)));
  }

  void removeNode(NodeId node, boolean force, boolean acceptDataLoss) {
    repeatUntil(
        () -> cluster.getView().isBanned(node),
        (force ? "remove node by force" : "remove node")
            + (acceptDataLoss ? " with data loss" : ""),
        target ->
            target.getOperations().removeNodes(List.of(node), createFlags(force, acceptDataLoss)));
  }

  void replaceNode(NodeId node, NodeId replacement, boolean acceptDataLoss) {
    repeatUntil(
        () -> cluster.getView().isBanned(node),
        acceptDataLoss ? "replace node with data loss" : "replace node",
        // A delayed command to add the node cancels its departure, and leaves both as members.
        // Only then is the replacement refused, with the advice to remove the node.
        target ->
            cluster.getView().getMember(replacement) == null
                    || !cluster.getView().getMemberList().hasState(node, MemberState.ACTIVE)
                ? target
                    .getOperations()
                    .replaceNodes(
                        List.of(node), List.of(replacement), createFlags(false, acceptDataLoss))
                : target
                    .getOperations()
                    .removeNodes(List.of(node), createFlags(acceptDataLoss, acceptDataLoss)));
  }

  /** The promises also hold with scarce disk space and uneven zones. */
  private static ChangeFlags createFlags(boolean force, boolean acceptDataLoss) {
    return new ChangeFlags(force, acceptDataLoss, /* acceptRisk= */ true, /* dryRun= */ false);
  }

  /** Gives up the disk of a stopped clone, but only after the data loss check has refused that. */
  void readmitNode(SimulatedHost host) {
    sendUntil(
        () ->
            (cluster.getView().isBanned(host.getId())
                    && !cluster.getView().getControl().isVoter(host.getId()))
                || !cluster.getView().hasAddressConflict(host.getDescriptor()),
        "readmit node",
        target -> replaceIfRefused(target, host.getId(), true));
  }

  /** Without a quorum a dry run fails, and only the command itself runs the data loss check. */
  private static CompletableFuture<OperationResult> replaceIfRefused(
      Node target, NodeId node, boolean dryRun) {
    return target
        .getOperations()
        .replaceNode(node, null, false, dryRun)
        .exceptionallyCompose(
            failure -> {
              Code code =
                  OperationException.unwrap(failure) instanceof ClusterOperationException e
                      ? e.getCode()
                      : null;
              if (code == Code.REFUSED) {
                return target.getOperations().replaceNode(node, null, true, false);
              }
              return code == Code.NO_QUORUM && dryRun
                  ? replaceIfRefused(target, node, false)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  void hangTransfers(int count) {
    isHangExpected = true;
    sendCommand("hang transfers", target -> target.getOperations().hangTransfers(null, count));
  }

  void endTransfer(long id, boolean force) {
    sendCommand(
        force ? "force transfer" : "abort transfer",
        target ->
            force
                ? target.getOperations().forceTransfer(id, false)
                : target.getOperations().abortTransfer(id, false));
  }

  void startFullRepair() {
    for (SimulatedHost host : cluster.getHosts()) {
      if (host.isRunning()) {
        Node node = host.getNode();
        host.getLoop().execute(() -> node.getRepair().startRepair(true));
      }
    }
  }

  /** Ends hung transfers and runs until every command has taken effect, on a healed cluster. */
  void finishOperations() {
    isHangExpected = false;
    for (Goal goal : goals) {
      if (!simulator.tryRunUntil(goal.isReached(), SimulatedCluster.CONVERGENCE_TIMEOUT)) {
        throw new AssertionError("no effect within 60 s of healing: " + goal.description());
      }
    }
    goals.clear();
  }

  /**
   * Polls status until it reports no failed check that concerns copies, and returns the members.
   */
  List<SimulatedHost> waitUntilHealthy() {
    long deadlineNanos = simulator.getNanos() + SimulatedCluster.CONVERGENCE_TIMEOUT.toNanos();
    while (true) {
      List<SimulatedHost> members =
          cluster.getView().getMemberList().getSortedUnbannedIds().stream()
              .map(cluster::getHost)
              .toList();
      List<HealthCheck> checks =
          cluster
              .callNode(
                  RandomChoices.pickRandom(random, members),
                  node -> node.getAdmin().getClusterStatus())
              .health()
              .stream()
              .filter(check -> !IGNORED_CODES.contains(check.code()))
              .toList();
      if (checks.isEmpty()) {
        return members;
      }
      if (checks.stream().allMatch(check -> check.code() == HealthCode.POSSIBLE_DATA_LOSS)) {
        lossReports.checkReports();
        sendCommand("acknowledge loss", target -> target.getAdmin().acknowledgeDataLoss());
      }
      if (simulator.getNanos() > deadlineNanos) {
        throw new AssertionError("status is not healthy 60 s after healing: " + checks);
      }
      cluster.runFor(STATUS_POLL_INTERVAL);
    }
  }

  /** Runs throughout, because a delayed hang command can arrive after a heal command. */
  private void healUnexpectedHangs() {
    HangFault fault = cluster.getView().getControl().hangFault();
    if (!isHangExpected && (fault.remainingCount() > 0 || !fault.transferIds().isEmpty())) {
      sendCommand("heal transfers", target -> target.getOperations().healTransfers());
    }
    simulator.scheduleMillis(RETRY_INTERVAL_MS, this::healUnexpectedHangs);
  }

  private void repeatUntil(
      BooleanSupplier isReached, String name, Function<Node, CompletableFuture<?>> command) {
    goals.add(new Goal(name, isReached));
    sendUntil(isReached, name, command);
  }

  private void sendUntil(
      BooleanSupplier isReached, String name, Function<Node, CompletableFuture<?>> command) {
    if (!isReached.getAsBoolean()) {
      sendCommand(name, command);
      simulator.scheduleMillis(RETRY_INTERVAL_MS, () -> sendUntil(isReached, name, command));
    }
  }

  private void sendCommand(String name, Function<Node, CompletableFuture<?>> command) {
    List<SimulatedHost> hosts =
        cluster.getHosts().stream().filter(SimulatedHost::isResponsive).toList();
    if (hosts.isEmpty()) {
      return;
    }
    SimulatedHost host = RandomChoices.pickRandom(random, hosts);
    cluster
        .submitCall(host, node -> command.apply(node).thenApply(String::valueOf))
        .whenComplete(
            (result, failure) -> {
              simulator.trace(
                  () -> name + " via " + host + " -> " + (failure == null ? result : failure));
              if (failure == null) {
                counters.increment("accepted " + name);
              } else if (!(OperationException.unwrap(failure) instanceof OperationException)) {
                simulator.fail(name + " failed: " + failure, failure);
              }
            });
  }
}
