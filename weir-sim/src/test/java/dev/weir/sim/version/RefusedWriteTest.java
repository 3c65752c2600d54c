package dev.weir.sim.version;

import static dev.weir.sim.RepairFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.request.coordinator.DirectService;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.request.replica.PriorAttemptOutcome;
import dev.weir.core.request.replica.Replica;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.SupersededTerm;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.ClockSample;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.sim.DirectClient;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write can still do after replicas have refused it. */
class RefusedWriteTest extends SingleKeyScenario {
  private static final int WRITE_REPLY_MESSAGE_ID = 2;

  RefusedWriteTest() {
    super(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 40})
  void siblingThatBothRunningReplicasRefuseDoesNotAppear(long replyDelayMs) {
    writeMaxSiblings();
    third.crash();
    fixture.runSeconds(1);
    for (SimulatedHost host : List.of(first, second)) {
      cluster.getNetwork().delayFrames(host.getId(), WRITE_REPLY_MESSAGE_ID, replyDelayMs);
    }

    assertThat(writeKey(fallbacks.get(0), null, 0, "refused", null, 0).getErrorCode())
        .isEqualTo(ErrorCode.SIBLINGS);
    third.start();
    cluster.waitUntilConverged();

    assertThat(cluster.readValues(first, KEY)).hasSize(Limits.MAX_SIBLING_COUNT);
  }

