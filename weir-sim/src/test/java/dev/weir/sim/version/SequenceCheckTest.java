package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.GRACE_MS;
import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes with both a writer and a context. */
class SequenceCheckTest extends SingleKeyScenario {
  private static final int POSITION_MESSAGE_ID = 60;
  private static final List<Integer> VIEW_MESSAGE_IDS = List.of(20, 21 + 128, RAFT_MESSAGE_ID);

  SequenceCheckTest() {
    super(5);
  }

  /** Each node then drops the messages that could carry a version with a lagging stamp. */
  @Test
  void contextIsAcceptedAfterAnotherContextRemovedOnlyTheFirstAttemptOfAWrite() {
    fixture.runSeconds(5);
    putSequence(first, 9, 11).getResult();
    byte[] context = readContext(first);
    fixture.runSeconds(1);
    putSequence(first, 9, 11).getResult();
    writeKey(first, null, 0, "merged", context, 0).getResult();
    fixture.runSeconds(0.1);

    assertThat(writeKey(first, "other", 1, "other:1", readContext(first), 0).getResult())
        .isEqualTo(WriteOutcome.OK);
    assertReplicasHold("other:1");
  }

  /** VE-97: the clocks are stopped until they have counted the outage. */
  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.05, 0.1, 0.2})
  void periodThatEndedInAnOutageReplacesNoWrite(double uptimeSeconds) {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(first);
    writeKey(first, "writer", 9, "writer:9", null, 1).getResult();
    cluster.getHosts().forEach(SimulatedHost::cutPower);
    fixture.runSeconds(GRACE_MS / 1000.0 + 20);
    cluster.getHosts().forEach(SimulatedHost::start);
    fixture.runSeconds(uptimeSeconds);

    var response = writeKey(first, "writer", 1, "writer:1", context, 0);

    assertThat(response.isSuccess() ? "" : response.getErrorMessage()).doesNotContain("replaced");
    fixture.runSeconds(10);
    assertThat(writeKey(first, "writer", 1, "writer:1", context, 0).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void stepOfAllWallClocksDropsNoCheck() {
    rebootAllHostsExceptOneFallback();
    writeKey(first, "other", 1, "other:1", null, 600).getResult();
    byte[] context = readContext(first);
    dropMessages(GET_TIME_MESSAGE_ID);
    cluster.getHosts().forEach(host -> host.setClockSkewMs(30_000));

    assertThat(writeKey(first, "writer", 1, "writer:1", context, 0).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void checkAsksReplicasThatAreStillMarkedUnreachable() {
    byte[] context = readContextBeforeDelete();
    SimulatedHost coordinator = fallbacks.get(0);
    cluster.isolateHost(coordinator);
    fixture.runSeconds(5);
    cluster.getNetwork().heal();

    assertThat(writeKey(coordinator, "writer", 1, "late", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    assertReplicasHold("other:1");
  }

  @Test
  void checkCountsAReplicaThatCatchesUpJustBeforeItsDeadline() {
    byte[] context = readContextBeforeDelete();
    third.crash();
    // Without answers to its position reports, a replica loses its lease.
    dropMessages(POSITION_MESSAGE_ID);
    fixture.runSeconds(4);
    dropMessages();
    cluster
        .getHosts()
        .forEach(host -> cluster.getNetwork().delayFrames(host.getId(), POSITION_MESSAGE_ID, 700));
    long reportCount = cluster.getNetwork().getFrameCount(POSITION_MESSAGE_ID);
    cluster.runUntil(
        () -> cluster.getNetwork().getFrameCount(POSITION_MESSAGE_ID) > reportCount, TIMEOUT);

    assertThat(writeKey(first, "writer", 101, "merged", context, 0).isSuccess()).isTrue();
  }

  /** The coordinator gets the new view within one round trip of the check's deadline. */
  @Test
  void checkContinuesInAnEpochThatArrivesJustBeforeItsDeadline() {
    byte[] context = readContextBeforeDelete();
    SimulatedHost coordinator = fallbacks.get(0);
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> !to.equals(coordinator.getId()) || !VIEW_MESSAGE_IDS.contains(id));
    cluster.callNode(first, node -> node.getOperations().removeNode(third.getId(), true, false));
    fixture.runSeconds(0.5);
    for (SimulatedHost host : cluster.getHosts()) {
      cluster.getNetwork().delayFrames(host.getId(), ReplicaProtocol.CHECK_SEQUENCE.id(), 100);
    }

    var write = submitWrite(coordinator, "writer", 101, "merged", context, 0);
    fixture.runSeconds(0.66);
    dropMessages();

    assertThat(cluster.waitForResponse(write).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void checkRepeatsLostRequests() {
    byte[] context = readContextBeforeDelete();
    dropMessages(ReplicaProtocol.CHECK_CONTEXT.id(), ReplicaProtocol.CHECK_SEQUENCE.id());
    var write = submitWrite(first, "writer", 101, "merged", context, 0);
    fixture.runSeconds(0.1);
    cluster.getNetwork().heal();

    assertThat(cluster.waitForResponse(write).getResult()).isEqualTo(WriteOutcome.OK);
    assertReplicasHold("merged");
  }

  @Test
  void writeWithoutQuorumStoresNothingAndLetsLaterPlainWritePass() {
    byte[] context = readContextBeforeDelete();
    separateFallbacks();

    var checked = submitWrite(fallbacks.get(0), "writer", 1, "late", context, 0);
    var plain = writeKey(fallbacks.get(0), "vehicle", 1, "vehicle:1", null, 0);

    assertThat(cluster.waitForResponse(checked).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(plain.getResult()).isEqualTo(WriteOutcome.HINTED);
    cluster.getNetwork().heal();
    assertReplicasHold("other:1", "vehicle:1");
  }

  /** Each low sequence finds a quorum that lacks its writer's high one. */
  @Test
  void lowSequencesThatHaveSeenEachOthersHighSequenceLeaveAValue() {
    writeKey(first, "a", 100, "a:100", null, 0).getResult();
    byte[] quorumContext = readContext(first);
    separateFallbacks();
    writeKey(fallbacks.get(0), "b", 100, "b:100", null, 0).getResult();

    writeKey(first, "b", 1, "b:1", quorumContext, 0).getResult();
    writeKey(fallbacks.get(0), "a", 1, "a:1", readStaleContext(fallbacks.get(0)), 0);
    cluster.getNetwork().heal();

    assertReplicasHold("b:100");
  }

  /** A check of the sequences alone passes both writes, because no replica has a high sequence. */
  @Test
  void contextsOfUnreplicatedWritesCloseNoCycle() {
    fallbacks.forEach(cluster::isolateHost);
    writeKey(fallbacks.get(0), "a", 100, "a:100", null, 0);
    writeKey(fallbacks.get(1), "b", 100, "b:100", null, 0);
    List<byte[]> contexts = fallbacks.stream().map(this::readStaleContext).toList();
    replicas.forEach(host -> cluster.getNetwork().delayFrames(host.getId(), WRITE_MESSAGE_ID, 50));

    var writes =
        List.of(
            submitWrite(first, "b", 1, "b:1", contexts.get(0), 0),
            submitWrite(second, "a", 1, "a:1", contexts.get(1), 0));
    writes.forEach(cluster::waitForResponse);
    cluster.getNetwork().heal();

    assertReplicasHold("a:100", "b:100");
    assertThat(writes)
        .allMatch(it -> it.getErrorMessage().endsWith(WriteRequest.UNREPLICATED_CONTEXT_MESSAGE));
    assertThat(writeKey(first, "c", 1, "c:1", contexts.get(0), 0).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void checkCopiesWhatTheContextSawOnOneReplica() {
    third.crash();
    dropMessages(
        RepairFixture.SUMMARIZE_MESSAGE_ID,
        RepairFixture.DESCRIBE_MESSAGE_ID,
        ReplicaProtocol.READ_REPAIR.id());
    fixture.storeState(KEY, createWrite("a", 1, fixture.getNowMs()), first);
    fixture.storeState(KEY, createWrite("b", 1, fixture.getNowMs()), second);

    assertThat(writeKey(first, "writer", 1, "merged", readContext(first), 0).getResult())
        .isEqualTo(WriteOutcome.OK);
    assertThat(cluster.readValues(second, KEY)).containsExactly("merged");
  }

  @Test
  void contextWithCollectedMarkerPasses() {
    writeKey(first, "other", 1, "other:1", null, 2).getResult();
    byte[] context = readContext(first);
    waitUntilCollected(replicas);

    assertThat(writeKey(first, "writer", 1, "merged", context, 0).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  /** Returns a context that has seen {@code other:1}, but not the delete with sequence 100. */
  private byte[] readContextBeforeDelete() {
    writeKey(first, "other", 1, "other:1", null, 0).getResult();
    byte[] context = readContext(first);
    fixture.deleteKey(first, KEY, 100);
    return context;
  }

  private byte[] readStaleContext(SimulatedHost coordinator) {
    return cluster
        .waitForResponse(cluster.submitRead(coordinator, KEY, true))
        .getResult()
        .context();
  }

  @Test
  void replicaWithSlowSyncsRefusesContextChecksBeyondItsLimit() {
    first.getDisk().setSyncLatency(Duration.ofSeconds(30));
    var write = new KeyEntry(Key.of(KEY), createWrite("writer", 1, fixture.getNowMs()));
    var check = new ReplicaProtocol.ContextCheck(write, false);
    var calls =
        IntStream.range(0, 10_000)
            .mapToObj(
                i ->
                    cluster.submitCall(
                        second,
                        node ->
                            node.getContext()
                                .rpc()
                                .call(first.getId(), ReplicaProtocol.CHECK_CONTEXT, check, 20_000)))
            .toList();
    fixture.runSeconds(5); // A simulated lookup takes a tenth of a sync.

    assertThat(calls.stream().filter(call -> !call.isDone()).count()).isEqualTo(8_192);
  }
}
