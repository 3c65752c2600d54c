package dev.weir.sim.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk.Condition;
import dev.weir.sim.runtime.SimulatedNetwork.Conditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteQuorumTest {
  private static final String KEY = "vehicle-17";

  private final SimulatedCluster cluster =
      SimulatedCluster.builder().setting("admission.max_requests", "100").build();
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost coordinator = replicas.get(0);

  @Test
  void stalledCoordinatorDiskDoesNotDelayTheWrite() {
    coordinator.getDisk().setCondition(Condition.STALLED);

    Response<WriteOutcome> write = cluster.submitWrite(coordinator, KEY, "speed=40");
    cluster.runUntil(write::isDone, Duration.ofMillis(20));

    assertThat(write.getResult()).isEqualTo(WriteOutcome.OK);
    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).containsExactly("speed=40");
    assertThat(cluster.getDurableValues(replicas.get(2), KEY)).containsExactly("speed=40");
  }

  @Test
  void bothRunningReplicasSyncAWriteWithATtlAtOnce() {
    replicas.get(2).crash();
    cluster.runFor(Duration.ofSeconds(2));
    replicas.get(1).getDisk().setSyncLatency(Duration.ofMillis(20));

    cluster.submitWrite(
        coordinator,
        new WriteRequest(Key.of(KEY), new byte[] {'v'}, new byte[] {'w'}, 1, null, 60));
    cluster.runFor(Duration.ofMillis(6));

    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).isEmpty();
    assertThat(cluster.getDurableValues(coordinator, KEY)).containsExactly("v");
  }

  @Test
  void writeWithTwoStalledReplicasIsHintedAndHandedOff() {
    replicas.get(1).getDisk().setCondition(Condition.STALLED);
    replicas.get(2).getDisk().setCondition(Condition.STALLED);

    assertThat(cluster.writeValue(coordinator, KEY, "speed=40")).isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.getHosts())
        .filteredOn(host -> !cluster.getDurableValues(host, KEY).isEmpty())
        .hasSizeGreaterThanOrEqualTo(2);

    replicas.forEach(host -> host.getDisk().setCondition(Condition.HEALTHY));
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(replicas.get(1), KEY)).containsExactly("speed=40");
  }

  @Test
  void oneNodeNeverCountsTwiceWhenRepliesAreDuplicated() {
    SimulatedHost survivor = replicas.get(1);
    cluster.getHosts().stream()
        .filter(host -> !host.equals(survivor))
        .forEach(host -> host.getDisk().setCondition(Condition.STALLED));
    cluster.getNetwork().setConditions(new Conditions(0, 1, 0, 0));

    Response<WriteOutcome> write = cluster.submitWrite(coordinator, KEY, "speed=40");

    assertThat(cluster.waitForResponse(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void isolatedCoordinatorAnswersWithinTheDeadline() {
    cluster.isolateHost(coordinator);

    Response<WriteOutcome> write = cluster.submitWrite(coordinator, KEY, "speed=40");

    assertThat(cluster.waitForResponse(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void coordinatorThatWasPausedPastTheDeadlineDoesNotAnswerOk() {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    Response<WriteOutcome> write = cluster.submitWrite(fallback, KEY, "speed=40");
    cluster.runUntil(
        () -> fallback.getNode().getCoordinator().getStatus().writes().inFlightCount() == 1,
        Duration.ofMillis(1));
    fallback.getLoop().pause();
    cluster.runFor(Duration.ofSeconds(3));
    fallback.getLoop().resume();

    assertThat(cluster.waitForResponse(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void replicaThatLostItsDiskCountsAsACopyButNotForOk() {
    replicas.get(2).crash();
    replicas.get(1).replaceDisk(new DiskImage());
    replicas.get(1).start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.writeValue(coordinator, KEY, "speed=40")).isEqualTo(WriteOutcome.HINTED);
    assertThat(cluster.getDurableValues(replicas.get(1), KEY)).containsExactly("speed=40");
  }

  @Test
  void fullDisksDivertTheWriteToAFallback() {
    replicas.get(1).getDisk().setCondition(Condition.FULL);
    replicas.get(2).getDisk().setCondition(Condition.FULL);

    Response<WriteOutcome> write = cluster.submitWrite(coordinator, KEY, "speed=40");
    cluster.runUntil(write::isDone, Duration.ofMillis(20));

    assertThat(write.getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  void overloadIsShedAtAdmissionAndStoresNothing() {
    List<Response<WriteOutcome>> writes = new ArrayList<>();
    for (int i = 0; i < 101; i++) {
      writes.add(cluster.submitWrite(coordinator, "key-" + i, "value"));
    }
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(writes.subList(0, 100)).allMatch(Response::isSuccess);
    assertThat(writes.get(100).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(cluster.readValues(coordinator, "key-100")).isEmpty();
    assertThat(cluster.writeValue(coordinator, "key-100", "value")).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void earlierSequenceIsSupersededThroughEveryCoordinator() {
    assertThat(submitPut(coordinator, "truck", 9, "new").getResult()).isEqualTo(WriteOutcome.OK);

    for (SimulatedHost host : cluster.getHosts()) {
      assertThat(submitPut(host, "truck", 5, "old").getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
      assertThat(submitPut(host, "truck", 9, "new").getResult()).isEqualTo(WriteOutcome.OK);
    }
    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("new");
  }

  @Test
  void siblingLimitIsReportedAndResolvedByOneContextWrite() {
    for (int i = 0; i < Limits.MAX_SIBLING_COUNT; i++) {
      submitPut(coordinator, "writer-" + i, 1, "value-" + i).getResult();
    }
    assertThat(submitPut(coordinator, "extra", 1, "x").getErrorCode())
        .isEqualTo(ErrorCode.SIBLINGS);

    byte[] context =
        cluster.waitForResponse(cluster.submitRead(coordinator, KEY, false)).getResult().context();
    submit(coordinator, new WriteRequest(Key.of(KEY), toBytes("all"), null, 0, context, 0));

    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("all");
    var foreign = new WriteRequest(Key.of("other"), toBytes("x"), null, 0, context, 0);
    assertThat(submit(coordinator, foreign).getErrorCode()).isEqualTo(ErrorCode.BADCONTEXT);
  }

  @Test
  void skewedCoordinatorStampsWritesWithTheMedianTime() {
    coordinator.setClockSkewMs(-Duration.ofHours(1).toMillis());

    submit(coordinator, new WriteRequest(Key.of(KEY), toBytes("x"), null, 0, null, 10)).getResult();

    assertThat(cluster.readValues(replicas.get(1), KEY)).containsExactly("x");
    cluster.runFor(Duration.ofSeconds(11));
    assertThat(cluster.readValues(coordinator, KEY)).isEmpty();
  }

  /** A forward step counts as a suspension, after which a node first refuses its own copy. */
  @ParameterizedTest
  @ValueSource(longs = {720, 730, 740, 750})
  void coordinatorStoresItsOwnCopyAfterAStepOfItsWallClock(long stepDelayMs) {
    cluster.getHosts().stream()
        .filter(host -> !replicas.subList(0, 2).contains(host))
        .forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(3));
    coordinator.setClockSkewMs(60_000);

    Response<WriteOutcome> write = cluster.submitWrite(coordinator, KEY, "speed=40");
    cluster.runFor(Duration.ofMillis(stepDelayMs));
    coordinator.setClockSkewMs(120_000);

    assertThat(cluster.waitForResponse(write).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void replicaThatRefusesEveryStampDoesNotFailTheWrite() {
    SimulatedHost refusing = replicas.get(1);
    // With a member down, no node's stamp clock is confirmed again after this step.
    cluster.getFallbacks(KEY).get(0).crash();
    cluster.getHosts().forEach(host -> host.setClockSkewMs(30_000));
    cluster.runFor(Duration.ofSeconds(3));
    replicas.forEach(host -> host.getDisk().setSyncLatency(Duration.ofMillis(5)));
    cluster
        .getNetwork()
        .setFrameFilter(
            (sender, receiver, id) ->
                !receiver.equals(refusing.getId()) || id == ReplicaProtocol.WRITE.id());
    refusing.setClockSkewMs(60_000);

    var request = new WriteRequest(Key.of(KEY), toBytes("v"), toBytes("w"), 1, null, 600);

    assertThat(submit(coordinator, request).getResult()).isEqualTo(WriteOutcome.OK);
  }

  private Response<WriteOutcome> submitPut(
      SimulatedHost host, String writer, long sequence, String value) {
    return submit(
        host, new WriteRequest(Key.of(KEY), toBytes(value), toBytes(writer), sequence, null, 0));
  }

  private Response<WriteOutcome> submit(SimulatedHost host, WriteRequest request) {
    return cluster.waitForResponse(cluster.submitWrite(host, request));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}
