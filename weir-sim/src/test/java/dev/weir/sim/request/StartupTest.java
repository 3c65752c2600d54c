package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that reach a process before it has its ring or a confirmed clock. */
class StartupTest {
  private static final String KEY = "vehicle";
  private static final int GET_TIME_MESSAGE_ID = 19;
  private static final int PULL_RING_MESSAGE_ID = 21;
  private static final long HANDSHAKE_DELAY_MS = 800;

  private final SimulatedCluster cluster = SimulatedCluster.builder().build();
  private final SimulatedHost host = cluster.getReplicas(KEY).get(0);

  @Test
  void writeWaitsForSlowClockSample() {
    delayRequests(GET_TIME_MESSAGE_ID);
    restartHost();
    assertThat(cluster.writeValue(host, KEY, "a")).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void readOfExpiringValueWaitsForSlowClockSample() {
    var request = new WriteRequest(Key.of(KEY), "a".getBytes(UTF_8), null, 0, null, 60);
    cluster.waitForResponse(cluster.submitWrite(host, request)).getResult();
    delayRequests(GET_TIME_MESSAGE_ID);
    restartHost();
    assertThat(cluster.readValues(host, KEY)).containsExactly("a");
  }

  @Test
  void readOfValueWithoutExpiryDoesNotWaitForClock() {
    cluster.writeValue(host, KEY, "a");
    delayRequests(GET_TIME_MESSAGE_ID);
    restartHost();
    Response<ReadResult> read = cluster.submitRead(host, KEY, false);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(read.getResult().siblings()).hasSize(1);
  }

  @Test
  void requestsWaitForRingOnEmptyDirectory() {
    cluster.writeValue(host, "other", "a");
    delayRequests(PULL_RING_MESSAGE_ID);
    restartWithEmptyDirectory();
    Response<ReadResult> read = cluster.submitRead(host, "other", false);
    assertThat(cluster.writeValue(host, KEY, "b")).isEqualTo(WriteOutcome.OK);
    assertThat(cluster.waitForResponse(read).getResult().siblings()).hasSize(1);
  }

  @Test
  void waitingRequestsStartInBatches() {
    delayRequests(PULL_RING_MESSAGE_ID);
    restartWithEmptyDirectory();
    List<Response<WriteOutcome>> writes =
        IntStream.range(0, 2_000).mapToObj(i -> cluster.submitWrite(host, KEY + i, "a")).toList();

    cluster.waitForResponse(writes.get(0));
    cluster.runFor(Duration.ofMillis(20));
    SimulatedHost other = cluster.getReplicas(KEY).get(1);
    assertThat(cluster.readValues(other, KEY + 1_999)).isEmpty();

    assertThat(cluster.waitForResponse(writes.get(1_999)).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void slowEventLoopRefusesEarlier() {
    cluster.isolateHost(host);
    Response<WriteOutcome> write = cluster.submitWrite(host, KEY, "a");
    cluster.runFor(Duration.ofMillis(500));
    host.getLoop().pause();
    cluster.runFor(Duration.ofMillis(400));
    host.getLoop().resume();
    cluster.runFor(Duration.ofMillis(100));
    assertThat(write.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** One after the other, the two round trips would exceed the deadline. */
  @Test
  void clockIsSampledWhileRingIsFetched() {
    delayRequests(PULL_RING_MESSAGE_ID);
    delayRequests(GET_TIME_MESSAGE_ID);
    restartWithEmptyDirectory();
    assertThat(cluster.writeValue(host, KEY, "a")).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void isolatedNodeRefusesWriteWithinTheDeadline() {
    cluster.isolateHost(host);
    restartHost();
    assertThat(submitWriteAndWait(host).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    restartWithEmptyDirectory();
    assertThat(submitWriteAndWait(host).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void nodeThatStaysOutsideTheClusterRefusesWithoutWaiting() {
    SimulatedHost unjoined = cluster.addHost();
    cluster.runFor(Duration.ofSeconds(10));
    Response<WriteOutcome> write = cluster.submitWrite(unjoined, KEY, "a");
    cluster.runFor(Duration.ofMillis(1));
    assertThat(write.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** Simulated nodes take no CPU time. The transfers change the ring during the reads. */
  @Test
  void addedNodeAnswersEveryReadFromItsFirstRing() {
    List<String> keys = IntStream.range(0, 20).mapToObj(i -> KEY + i).toList();
    keys.forEach(key -> cluster.writeValue(host, key, "a"));
    SimulatedHost added = cluster.addHost();
    cluster.runFor(Duration.ofSeconds(1));
    var addition =
        cluster.submitCall(
            host, node -> node.getOperations().addNodes(List.of(added.getId()), false));
    cluster.runUntil(() -> added.getView() != null, Duration.ofSeconds(10));

    List<Response<ReadResult>> reads = new ArrayList<>();
    for (int round = 0; round < 500; round++) {
      keys.forEach(key -> reads.add(cluster.submitRead(added, key, false)));
      cluster.runFor(Duration.ofMillis(10));
    }

    assertThat(addition).isCompleted();
    for (Response<ReadResult> read : reads) {
      assertThat(cluster.waitForResponse(read).getResult().siblings()).hasSize(1);
    }
  }

  private void delayRequests(int messageId) {
    cluster.getNetwork().delayFrames(host.getId(), messageId, HANDSHAKE_DELAY_MS);
  }

  private void restartHost() {
    host.crash();
    host.start();
  }

  private void restartWithEmptyDirectory() {
    host.replaceDisk(new DiskImage());
    host.start();
  }

  private Response<WriteOutcome> submitWriteAndWait(SimulatedHost coordinator) {
    return cluster.waitForResponse(cluster.submitWrite(coordinator, KEY, "a"));
  }
}
