package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.weir.core.cluster.membership.ClusterOperationException;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.cluster.membership.QuorumStatus;
import dev.weir.core.net.NodeId;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;

/** Operator actions on a {@link SimulatedCluster}, each run to its end. */
final class ClusterDriver {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  final SimulatedCluster cluster;

  ClusterDriver(SimulatedCluster.Builder builder) {
    cluster = builder.build();
    waitForLeader();
  }

  /** Returns the first host that is running, not paused, and a member. */
  SimulatedHost getResponsiveHost() {
    return cluster.getHosts().stream()
        .filter(
            host ->
                host.isResponsive()
                    && host.getView() != null
                    && !cluster.getView().isBanned(host.getId()))
        .findFirst()
        .orElseThrow();
  }

  <T> T runOperation(Function<ClusterOperations, CompletableFuture<T>> operation) {
    return cluster.callNode(getResponsiveHost(), node -> operation.apply(node.getOperations()));
  }

  /** Returns the message of a command that must fail with {@code expectedCode}. */
  String expectFailure(
      ClusterOperationException.Code expectedCode,
      Function<ClusterOperations, CompletableFuture<OperationResult>> operation) {
    var failure = catchThrowableOfType(CompletionException.class, () -> runOperation(operation));
    assertThat(failure).hasCauseInstanceOf(ClusterOperationException.class);
    assertThat(((ClusterOperationException) failure.getCause()).getCode()).isEqualTo(expectedCode);
    return failure.getCause().getMessage();
  }

  SimulatedHost joinNewHost() {
    SimulatedHost host = cluster.addHost();
    assertThat(runOperation(it -> it.addNodes(List.of(host.getId()), false)).changed()).isTrue();
    return host;
  }

  QuorumStatus waitForQuorumStatus(Predicate<QuorumStatus> condition) {
    QuorumStatus status = runOperation(ClusterOperations::getQuorumStatus);
    for (long count = TIMEOUT.dividedBy(POLL_INTERVAL);
        count > 0 && !condition.test(status);
        count--) {
      cluster.runFor(POLL_INTERVAL);
      status = runOperation(ClusterOperations::getQuorumStatus);
    }
    assertThat(status).matches(condition);
    return status;
  }

  SimulatedHost waitForLeader() {
    return cluster.getHost(new NodeId(waitForQuorumStatus(QuorumStatus::available).leader()));
  }

  void waitForPendingMoves(int expectedCount) {
    waitForQuorumStatus(status -> status.pendingMoveCount() == expectedCount);
  }

  void waitUntilDeleted(SimulatedHost host) {
    cluster.runUntil(() -> cluster.getView().getMember(host.getId()) == null, TIMEOUT);
    assertThat(cluster.getView().isBanned(host.getId())).isTrue();
  }

  List<SimulatedHost> getVoters() {
    return cluster.getView().getControl().voters().stream()
        .map(it -> cluster.getHost(it.node()))
        .toList();
  }

  /** Commits a new epoch, and returns it. */
  long advanceEpoch() {
    int count = (int) cluster.getView().getEpoch();
    return runOperation(it -> it.hangTransfers(new NodeId("absent"), count)).epoch();
  }

  void writeKeys(int count, String value) {
    for (int i = 0; i < count; i++) {
      cluster.writeValue(getResponsiveHost(), "key" + i, value);
    }
  }

  /** Checks quorum reads and, after convergence, the durable copy of every replica. */
  void verifyKeys(int count, String expectedValue) {
    cluster.waitUntilConverged();
    for (int i = 0; i < count; i++) {
      assertThat(cluster.readValues(getResponsiveHost(), "key" + i)).containsExactly(expectedValue);
      for (SimulatedHost replica : cluster.getReplicas("key" + i)) {
        assertThat(cluster.getDurableValues(replica, "key" + i)).containsExactly(expectedValue);
      }
    }
  }
}