  @Test
  void hintedSiblingArrivesAlthoughThePausedReplicasRefuseIt() {
    writeMaxSiblings();
    replicas.forEach(host -> host.getLoop().pause());

    assertThat(writeKey(fallbacks.get(0), null, 0, "hinted", null, 0).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    replicas.forEach(host -> host.getLoop().resume());
    cluster.waitUntilConverged();

    assertThat(replicas).allMatch(host -> fixture.getValues(host, KEY).contains("hinted"));
  }

  @Test
  void refusalOfAQuorumSaysSoAndNamesItsTerm() {
    putSequence(first, 100, 60).getResult();

    assertThat(putSequence(first, 50, 1).getErrorMessage())
        .startsWith("SUPERSEDED " + SupersededTerm.QUORUM_PREFIX)
        .endsWith(SupersededTerm.TEMPORARY.getMessageSuffix());
  }

  @Test
  void supersededWriteDoesNotSupersedeLaterWrites() {
    putSequence(first, 100, 1).getResult();
    third.crash();
    fixture.runSeconds(1);

    assertThat(putSequence(first, 50, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    third.start();
    fixture.runSeconds(30);

    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @ParameterizedTest
  @EnumSource
  void valueThatAnOverlappingReadReturnedIsNotSuperseded(ReadPath path) {
    fixture.runSeconds(5);
    cluster.getNetwork().delayFrames(third.getId(), WRITE_MESSAGE_ID, 100);
    var lower = submitWrite(third, "writer", 1, "writer:1", null, 0);
    fixture.runSeconds(0.01);
    assertThat(readValues(path, List.of(third, first))).containsExactly("writer:1");
    putSequence(first, 2, 0).getResult();

    assertThat(cluster.waitForResponse(lower).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertReplicasHold("writer:2");
  }

  @Test
  void unreadCopyOfARecentlyReadKeyIsSupersededOnceItsReplicaHasTheHigherSequence() {
    readAndRaiseSequenceOnTwoReplicas();
    var lower = submitWrite(third, "writer", 1, "writer:1", null, 0);
    fixture.runSeconds(0.02);
    assertThat(fixture.getValues(third, KEY)).containsExactly("writer:1");
    assertThat(lower.isDone()).isFalse();

    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), third);

    assertThat(cluster.waitForResponse(lower).getErrorMessage())
        .startsWith("SUPERSEDED " + SupersededTerm.QUORUM_PREFIX);
  }

  @Test
  void copyThatAPausedReplicaMayGiveToAnEarlierReadIsAcknowledged() {
    readAndRaiseSequenceOnTwoReplicas();
    third.getLoop().pause();

    assertThat(putSequence(first, 1, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
  }

  @Test
  void readsOfTheHigherSequenceDoNotMakeARefusalWaitForAPausedReplica() {
    fixture.runSeconds(5);
    putSequence(first, 2, 0).getResult();
    fixture.runSeconds(0.1);
    replicas.forEach(host -> cluster.readValues(host, KEY));
    third.getLoop().pause();

    assertThat(putSequence(first, 1, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void refusedRetryDoesNotCoverAnAttemptThatWasRead() {
    fixture.runSeconds(5);
    putSequence(first, 1, 0).getResult();
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");
    putSequence(first, 2, 0).getResult();

    assertThat(putSequence(first, 1, 0).getErrorMessage())
        .startsWith("SUPERSEDED")
        .doesNotContain(SupersededTerm.QUORUM_PREFIX);
  }

  @Test
  void restartedReplicaAssumesThatItsEarlierProcessServedTheValue() {
    fixture.runSeconds(5);
    first.crash();
    first.start();
    fixture.runSeconds(1);
    Dot dot = createWrite("writer", 1, fixture.getNowMs()).versions().get(0).dot();
    ApplyResult refusal = ApplyResult.ofSuperseded(0, 2, SupersededTerm.PERMANENT);
    Replica replica = first.getNode().getReplica();

    assertThat(replica.assessCopies(Key.of(KEY), dot, refusal))
        .isEqualTo(PriorAttemptOutcome.VALUE_READ);
    fixture.runSeconds(4);
    assertThat(replica.assessCopies(Key.of(KEY), dot, refusal)).isEqualTo(PriorAttemptOutcome.NONE);
  }

  private void readAndRaiseSequenceOnTwoReplicas() {
    fixture.runSeconds(5);
    fixture.disableExchange();
    replicas.forEach(host -> cluster.readValues(host, KEY));
    fixture.storeState(KEY, createWrite("writer", 2, fixture.getNowMs()), first, second);
  }

  /** The copy's permanent marker is an effect, so the write preceded the higher sequence. */
  @Test
  void copyThatOutlastsTheHigherSequenceIsAcknowledgedWithItsMarkerOnAQuorum() {
    storeExpiringSequence(first, second);

    assertThat(putSequence(third, 50, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(fixture.getValues(third, KEY)).containsExactly("writer:50");
    third.replaceDisk(new DiskImage());
    third.start();
    cluster.getNetwork().heal();
    cluster.waitUntilConverged();

    assertThat(replicas).allMatch(host -> getState(host).vector().countWriterEntries() == 2);
  }

  /** The Java client reports an unknown outcome unless the refusal covers its earlier attempt. */
  @Test
  void retryOfACopyThatOutlastsTheHigherSequenceHasAKnownOutcome() {
    storeExpiringSequence(first, second);
    var client = new DirectClient(cluster.getSimulator(), () -> 200_000);
    client.pollClocks(replicas);
    fixture.runSeconds(0.005);
    byte[] writer = "writer".getBytes(StandardCharsets.UTF_8);
    var request = new WriteRequest(Key.of(KEY), writer, writer, 50, null, 0);
    var direct = new Response<WriteOutcome>();
    client.write(replicas, request, direct);
    cluster.waitForResponse(direct);
    fixture.storeState(KEY, getState(first), third);
    fixture.runSeconds(0.01);

    var retry = cluster.waitForResponse(cluster.submitWrite(first, request.withEarlierCopy()));

    assertThat(retry.getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(replicas)
        .filteredOn(host -> getState(host).vector().countWriterEntries() == 2)
        .hasSizeGreaterThan(1);
  }

  @Test
  void directRestartDoesNotWaitForTheWatermark() {
    fixture.runSeconds(1);
    putSequence(first, 100, 1).getResult();
    dropMessages(TOKEN_REQUEST_ID);
    fixture.runSeconds(12);
    DirectService service = first.getNode().getDirect();
    var sample = new Response<ClockSample>();
    service.sampleClock(sample);
    byte[] writer = "writer".getBytes(StandardCharsets.UTF_8);
    var vote = new Response<Long>();

    var write =
        new DirectClient.Write(
            new WriteRequest(Key.of(KEY), writer, writer, 50, null, 60),
            cluster.waitForResponse(sample).getResult().time(),
            Recipients.fromClocks(List.of(), null),
            vote);
    DirectClient.writeBatch(service, List.of(write), first.getLoop().getNanos());

    assertThat(cluster.waitForResponse(vote).getResult()).matches(ReplicaAck::isFull);
    assertThat(getState(first).versions()).anyMatch(version -> version.dot().sequence() == 50);
  }

  @Test
  void retryOfACopyThatWasReadIsAcknowledged() {
    fixture.runSeconds(5);
    putSequence(first, 1, 0).getResult();
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:1");
    putSequence(first, 2, 0).getResult();

    assertThat(retryFirstSequence().getResult()).isEqualTo(WriteOutcome.HINTED);
    assertReplicasHold("writer:2");
  }

  @Test
  void retryOfACopyWithoutEffectIsSupersededByAQuorum() {
    fixture.runSeconds(5);
    putSequence(first, 2, 0).getResult();

    assertThat(retryFirstSequence().getErrorMessage())
        .startsWith("SUPERSEDED " + SupersededTerm.QUORUM_PREFIX);
  }

  private Response<WriteOutcome> retryFirstSequence() {
    byte[] writer = "writer".getBytes(StandardCharsets.UTF_8);
    byte[] value = "writer:1".getBytes(StandardCharsets.UTF_8);
    var request = new WriteRequest(Key.of(KEY), value, writer, 1, null, 0);
    return cluster.waitForResponse(cluster.submitWrite(first, request.withEarlierCopy()));
  }

  @Test
  void copyThatMayOutlastTheHigherSequenceOnAPausedReplicaIsAcknowledged() {
    fixture.runSeconds(5);
    third.getLoop().pause();
    submitWrite(first, "writer", 100, "writer:100", null, 60);

    assertThat(putSequence(first, 50, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(List.of(first, second))
        .allMatch(host -> getState(host).vector().countWriterEntries() == 2);
    assertThat(cluster.readValues(first, KEY)).containsExactly("writer:100");
  }

  @Test
  void onlyRefusingReplicaGetsTheMarkerOfAWriteThatOutlastsItsHigherSequence() {
    third.crash();
    fallbacks.forEach(SimulatedHost::crash);
    storeExpiringSequence(first);

    assertThat(putSequence(second, 50, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(getState(first).vector().countWriterEntries()).isEqualTo(2);
  }

  @Test
  void writeThatOneReplicaRefusesWhileTwoArePausedGetsItsSecondCopyOnAFallback() {
    fixture.runSeconds(1);
    second.getLoop().pause();
    third.getLoop().pause();
    fixture.storeState(KEY, createWrite("writer", 10, fixture.getNowMs()), first);

    assertThat(putSequence(first, 9, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    assertThat(fallbacks).anyMatch(it -> cluster.getDurableValues(it, KEY).contains("writer:9"));
  }

  private void storeExpiringSequence(SimulatedHost... hosts) {
    fixture.runSeconds(1);
    fixture.disableExchange();
    Version higher = createWrite("writer", 100, fixture.getNowMs()).versions().get(0);
    Version expiring =
        Version.ofValue(
            higher.dot(), higher.writtenAtMs(), higher.writtenAtMs() + 1_000, new byte[1]);
    fixture.storeState(KEY, KeyState.ofWrite(expiring, VersionVector.EMPTY), hosts);
  }

  @Test
  void writeThatOutlastsTheOnlyRefusingDiskIsNotSuperseded() {
    fixture.runSeconds(1);
    fixture.disableExchange();
    third.crash();
    fixture.storeState(KEY, createWrite("writer", 10, fixture.getNowMs()), first);

    assertThat(putSequence(second, 9, 0).getResult()).isEqualTo(WriteOutcome.HINTED);
    first.replaceDisk(new DiskImage());
    replicas.forEach(SimulatedHost::start);
    cluster.getNetwork().heal();

    assertReplicasHold("writer:9");
  }

  @Test
  void contextWriteIsNotSupersededByAWriteThatOneReplicaHolds() {
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    fixture.disableExchange();
    fixture.storeState(KEY, createWrite("writer", 3, fixture.getNowMs()), first);

    assertThat(writeKey(first, "writer", 2, "writer:2", context, 0).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void disputedContextWriteIsSupersededOnceTwoReplicasHoldTheHigherSequence() {
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    fixture.disableExchange();
    third.crash();
    fixture.storeState(KEY, createWrite("writer", 3, fixture.getNowMs()), first);

    assertThat(writeKey(second, "writer", 2, "writer:2", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
    assertThat(cluster.getDurableValues(second, KEY)).containsExactly("writer:3");
  }

  @Test
  void contextWriteIsNotSupersededByAWriteThatNoDiskHolds() {
    putSequence(second, 1, 0).getResult();
    byte[] context = readContext(second);
    replicas.forEach(host -> host.getDisk().setSyncLatency(Duration.ofSeconds(2)));
    submitWrite(first, "writer", 3, "writer:3", null, 0);
    fixture.runSeconds(0.01);

    assertThat(writeKey(second, "writer", 2, "writer:2", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void writeIsNotSupersededByAWriteThatOnlyTheLastRunningReplicaHolds() {
    fixture.runSeconds(1);
    second.crash();
    third.crash();
    fixture.runSeconds(2);
    fixture.storeState(KEY, createWrite("writer", 3, fixture.getNowMs()), first);

    assertThat(putSequence(fallbacks.get(0), 2, 0).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void contextThatSawALostSequenceDoesNotSupersedeItsWrite() {
    putSequence(second, 1, 0).getResult();
    KeyState lost = createWrite("writer", 3, fixture.getNowMs());
    byte[] context =
        ContextToken.encode(cluster.getView().getClusterId(), Key.of(KEY), lost.vector());

    assertThat(writeKey(second, "writer", 2, "writer:2", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertReplicasHold("writer:1");
    fixture.storeState(KEY, lost, first, second);
    assertThat(writeKey(second, "writer", 2, "writer:2", context, 0).getErrorCode())
        .isEqualTo(ErrorCode.SUPERSEDED);
  }

  @Test
  void disputedWriteDoesNotWaitForAStalledReplica() {
    third.getDisk().setCondition(SimulatedDisk.Condition.STALLED);
    fixture.runSeconds(4);
    fixture.storeState(KEY, createWrite("writer", 10, fixture.getNowMs()), first);
    long startMs = fixture.getNowMs();

    assertThat(putSequence(second, 9, 0).getResult()).isEqualTo(WriteOutcome.HINTED);

    assertThat(fixture.getNowMs() - startMs).as("simulated milliseconds").isLessThan(50);
  }

  @Test
  void writeThatAQuorumRefusesIsSupersededAlthoughTheThirdReplicaStoresIt() {
    fixture.runSeconds(1);
    fixture.storeState(KEY, createWrite("writer", 10, fixture.getNowMs()), first, second);

    assertThat(putSequence(third, 9, 0).getErrorCode()).isEqualTo(ErrorCode.SUPERSEDED);
    first.replaceDisk(new DiskImage());
    first.start();

    assertReplicasHold("writer:10");
  }

  @Test
  void writeThatWasReadAndReplacedInFlightIsNotSuperseded() {
    fixture.runSeconds(1);
    cluster.getNetwork().delayFrames(first.getId(), WRITE_MESSAGE_ID, 50);
    var write = submitWrite(first, "writer", 1, "writer:1", null, 0);
    fixture.runSeconds(0.01);

    writeKey(second, null, 0, "merged", readContext(first), 0).getResult();

    assertThat(cluster.waitForResponse(write).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void replicaWithLaggingWatermarkDoesNotBlockARestartThatAnotherHasAccepted() {
    putSequence(first, 100, 1).getResult();
    fixture.runSeconds(0.1);
    long boundMs = getState(first).getCollectionTimeMs();
    dropMessages(RepairFixture.DESCRIBE_MESSAGE_ID);
    fixture.waitUntil(() -> getStamps(first).getState().horizonFloorMs() > boundMs, TIMEOUT);
    cluster.callNode(
        first,
        node -> first.getStore().setWatermarkMs(fixture.getPartitionIndex(KEY), boundMs + 1));

    fallbacks.forEach(cluster::isolateHost);

    assertThat(putSequence(second, 1, 0).getResult()).isEqualTo(WriteOutcome.OK);
    cluster.getNetwork().heal();
    waitUntilWatermarkPassesNow();
    assertReplicasHold("writer:1");
  }

  private void writeMaxSiblings() {
    for (int index = 0; index < Limits.MAX_SIBLING_COUNT; index++) {
      writeKey(first, null, 0, "sibling" + index, null, 0).getResult();
    }
    fixture.runSeconds(0.1);
  }
}
