package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A status without failed checks means that every write has its 3 copies and requests succeed. */
class RestartSafetyTest {
  private static final int KEY_COUNT = 50;

  private ClusterDriver driver;
  private SimulatedCluster cluster;

  private void startCluster(int nodeCount) {
    driver =
        new ClusterDriver(
            SimulatedCluster.builder()
                .nodeCount(nodeCount)
                .partitionCount(8)
                .setting("tombstone.grace_ms", "5000"));
    cluster = driver.cluster;
    driver.writeKeys(KEY_COUNT, "first");
    assertThat(listCodes()).isEmpty();
  }

  private ClusterStatus getStatus() {
    return cluster.callNode(cluster.getHost(0), node -> node.getAdmin().getClusterStatus());
  }

  private List<HealthCode> listCodes() {
    return getStatus().health().stream().map(ClusterStatus.HealthCheck::code).toList();
  }

  private void waitForStatus(Predicate<ClusterStatus> condition) {
    for (int pollCount = 0; !condition.test(getStatus()); pollCount++) {
      assertThat(pollCount).isLessThan(3_000);
      cluster.runFor(Duration.ofMillis(10));
    }
  }

  private void assertThreeCopiesAtFirstHealthyStatus(String expectedValue) {
    waitForStatus(status -> status.health().isEmpty());
    for (int index = 0; index < KEY_COUNT; index++) {
      for (SimulatedHost replica : cluster.getReplicas("key" + index)) {
        assertThat(replica.isRunning()).isTrue();
        assertThat(cluster.getDurableValues(replica, "key" + index)).containsExactly(expectedValue);
      }
    }
  }

  @Test
  void replacementOfADestroyedNodeIsNotHealthyUntilItHasItsCopies() {
    startCluster(3);
    cluster.getHost(2).cutPower();
    NodeId replacement = cluster.addHost().getId();
    driver.runOperation(it -> it.hangTransfers(null, 1));
    driver.runOperation(it -> it.replaceNode(cluster.getHost(2).getId(), replacement, false));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(listCodes()).containsExactly(HealthCode.COPIES_MISSING);
    driver.runOperation(ClusterOperations::healTransfers);
    assertThreeCopiesAtFirstHealthyStatus("first");
  }

  @ParameterizedTest
  @CsvSource({
    "3, true, 0",
    "5, true, 0",
    "3, false, 20",
    "5, false, 20",
    "3, false, 3",
    "5, false, 3"
  })
  void nodeThatMissedWritesIsNotHealthyUntilItHasThem(
      int nodeCount, boolean isRestart, int outageSeconds) {
    startCluster(nodeCount);
    SimulatedHost absent = cluster.getHost(2);
    if (isRestart) {
      absent.crash();
    } else {
      cluster.isolateHost(absent);
    }
    cluster.runFor(Duration.ofSeconds(outageSeconds));
    driver.writeKeys(KEY_COUNT, "second");
    cluster.getNetwork().heal();
    absent.start();

    assertThreeCopiesAtFirstHealthyStatus("second");
  }

  @Test
  void absentMemberStallsTheWatermark() {
    startCluster(3);
    cluster.getHost(2).crash();
    cluster.runFor(Duration.ofMinutes(3));
    assertThat(listCodes()).containsExactly(HealthCode.NODE_DOWN);
    cluster.runFor(Duration.ofSeconds(70));
    assertThat(listCodes()).containsExactly(HealthCode.NODE_DOWN, HealthCode.WATERMARK_STALLED);

    cluster.getHost(2).start();
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(listCodes()).isEmpty();
  }

  @Test
  void destroyedNodeCanBeRemovedAsSoonAsAllNodesAreHealthyAfterAnEarlierLoss() {
    startCluster(6);
    cluster.getHost(1).replaceDisk(new DiskImage());
    cluster.getHost(1).start();
    for (SimulatedHost destroyed : cluster.getHosts().subList(2, 4)) {
      waitForStatus(
          status ->
              status.nodes().stream()
                  .allMatch(row -> row.state() == ClusterStatus.NodeState.HEALTHY));
      destroyed.crash();
      driver.runOperation(it -> it.removeNode(destroyed.getId(), true, false));
    }
    assertThreeCopiesAtFirstHealthyStatus("first");
  }

  @Test
  void nodeWithALateViewReportsAForcedRemoval() {
    startCluster(7);
    SimulatedHost leader = driver.waitForLeader();
    List<SimulatedHost> others = new ArrayList<>(cluster.getHosts());
    others.remove(leader);
    SimulatedHost stale = others.get(0);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !receiver.equals(stale.getId())
                    || !StaleViewRemovalTest.VIEW_MESSAGE_IDS.contains(id));
    long epoch =
        cluster
            .callNode(
                leader, node -> node.getOperations().removeNode(others.get(5).getId(), true, false))
            .epoch();
    cluster.getNetwork().heal();

    ClusterStatus status = cluster.callNode(stale, node -> node.getAdmin().getClusterStatus());

    assertThat(status.epoch()).isGreaterThanOrEqualTo(epoch);
  }

  @Test
  void failingRequestsAreReportedWhateverTheirCause() {
    startCluster(3);
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                id != ReplicaProtocol.WRITE.id() && id != ReplicaProtocol.READ.id());
    Response<ReadResult> read = cluster.submitRead(cluster.getHost(1), "key0", false);
    cluster.waitForResponse(cluster.submitWrite(cluster.getHost(1), "key0", "second"));
    cluster.waitForResponse(read);
    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(listCodes()).containsExactly(HealthCode.WRITES_FAILING, HealthCode.READS_FAILING);

    cluster.runFor(Duration.ofSeconds(4));
    assertThat(listCodes()).isEmpty();

    cluster.getHost(2).getNode().getActivityMonitor().setShedCounter(() -> 1);
    assertThat(listCodes()).containsExactly(HealthCode.WRITES_FAILING);
  }

  @Test
  void retriesOfARestartedSequenceAreNoFailingWrites() {
    startCluster(3);
    IntStream.range(0, 30).forEach(index -> retryWrite("vehicle" + index, 100).getResult());
    List<@Nullable ErrorCode> errorCodes = new ArrayList<>();

    // The retries arrive before, at and after the end of the higher sequence's period.
    for (int index = 0; index < 30; index++) {
      cluster.runFor(Duration.ofSeconds(1));
      errorCodes.add(retryWrite("vehicle" + index, 1).getErrorCode());
      assertThat(listCodes()).isEmpty();
    }

    assertThat(errorCodes).containsOnlyNulls();
  }

  @Test
  void retryOfAWriteThatAContextReplacedIsNoFailingWrite() {
    startCluster(3);
    retryWrite("vehicle", 1).getResult();
    byte[] context =
        cluster
            .waitForResponse(cluster.submitRead(cluster.getHost(1), "vehicle", false))
            .getResult()
            .context();
    var delete = new WriteRequest(Key.of("vehicle"), null, null, 0, context, 0);
    cluster.waitForResponse(cluster.submitWrite(cluster.getHost(1), delete)).getResult();

    for (int index = 0; index < 4; index++) {
      assertThat(retryWrite("vehicle", 1).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(listCodes()).isEmpty();
    }
  }

  private Response<WriteOutcome> retryWrite(String key, long sequence) {
    var request =
        new WriteRequest(
            Key.of(key), new byte[1], new byte[1], sequence, null, /* ttlSeconds= */ 1);
    return cluster.waitForResponse(
        cluster.submitWrite(cluster.getHost(1), request.withEarlierCopy()));
  }
}
