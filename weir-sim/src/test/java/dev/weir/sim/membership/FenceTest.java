package dev.weir.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.ring.Placement;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.DirectClient;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quorums around the fence of one transfer, which hangs in its copy phase when a test starts. */
class FenceTest {
  private static final int WRITE_MESSAGE_ID = 1;
  private static final int COMMAND_MESSAGE_ID = 28;

  /** Epoch announcements, responses to ring pulls, and Raft messages. */
  private static final Set<Integer> VIEW_MESSAGE_IDS = Set.of(20, 21 + 128, 25);

  private ClusterDriver driver;
  private SimulatedCluster cluster;
  private Transfer transfer;
  private SimulatedHost source;
  private SimulatedHost target;
  private List<SimulatedHost> keptReplicas;
  private String key;

  @BeforeEach
  void hangTransfer() {
    driver =
        new ClusterDriver(SimulatedCluster.builder().setting("transfer.stall_timeout_ms", "off"));
    cluster = driver.cluster;
    driver.runOperation(it -> it.hangTransfers(null, 1));
    driver.joinNewHost();
    driver.waitForPendingMoves(1);
    Placement placement = cluster.getView().getTransferringPlacements().get(0);
    transfer = placement.requireTransfer();
    source = cluster.getHost(transfer.source());
    target = cluster.getHost(transfer.target());
    key =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "key" + index)
            .filter(candidate -> cluster.getPlacement(candidate).equals(placement))
            .findFirst()
            .orElseThrow();
    keptReplicas = cluster.getReplicas(key).stream().filter(host -> host != source).toList();
  }

  private void runUntilFenced() {
    cluster.submitCall(keptReplicas.get(0), node -> node.getOperations().healTransfers());
    cluster.runUntil(this::isFenced, ClusterDriver.TIMEOUT);
  }

  private void holdFence() {
    runUntilFenced();
    cluster
        .getNetwork()
        .setFrameFilter((sender, receiver, messageId) -> messageId != COMMAND_MESSAGE_ID);
    cluster.runFor(Duration.ofSeconds(2));
  }

  private boolean isFenced() {
    Transfer current = cluster.getPlacement(key).transfer();
    return current != null && current.state() == TransferState.FENCED;
  }

  private void runUntilCommitted() {
    cluster.runUntil(() -> cluster.getReplicas(key).contains(target), ClusterDriver.TIMEOUT);
  }

  private boolean isTargetCaughtUp() {
    return target
        .getNode()
        .getRepair()
        .getCatchUp()
        .isCaughtUp(cluster.getPlacement(key).partitionIndex());
  }

  private ErrorCode getReadError(SimulatedHost coordinator) {
    return cluster.waitForResponse(cluster.submitRead(coordinator, key, false)).getErrorCode();
  }

  @Test
  void staleCoordinatorFormsNoQuorumFromTwoEpochs() {
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, messageId) ->
                !receiver.equals(source.getId()) || !VIEW_MESSAGE_IDS.contains(messageId));
    runUntilFenced();
    runUntilCommitted();
    assertThat(source.getView().getOwnedPartitions(source.getId()))
        .contains(cluster.getPlacement(key).partitionIndex());

    assertThat(cluster.writeValue(source, key, "value")).isEqualTo(WriteOutcome.HINTED);
    assertThat(getReadError(source)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void fencedQuorumNeedsTwoOldAndTwoNewReplicas() {
    holdFence();
    SimulatedHost coordinator = keptReplicas.get(0);
    keptReplicas.get(1).getLoop().pause();
    assertThat(cluster.writeValue(coordinator, key, "both sets")).isEqualTo(WriteOutcome.OK);

    for (SimulatedHost paused : List.of(source, target)) {
      paused.getLoop().pause();
      assertThat(cluster.writeValue(coordinator, key, "one set")).isEqualTo(WriteOutcome.HINTED);
      assertThat(getReadError(coordinator)).isEqualTo(ErrorCode.UNAVAILABLE);
      paused.getLoop().resume();
    }
    assertThat(isFenced()).isTrue();
  }

  @Test
  void directWriteReachesTargetAndHasNoQuorumAfterTheFence() {
    assertThat(writeDirectly("copying").getResult()).isEqualTo(WriteOutcome.OK);
    cluster.runFor(Duration.ofMillis(20));
    assertThat(cluster.getDurableValues(target, key)).containsExactly("copying");

    holdFence();

    assertThat(writeDirectly("fenced").getErrorMessage()).contains(DirectClient.NO_RESULT);
  }

  private Response<WriteOutcome> writeDirectly(String value) {
    var client = new DirectClient(cluster.getSimulator(), () -> 0);
    client.pollClocks(cluster.getReplicas(key));
    cluster.runFor(Duration.ofMillis(5));
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    var response = new Response<WriteOutcome>();
    client.write(
        cluster.getReplicas(key),
        new WriteRequest(Key.of(key), bytes, bytes, 1, null, 0),
        response);
    return cluster.waitForResponse(response);
  }

  @Test
  void abortKeepsCopyThatTargetAcknowledged() {
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, messageId) ->
                messageId != WRITE_MESSAGE_ID || receiver.equals(target.getId()));
    assertThat(cluster.writeValue(source, key, "value")).isEqualTo(WriteOutcome.HINTED);
    source.replaceDisk(new DiskImage());
    assertThat(cluster.getHosts())
        .filteredOn(host -> !cluster.getDurableValues(host, key).isEmpty())
        .containsExactly(target);

    source.start();
    cluster.getNetwork().heal();
    assertThat(driver.runOperation(it -> it.abortTransfer(transfer.id(), false)).changed())
        .isTrue();
    driver.waitForPendingMoves(0);
    cluster.waitUntilConverged();

    assertThat(cluster.getReplicas(key))
        .allSatisfy(
            host -> assertThat(cluster.getDurableValues(host, key)).containsExactly("value"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetIsCaughtUpAtCommit(boolean losesDisk) {
    runUntilFenced();
    if (losesDisk) {
      target.replaceDisk(new DiskImage());
      target.start();
      // Writes that the lost disk has acknowledged are still in flight.
      cluster.runFor(SimulatedCluster.REQUEST_TIMEOUT);
      assertThat(isTargetCaughtUp()).isFalse();
    }
    runUntilCommitted();

    assertThat(isTargetCaughtUp()).isTrue();
  }

  @Test
  void keyStaysReadableWithOneReplicaDownIfTheReplyToTheFenceIsLost() {
    cluster.writeValue(source, key, "value");
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !(receiver.equals(target.getId()) && id == COMMAND_MESSAGE_ID + 128 && isFenced()));
    runUntilFenced();
    cluster.runFor(Duration.ofMillis(1));
    keptReplicas.get(0).crash();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNetwork().heal();
    runUntilCommitted();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.readValues(source, key)).containsExactly("value");
  }

  @Test
  void keyStaysReadableWithOneReplicaDownDuringTheFinalSync() {
    cluster.writeValue(source, key, "value");
    keptReplicas.get(1).crash();
    int describeMessageId = 50;
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !(sender.equals(target.getId()) && id == describeMessageId && isFenced()));
    runUntilFenced();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.readValues(source, key)).containsExactly("value");
    assertThat(isTargetCaughtUp()).isFalse();
  }

  @Test
  void targetPersistsItsOwnFenceBeforeItCatchesUpOrCommits() {
    target.getDisk().setStalledBlobPrefix("ring");
    runUntilFenced();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(isFenced()).isTrue();
    assertThat(isTargetCaughtUp()).isFalse();
    target.getDisk().setStalledBlobPrefix(null);
    runUntilCommitted();
  }
}
